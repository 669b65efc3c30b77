package dev.legate.server.catalog;

import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.CredentialId;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SshKey;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.Secrets;
import dev.legate.server.auth.SshPublicKey;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.auth.proto.Credential;
import dev.legate.server.http.RequestIds;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Users, their access tokens and their SSH keys. */
public final class UserService {
  public static final Duration DEFAULT_TOKEN_LIFETIME = Duration.ofDays(365);
  public static final Duration MAX_TOKEN_LIFETIME = Duration.ofDays(3660);

  /** Lets secret scanners recognize a leaked token. */
  private static final String TOKEN_PREFIX = "lgt_";

  private static final ImmutableList<String> DEFAULT_SCOPES = ImmutableList.of("repo", "user");

  /** A new token with its secret, which cannot be recovered later. */
  public record CreatedToken(AccessToken token, String secret) {
    @Override
    public String toString() {
      return "token " + token.getId();
    }
  }

  /** Empty {@code scopes} and a null {@code expiresAt} select the defaults. */
  public record TokenRequest(String note, List<String> scopes, @Nullable Instant expiresAt) {
    public TokenRequest {
      note = nullToEmpty(note);
      scopes =
          scopes == null || scopes.isEmpty()
              ? DEFAULT_SCOPES
              : ImmutableSet.copyOf(scopes).asList();
    }
  }

  /** The credential that creates another, and bounds its lifetime. An expiry of 0 means never. */
  private record Issuer(long id, long expiresAtMillis) {
    static final Issuer NONE = new Issuer(0, 0);

    long limitExpiry(Instant requested) {
      return expiresAtMillis == 0
          ? requested.toEpochMilli()
          : Math.min(expiresAtMillis, requested.toEpochMilli());
    }
  }

  private final Catalog catalog;
  private final Clock clock;

  UserService(Catalog catalog, Clock clock) {
    this.catalog = catalog;
    this.clock = clock;
  }

  public Account createUser(Principal caller, Account user, String requestId) {
    caller.requireSiteAdmin();
    long id =
        catalog.execute(
            caller.toActor(), CatalogCommand.newBuilder().setCreateUser(user), requestId);
    return catalog.syncView().requireAccount(id);
  }

  /**
   * Users change only their own display name. The email address takes an administrator, because
   * CODEOWNERS files identify users by it.
   */
  @CanIgnoreReturnValue
  public Account updateUser(Principal caller, UpdateAccount update, String requestId) {
    return executeUpdate(caller, CatalogCommand.newBuilder().setUpdateAccount(update), requestId);
  }

  /** Like {@link #updateUser}, but replaces only the values that {@code expected} has. */
  public void editUser(Principal caller, Account expected, UpdateAccount update, String requestId) {
    CatalogCommand.Builder command = CatalogCommand.newBuilder().setUpdateAccount(update);
    command.addExpectedBuilder().setAccount(expected);
    executeUpdate(caller, command, requestId);
  }

  @CanIgnoreReturnValue
  private Account executeUpdate(
      Principal caller, CatalogCommand.Builder command, String requestId) {
    UpdateAccount update = command.getUpdateAccount();
    UpdateAccount ownProfile = UpdateAccount.newBuilder().setId(caller.id()).build();
    if (update.toBuilder()
        .clearDisplayName()
        .clearHomeSite()
        .clearEmailDisabled()
        .build()
        .equals(ownProfile)) {
      caller.requireScope(TokenScope.USER);
    } else {
      caller.requireSiteAdmin();
    }
    catalog.execute(caller.toActor(), command, requestId);
    return catalog.syncView().requireAccount(update.getId());
  }

  public CreatedToken createToken(
      Principal caller, long userId, TokenRequest request, String requestId) {
    requireSelfOrSiteAdmin(caller, userId);
    for (String name : request.scopes()) {
      if (!TokenScope.isKnownName(name)) {
        throw new RefusedException(
            Code.INVALID,
            "unknown scope \"%s\"; the scopes are %s".formatted(name, TokenScope.ALL));
      }
    }
    TokenScope.expandNames(request.scopes()).forEach(caller::requireScope);
    return storeToken(
        caller.toActor(),
        userId,
        request,
        caller.id() == userId ? getIssuer(caller) : Issuer.NONE,
        requestId);
  }

  /** Creates a token for an administrator who has no credential left. The caller authorizes it. */
  CreatedToken createRecoveryToken(long userId, TokenRequest request) {
    return storeToken(
        Actor.getDefaultInstance(), userId, request, Issuer.NONE, RequestIds.generate());
  }

  private CreatedToken storeToken(
      Actor actor, long userId, TokenRequest request, Issuer issuer, String requestId) {
    String secret = TOKEN_PREFIX + Secrets.generateSecret();
    AccessToken.Builder token =
        AccessToken.newBuilder()
            .setUserId(userId)
            .setHash(Secrets.hashSecret(secret))
            .setNote(request.note())
            .addAllScopes(request.scopes())
            .setIssuerId(issuer.id())
            .setExpiresAtMillis(issuer.limitExpiry(resolveExpiry(request)));
    long id =
        catalog.executeProvisionally(
            actor, CatalogCommand.newBuilder().setCreateToken(token), requestId);
    AccessToken stored = catalog.syncView().requireToken(userId, id);
    if (!stored.getHash().equals(token.getHash())) {
      throw new RefusedException(
          Code.CONFLICT,
          "this request already created token %d, whose secret cannot be shown again"
              .formatted(id));
    }
    return new CreatedToken(stored, secret);
  }

  public List<AccessToken> listTokens(Principal caller, long userId) {
    requireSelfOrSiteAdmin(caller, userId);
    return catalog.syncView().listTokens(userId);
  }

  public void deleteToken(Principal caller, long userId, long tokenId, String requestId) {
    requireSelfOrSiteAdmin(caller, userId);
    CredentialId.Builder id = CredentialId.newBuilder().setUserId(userId).setId(tokenId);
    catalog.executeProvisionally(
        caller.toActor(), CatalogCommand.newBuilder().setDeleteToken(id), requestId);
  }

  /** Uses one command, because the caller's own token can be among the deleted ones. */
  void deleteAllTokens(Principal caller, long userId, String requestId) {
    requireSelfOrSiteAdmin(caller, userId);
    catalog.execute(
        caller.toActor(), CatalogCommand.newBuilder().setDeleteAllTokens(userId), requestId);
  }

  /**
   * Adds a key with the caller's scopes and expiry. An empty {@code title} selects the key's
   * comment.
   */
  @CanIgnoreReturnValue
  public SshKey addSshKey(Principal caller, String title, String publicKey, String requestId) {
    caller.requireScope(TokenScope.USER);
    caller.requireScope(TokenScope.READ_REPO);
    Issuer issuer = getIssuer(caller);
    SshKey.Builder key =
        SshPublicKey.parse(publicKey)
            .toCatalogKey(title)
            .setUserId(caller.id())
            .setIssuerId(issuer.id())
            .setExpiresAtMillis(issuer.expiresAtMillis());
    caller.scopes().forEach(scope -> key.addScopes(scope.toString()));
    catalog
        .syncView()
        .findSshKey(key.getFingerprint())
        .ifPresent(previous -> requireIssuedScopes(caller, previous));
    long id =
        catalog.executeProvisionally(
            caller.toActor(), CatalogCommand.newBuilder().setAddSshKey(key), requestId);
    return catalog.syncView().requireSshKey(caller.id(), id);
  }

  public List<SshKey> listSshKeys(Principal caller, long userId) {
    requireSelfOrSiteAdmin(caller, userId);
    return catalog.syncView().listSshKeys(userId);
  }

  public void deleteSshKey(Principal caller, long userId, long keyId, String requestId) {
    requireSelfOrSiteAdmin(caller, userId);
    CredentialId.Builder id = CredentialId.newBuilder().setUserId(userId).setId(keyId);
    catalog.executeProvisionally(
        caller.toActor(), CatalogCommand.newBuilder().setDeleteSshKey(id), requestId);
  }

  /** Refuses a renewal that would leave {@code key} with fewer scopes than what it has issued. */
  private void requireIssuedScopes(Principal caller, SshKey key) {
    CatalogView view = catalog.view();
    List<String> names =
        Stream.concat(
                view.listTokens(caller.id()).stream()
                    .filter(issued -> issued.getIssuerId() == key.getId())
                    .map(AccessToken::getScopesList),
                view.listSshKeys(caller.id()).stream()
                    .filter(issued -> issued.getIssuerId() == key.getId())
                    .map(SshKey::getScopesList))
            .flatMap(List::stream)
            .toList();
    Set<TokenScope> missing = Sets.difference(TokenScope.expandNames(names), caller.scopes());
    if (!missing.isEmpty()) {
      throw new RefusedException(
          Code.CONFLICT,
          "key %s has issued credentials with the scopes %s; renew it with a credential that has them"
              .formatted(key.getFingerprint(), missing));
    }
  }

  private Issuer getIssuer(Principal caller) {
    Credential credential = caller.credential();
    CatalogView view = catalog.view();
    Optional<Issuer> issuer =
        switch (credential.getKindCase()) {
          case TOKEN_HASH ->
              view.findToken(credential.getTokenHash())
                  .map(token ->
                      createIssuer(view, caller, token.getId(), token.getExpiresAtMillis()));
          case SSH_KEY_FINGERPRINT ->
              view.findSshKey(credential.getSshKeyFingerprint())
                  .map(key ->
                      caller.getKeyExpiryMillis(key) == key.getExpiresAtMillis()
                          ? createIssuer(view, caller, key.getId(), key.getExpiresAtMillis())
                          : new Issuer(key.getId(), caller.getKeyExpiryMillis(key)));
          case EXTERNAL_ID -> Optional.of(Issuer.NONE);
          case KIND_NOT_SET -> Optional.empty();
        };
    return issuer.orElseThrow(
        () -> new RefusedException(Code.FORBIDDEN, "the credential was revoked"));
  }

  /** The shorter lifetime of a provisional credential ends with its adoption. */
  private static Issuer createIssuer(
      CatalogView view, Principal caller, long id, long expiresAtMillis) {
    return new Issuer(id, view.findRequestedExpiry(caller.id(), id).orElse(expiresAtMillis));
  }

  private Instant resolveExpiry(TokenRequest request) {
    Instant now = clock.instant();
    Instant expiresAt = requireNonNullElse(request.expiresAt(), now.plus(DEFAULT_TOKEN_LIFETIME));
    if (!expiresAt.isAfter(now) || expiresAt.isAfter(now.plus(MAX_TOKEN_LIFETIME))) {
      throw new RefusedException(
          Code.INVALID,
          "expires_at must be within the next %d days: %s"
              .formatted(MAX_TOKEN_LIFETIME.toDays(), expiresAt));
    }
    return expiresAt;
  }

  private static void requireSelfOrSiteAdmin(Principal caller, long userId) {
    caller.requireScope(TokenScope.USER);
    if (caller.id() != userId) {
      caller.requireSiteAdmin();
    }
  }
}

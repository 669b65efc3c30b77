package dev.legate.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Ticker;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SshKey;
import dev.legate.server.auth.proto.Credential;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.security.PublicKey;
import java.time.Clock;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns credentials into principals. A valid credential costs three lookups on this node. */
public final class Authenticator {
  private final Catalog catalog;
  private final LocalSuspensions suspensions;
  private final Clock clock;
  private final Counter failures;
  private final FailureLimiter limiter = new FailureLimiter(Ticker.systemTicker());

  public Authenticator(
      Catalog catalog, LocalSuspensions suspensions, MeterRegistry meters, Clock clock) {
    this.catalog = catalog;
    this.suspensions = suspensions;
    this.clock = clock;
    this.failures = meters.counter("legate.auth.failures");
  }

  /** Accepts the schemes {@code token}, {@code Bearer}, and {@code Basic} with any user name. */
  public Optional<Principal> authenticateHeader(
      @Nullable String authorization, String clientAddress) {
    return Optional.ofNullable(authorization)
        .flatMap(Authenticator::extractToken)
        .flatMap(token -> authenticateToken(token, clientAddress));
  }

  /**
   * Returns the principal of a token that is known and not expired, unless its user is suspended.
   *
   * @throws RefusedException with {@code OVERLOADED} if the token is invalid and {@code
   *     clientAddress} is rate limited. A valid token always works, because an office shares one
   *     address and must not be locked out by one broken client.
   */
  public Optional<Principal> authenticateToken(String token, String clientAddress) {
    String hash = Secrets.hashSecret(token.strip());
    Credential credential = Credential.newBuilder().setTokenHash(hash).build();
    boolean limited = limiter.isLimited(clientAddress);
    Optional<Principal> principal =
        limited || limiter.hasFailed(clientAddress, hash)
            ? catalog.findInSite(view -> resolveCredential(view, credential))
            : catalog.findInInstallation(view -> resolveCredential(view, credential));
    if (principal.isEmpty()) {
      failures.increment();
      if (limited) {
        throw new RefusedException(
            Code.OVERLOADED, "too many failed sign-ins from this address; try again in a minute");
      }
      limiter.recordFailure(clientAddress, hash);
    }
    return principal;
  }

  /**
   * Returns the owner of {@code key}; the caller verifies the client's signature. Clients offer
   * unknown keys on every connection, so a miss does not ask the primary.
   */
  public Optional<Principal> authenticateSshKey(PublicKey key) {
    if (SshPublicKey.isWeak(key)) {
      return Optional.empty();
    }
    return authenticateCredential(
        Credential.newBuilder().setSshKeyFingerprint(SshPublicKey.computeFingerprint(key)).build());
  }

  /** Returns the principal of a credential whose possession the caller has verified. */
  public Optional<Principal> authenticateCredential(Credential credential) {
    return catalog.findInSite(view -> resolveCredential(view, credential));
  }

  private Optional<Principal> resolveCredential(CatalogView view, Credential credential) {
    return resolveInCatalog(view, credential)
        .filter(principal -> !suspensions.isSuspended(principal.id()));
  }

  private Optional<Principal> resolveInCatalog(CatalogView view, Credential credential) {
    Optional<Principal> principal =
        switch (credential.getKindCase()) {
          case TOKEN_HASH ->
              view.findToken(credential.getTokenHash())
                  .filter(token -> !isExpired(token.getExpiresAtMillis()))
                  .map(token ->
                      createPrincipal(
                          view.requireAccount(token.getUserId()),
                          token.getScopesList(),
                          credential.toBuilder().setId(token.getId()).build()));
          case SSH_KEY_FINGERPRINT ->
              view.findSshKey(credential.getSshKeyFingerprint())
                  .filter(key -> credential.getId() == 0 || credential.getId() == key.getId())
                  .filter(key -> !isExpired(key.getExpiresAtMillis()))
                  .map(key ->
                      createPrincipal(
                          getAccount(view, key),
                          key.getScopesList(),
                          credential.toBuilder().setId(key.getId()).build()));
          case EXTERNAL_ID ->
              view.findUserByExternalId(credential.getExternalId())
                  .map(user -> new Principal(user, TokenScope.ALL, credential));
          case KIND_NOT_SET -> Optional.empty();
        };
    return principal.filter(found -> !found.user().getSuspended());
  }

  private boolean isExpired(long expiresAtMillis) {
    return expiresAtMillis != 0 && expiresAtMillis <= clock.millis();
  }

  private static Principal createPrincipal(
      Account account, List<String> scopeNames, Credential credential) {
    return new Principal(account, TokenScope.expandNames(scopeNames), credential);
  }

  /** A deploy key acts under its own name, which no user can have. */
  private static Account getAccount(CatalogView view, SshKey key) {
    return key.getDeployKey()
        ? Account.newBuilder()
            .setId(key.getId())
            .setType(Account.Type.DEPLOY_KEY)
            .setLogin("deploy-key+" + key.getId())
            .setDisplayName(key.getTitle())
            .setProjectId(key.getUserId())
            .build()
        : view.requireAccount(key.getUserId());
  }

  static Optional<String> extractToken(String authorization) {
    List<String> fields =
        Splitter.on(' ').trimResults().omitEmptyStrings().limit(2).splitToList(authorization);
    if (fields.size() != 2) {
      return Optional.empty();
    }
    return switch (Ascii.toLowerCase(fields.get(0))) {
      case "token", "bearer" -> Optional.of(fields.get(1));
      case "basic" -> extractBasicToken(fields.get(1));
      default -> Optional.empty();
    };
  }

  private static Optional<String> extractBasicToken(String encoded) {
    List<String> fields;
    try {
      fields =
          Splitter.on(':')
              .limit(2)
              .splitToList(new String(Base64.getDecoder().decode(encoded), UTF_8));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
    // GitHub also accepts the token as the user name, with no password or a placeholder.
    String password = fields.getLast();
    return Optional.of(
        password.isEmpty() || password.equals("x-oauth-basic") ? fields.getFirst() : password);
  }
}

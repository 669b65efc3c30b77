package dev.legate.server.auth;

import com.google.common.collect.Sets;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.auth.proto.StoredSession;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Web sessions and one-time sign-in links. Both are replicated inside the site only, so they
 * survive a restart and need no other site.
 *
 * <p>A secret starts with its expiry time, and so does its key. Expired entries therefore sort
 * first, and each new entry removes some of them.
 */
public final class SessionService {
  public static final Duration SESSION_LIFETIME = Duration.ofDays(14);
  public static final Duration LINK_LIFETIME = Duration.ofMinutes(5);

  private static final String SESSION_PREFIX = "session/";
  private static final String LINK_PREFIX = "sign-in-link/";
  private static final int EXPIRY_DIGITS = 12;
  private static final Pattern SECRET = Pattern.compile("[0-9a-f]{60}");
  private static final int MAX_REMOVALS_PER_WRITE = 16;

  private final Catalog catalog;
  private final Authenticator authenticator;
  private final Clock clock;

  public SessionService(Catalog catalog, Authenticator authenticator, Clock clock) {
    this.catalog = catalog;
    this.authenticator = authenticator;
    this.clock = clock;
  }

  /**
   * Returns the cookie value of a new session that has the scopes of the principal's credential.
   */
  public String createSession(Principal principal) {
    return storeSecret(SESSION_PREFIX, principal, SESSION_LIFETIME);
  }

  public Optional<String> signInWithToken(String token, String clientAddress) {
    return authenticator.authenticateToken(token, clientAddress).map(this::createSession);
  }

  /** Returns a URL below {@code baseUrl} that opens one session for {@code principal}. */
  public String createSignInLink(Principal principal, String baseUrl) {
    return baseUrl + "/login/link?code=" + storeSecret(LINK_PREFIX, principal, LINK_LIFETIME);
  }

  /** Consumes a link and returns the cookie value of a new session. */
  public Optional<String> redeemSignInLink(String code) {
    return findStored(LINK_PREFIX, code)
        .filter(link -> consumeLink(code, link))
        .flatMap(this::resolvePrincipal)
        .map(this::createSession);
  }

  public Optional<Principal> authenticate(String cookie) {
    return findStored(SESSION_PREFIX, cookie).flatMap(this::resolvePrincipal);
  }

  /** Returns a value that only the holder of {@code cookie} can compute. */
  public String getCsrfToken(String cookie) {
    return Secrets.hashSecret("csrf:" + cookie);
  }

  public void signOut(String cookie) {
    if (findStored(SESSION_PREFIX, cookie).isPresent()) {
      catalog.writeLocal(List.of(LocalEntries.deleteKey(formatKey(SESSION_PREFIX, cookie))));
      catalog.syncAllNodes();
    }
  }

  private Optional<Principal> resolvePrincipal(StoredSession session) {
    // Format version 4 stored no key ID, so such a session may be that of a removed key.
    return authenticator
        .authenticateCredential(session.getCredential())
        .filter(principal ->
            principal.id() == session.getUserId()
                && principal.user().getSessionEpoch() == session.getSessionEpoch()
                && (!session.getCredential().hasSshKeyFingerprint()
                    || principal.credential().equals(session.getCredential())))
        .map(principal ->
            session.getCredential().hasSshKeyFingerprint()
                ? new Principal(
                    principal.user(),
                    Sets.intersection(
                            principal.scopes(), TokenScope.expandNames(session.getKeyScopesList()))
                        .immutableCopy(),
                    principal.credential())
                : principal);
  }

  private boolean consumeLink(String code, StoredSession link) {
    try {
      catalog.writeLocal(
          List.of(
              LocalMutation.newBuilder()
                  .setKey(formatKey(LINK_PREFIX, code))
                  .setExpectedValue(link.toByteString())
                  .build()));
      return true;
    } catch (RefusedException e) {
      if (e.getCode() == Code.CONFLICT) {
        return false;
      }
      throw e;
    }
  }

  private String storeSecret(String prefix, Principal principal, Duration lifetime) {
    if (principal.isDeployKey()) {
      throw new RefusedException(Code.FORBIDDEN, "a deploy key cannot sign in");
    }
    // A key keeps its ID when it is renewed, even after its expiry.
    long keyExpiresAtMillis =
        catalog
            .view()
            .findSshKey(principal.credential().getSshKeyFingerprint())
            .map(principal::getKeyExpiryMillis)
            .orElse(0L);
    long expiresAtMillis =
        Math.min(
            clock.millis() + lifetime.toMillis(),
            keyExpiresAtMillis == 0 ? Long.MAX_VALUE : keyExpiresAtMillis);
    String secret = formatExpiry(expiresAtMillis) + Secrets.generateSecret();
    StoredSession session =
        StoredSession.newBuilder()
            .setCredential(
                principal.credential().toBuilder().setKeyExpiresAtMillis(keyExpiresAtMillis))
            .setUserId(principal.id())
            .setSessionEpoch(principal.user().getSessionEpoch())
            .addAllKeyScopes(
                principal.credential().hasSshKeyFingerprint()
                    ? principal.scopes().stream().map(TokenScope::toString).toList()
                    : List.of())
            .setRestoreEpoch(catalog.getRestoreEpoch())
            .setExpiresAtMillis(expiresAtMillis)
            .build();
    List<LocalMutation> mutations = listExpiredRemovals(prefix);
    mutations.add(
        LocalMutation.newBuilder()
            .setKey(formatKey(prefix, secret))
            .setValue(session.toByteString())
            .build());
    catalog.writeLocal(mutations);
    return secret;
  }

  private List<LocalMutation> listExpiredRemovals(String prefix) {
    String firstLiveKey = prefix + formatExpiry(clock.millis());
    List<LocalMutation> removals = new ArrayList<>();
    catalog
        .local()
        .scan(
            prefix,
            ScanOrder.ASCENDING,
            (key, _) ->
                key.compareTo(firstLiveKey) < 0
                    && removals.add(LocalEntries.deleteKey(key))
                    && removals.size() < MAX_REMOVALS_PER_WRITE);
    return removals;
  }

  private Optional<StoredSession> findStored(String prefix, String secret) {
    if (!SECRET.matcher(secret).matches()) {
      return Optional.empty();
    }
    String key = formatKey(prefix, secret);
    return catalog
        .local()
        .find(key)
        .or(() -> catalog.syncLocal().find(key))
        .map(value -> Messages.parse(StoredSession.parser(), value))
        // A backup lacks the sign-outs and the uses of links that followed it.
        .filter(session -> session.getRestoreEpoch() >= catalog.getRestoreEpoch())
        .filter(session -> session.getExpiresAtMillis() > clock.millis());
  }

  private static String formatKey(String prefix, String secret) {
    return prefix + secret.substring(0, EXPIRY_DIGITS) + Secrets.hashSecret(secret);
  }

  private static String formatExpiry(long epochMillis) {
    return HexFormat.of().toHexDigits(epochMillis, EXPIRY_DIGITS);
  }
}

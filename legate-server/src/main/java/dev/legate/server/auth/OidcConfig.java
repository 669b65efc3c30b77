package dev.legate.server.auth;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/**
 * An OpenID Connect provider.
 *
 * @param loginClaim the ID token claim that names a user at the first sign-in
 * @param groupsClaim the ID token claim that lists the user's groups
 */
public record OidcConfig(
    URI issuer,
    String clientId,
    Path clientSecretFile,
    List<String> scopes,
    String loginClaim,
    String groupsClaim) {

  public OidcConfig {
    requireNonNull(issuer, "catalog.oidc.issuer is required");
    requireNonNull(clientId, "catalog.oidc.clientId is required");
    requireNonNull(clientSecretFile, "catalog.oidc.clientSecretFile is required");
    scopes = List.copyOf(requireNonNullElse(scopes, List.of("openid", "profile", "email")));
    loginClaim = requireNonNullElse(loginClaim, "preferred_username");
    groupsClaim = requireNonNullElse(groupsClaim, "groups");
  }
}

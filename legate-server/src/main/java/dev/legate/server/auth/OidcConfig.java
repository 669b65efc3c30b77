package dev.legate.server.auth;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    @Nullable List<String> scopes,
    @Nullable String loginClaim,
    @Nullable String groupsClaim) {

  public OidcConfig {
    checkArgument(
        issuer.toString().matches("https://.+|http://(localhost|127\\.0\\.0\\.1)(:\\d+)?(/.*)?"),
        "issuer must be an https URL: %s",
        issuer);
    scopes = List.copyOf(requireNonNullElse(scopes, List.of("openid", "profile", "email")));
    checkArgument(scopes.contains("openid"), "scopes must include openid: %s", scopes);
    loginClaim = requireNonNullElse(loginClaim, "preferred_username");
    groupsClaim = requireNonNullElse(groupsClaim, "groups");
  }
}

package dev.legate.server.catalog;

import dev.legate.server.auth.OidcConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Settings for accounts and integrations.
 *
 * @param firstAdmin created by the primary site if the catalog is empty, and ignored afterwards
 * @param oidc the identity provider for web sign-in
 * @param webhookAllowList hosts that webhooks may call: {@code ci.example.com}, {@code
 *     *.example.com} or an IP address, each with an optional port. Empty allows none.
 */
public record CatalogConfig(
    @Nullable FirstAdmin firstAdmin, @Nullable OidcConfig oidc, List<String> webhookAllowList) {

  /** The first administrator, whose token is the content of {@code tokenFile}. */
  public record FirstAdmin(String login, Path tokenFile) {
    public FirstAdmin {
      Objects.requireNonNull(login, "catalog.firstAdmin.login is required");
      Objects.requireNonNull(tokenFile, "catalog.firstAdmin.tokenFile is required");
    }
  }

  public CatalogConfig {
    webhookAllowList = List.copyOf(Objects.requireNonNullElse(webhookAllowList, List.of()));
  }

  public static CatalogConfig defaults() {
    return new CatalogConfig(null, null, List.of());
  }
}

package dev.legate.server.catalog;

import dev.legate.server.auth.OidcConfig;
import java.nio.file.Path;
import java.time.Duration;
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
 * @param deletedProjectRetention how long a deleted project can be restored, before it is erased
 */
public record CatalogConfig(
    @Nullable FirstAdmin firstAdmin,
    @Nullable OidcConfig oidc,
    List<String> webhookAllowList,
    Duration deletedProjectRetention) {

  /** The first administrator, whose token is the content of {@code tokenFile}. */
  public record FirstAdmin(String login, Path tokenFile) {}

  public CatalogConfig {
    webhookAllowList = List.copyOf(Objects.requireNonNullElse(webhookAllowList, List.of()));
  }

  public static CatalogConfig defaults() {
    return new CatalogConfig(null, null, List.of(), Duration.ofDays(30));
  }
}

package dev.legate.server.site;

import static dev.legate.server.site.SiteModule.API_PATH;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.federation.FederationNode;
import dev.legate.federation.failover.PromotionService;
import dev.legate.server.auth.Catalog;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.webhook.HookStore;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Makes a sealed site rejoin, or a site the primary. */
final class FailoverRoutes {
  private record RejoinBody(@Nullable Boolean replace) {}

  private record PromoteBody(
      @Nullable List<String> lost,
      @Nullable Boolean keepCredentials,
      @Nullable Boolean renewNumbers,
      @Nullable Boolean allowMissingProjects) {}

  private final FederationNode federation;
  private final Catalog catalog;
  private final SiteRoutes sites;

  FailoverRoutes(FederationNode federation, Catalog catalog, SiteRoutes sites) {
    this.catalog = catalog;
    this.federation = federation;
    this.sites = sites;
  }

  void register(Routes routes) {
    routes.post(API_PATH + "/sites/{site}/rejoin", AccessRule.SITE_ADMIN, this::rejoinSite);
    routes.post(API_PATH + "/sites/{site}/promote", AccessRule.SITE_ADMIN, this::promoteSite);
    routes.post(
        API_PATH + "/sites/{site}/switchover", AccessRule.SITE_ADMIN, this::startSwitchover);
  }

  private void startSwitchover(RequestContext request) {
    federation
        .switchovers()
        .startSwitchover(request.principal().toActor(), request.pathParam("site"));
    request.respond(202, sites.describeSites());
  }

  private void rejoinSite(RequestContext request) {
    boolean replace = Boolean.TRUE.equals(request.readBody(RejoinBody.class).replace());
    federation
        .rejoins()
        .rejoinSite(request.principal().toActor(), request.pathParam("site"), replace);
    request.respond(202, sites.describeSites());
  }

  private void promoteSite(RequestContext request) {
    if (!request.pathParam("site").equals(federation.site())) {
      throw HttpError.invalid(
          "this is site %s; send the promotion of %s to that site"
              .formatted(federation.site(), request.pathParam("site")));
    }
    PromoteBody body = request.readBody(PromoteBody.class);
    List<String> lost = requireNonNullElse(body.lost(), List.of());
    if (lost.stream().anyMatch(Objects::isNull)) {
      throw HttpError.invalid("each element of lost must be the name of a site");
    }
    Set<String> lostSites = new TreeSet<>(lost);
    ObjectNode json = Json.object();
    ArrayNode contacts = json.putArray("lostSites");
    for (String site : lostSites) {
      contacts
          .addObject()
          .put("site", site)
          .putPOJO("webhooks", HookStore.describeHooksOf(catalog.settings(), site))
          .put(
              "lastContact",
              federation.promotions().findLastContact(site).map(Instant::toString).orElse(null));
    }
    PromotionService.StartedPromotion started =
        federation
            .promotions()
            .promote(
                request.principal().toActor(),
                new PromotionService.Options(
                    lostSites,
                    Boolean.TRUE.equals(body.keepCredentials()),
                    Boolean.TRUE.equals(body.renewNumbers()),
                    Boolean.TRUE.equals(body.allowMissingProjects())));
    request.respond(
        202,
        json.put("incarnation", started.incarnation())
            .put("expiresCredentials", started.expiresCredentials()));
  }
}

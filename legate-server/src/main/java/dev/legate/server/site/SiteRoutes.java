package dev.legate.server.site;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.federation.SiteSummary.formatState;
import static dev.legate.server.site.SiteModule.API_PATH;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.SubscriptionView;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.FederationNode;
import dev.legate.federation.SiteStatus;
import dev.legate.federation.SiteSummary;
import dev.legate.federation.verify.ContentVerifier;
import dev.legate.federation.verify.SiteVerifier;
import dev.legate.server.auth.Catalog;
import dev.legate.server.cluster.LastBackup;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The status of this site, and the administration of the installation's sites. */
final class SiteRoutes {
  private record AddSiteBody(
      @Nullable Map<String, String> addresses,
      @Nullable List<String> patterns,
      @Nullable Boolean readOnly) {}

  private record RetireSiteBody(@Nullable String confirm) {}

  private final SiteCluster cluster;
  private final FederationNode federation;
  private final Catalog catalog;

  SiteRoutes(SiteCluster cluster, FederationNode federation, Catalog catalog) {
    this.cluster = cluster;
    this.federation = federation;
    this.catalog = catalog;
  }

  void register(Routes routes) {
    routes.get(API_PATH + "/status", AccessRule.AUTHENTICATED, this::getStatus);
    routes.get(API_PATH + "/sites", AccessRule.AUTHENTICATED, this::listSites);
    routes.put(API_PATH + "/sites/{site}", AccessRule.SITE_ADMIN, this::addSite);
    routes.post(API_PATH + "/sites/{site}/retire", AccessRule.SITE_ADMIN, this::retireSite);
    routes.post(API_PATH + "/sites/{site}/verify", AccessRule.SITE_ADMIN, this::verifyProjects);
    routes.post(
        API_PATH + "/sites/{site}/verify-content", AccessRule.SITE_ADMIN, this::verifyContent);
    new SubscriptionRoutes(federation, catalog).register(routes);
    new FailoverRoutes(federation, catalog, this).register(routes);
  }

  private void getStatus(RequestContext request) {
    SiteStatus status = federation.getStatus();
    ObjectNode json =
        Json.object()
            .put("site", status.site())
            .put("role", status.primary() ? "primary" : "replica")
            .put("state", formatState(status.role().state()))
            .put("primary", status.role().primary())
            .put("incarnation", status.role().incarnation())
            .put("completedProjects", status.role().completedProjects())
            .put("totalProjects", status.role().totalProjects());
    status.role().conflictingSites().forEach(json.putArray("conflictingSites")::add);
    json.put("disks", cluster.witness().getDiskStatus().state().name().toLowerCase(Locale.ROOT))
        .put("unreplicatedMillis", status.getUnreplicatedAge().toMillis());
    putSwitchover(json);
    Map<String, SiteSummary> sites =
        Maps.uniqueIndex(federation.summarizeSites(), SiteSummary::name);
    Optional.ofNullable(sites.get(status.site())).ifPresent(self -> putSubscription(json, self));
    ArrayNode peers = json.putArray("peers");
    for (SiteStatus.Peer peer : status.peers()) {
      ObjectNode entry = toJson(peer);
      Optional.ofNullable(sites.get(peer.link().site()))
          .map(SiteRoutes::toJson)
          .ifPresent(entry::setAll);
      peers.add(entry);
    }
    putWaitReasons(request, peers);
    // The names of private projects are not for every user.
    if (request.principal().isSiteAdmin()) {
      json.put("reason", Strings.emptyToNull(status.role().reason()))
          .put("lastBackup", LastBackup.findTime(cluster).map(Instant::toString).orElse(null))
          .put("witnessFailure", cluster.witness().findFailure().orElse(null));
      ArrayNode stopped = json.putArray("stoppedStreams");
      for (SiteStatus.StoppedStream stream : status.stoppedStreams()) {
        stopped
            .addObject()
            .put("project", getProjectName(stream.projectId()))
            .put("reason", stream.reason());
      }
      ArrayNode stalled = json.putArray("stalledStreams");
      for (SiteStatus.Peer peer : status.peers()) {
        peer.stalls()
            .forEach((projectId, reason) ->
                stalled
                    .addObject()
                    .put("project", getProjectName(projectId))
                    .put("peer", peer.link().site())
                    .put("reason", reason));
      }
    }
    request.respond(json);
  }

  private static ObjectNode toJson(SiteStatus.Peer peer) {
    return Json.object()
        .put("site", peer.link().site())
        .put("connected", peer.link().connected())
        .put("since", peer.link().since().toString())
        .put("roundTripMillis", peer.link().roundTripTime().toMillis())
        .put("tunnelSite", peer.tunnelSite().orElse(null))
        .put("pendingRecords", peer.pendingRecords())
        .put("pendingBytes", peer.pendingBytes())
        .put("pendingProjects", peer.pendingProjects())
        .put("lagMillis", peer.lag().toMillis())
        .put("recordsPerSecond", peer.recordsPerSecond())
        .put("bytesPerSecond", Math.round(peer.bytesPerSecond()))
        .put(
            "secondsRemaining", peer.estimateTimeRemaining().map(Duration::toSeconds).orElse(null));
  }

  private void listSites(RequestContext request) {
    ObjectNode json = describeSites();
    putWaitReasons(request, json.withArrayProperty("sites"));
    request.respond(json);
  }

  /** Only for administrators, because a reason can name a private project. */
  private void putWaitReasons(RequestContext request, ArrayNode entries) {
    if (!request.principal().isSiteAdmin()) {
      return;
    }
    Map<String, SiteSummary> sites =
        Maps.uniqueIndex(federation.summarizeSites(), SiteSummary::name);
    for (JsonNode entry : entries) {
      Optional.ofNullable(sites.get(entry.path("site").asText()))
          .flatMap(SiteSummary::report)
          .map(report -> Strings.emptyToNull(report.getProgress().getWaitReason()))
          .ifPresent(reason -> ((ObjectNode) entry).put("reason", reason));
    }
  }

  private static ObjectNode toJson(SiteSummary site) {
    ObjectNode json =
        Json.object()
            .put("site", site.name())
            .put("role", site.role())
            .put("incarnation", site.incarnation());
    putSubscription(json, site);
    site.report()
        .ifPresent(report -> {
          json.put("state", formatState(report.getState()))
              .put("completedProjects", report.getProgress().getCompletedProjects())
              .put("totalProjects", report.getProgress().getTotalProjects());
          if (report.hasPendingBytes()) {
            json.put("incomingRecords", report.getPendingRecords())
                .put("incomingBytes", report.getPendingBytes());
          }
        });
    return json;
  }

  /** Omits the patterns, because the names of private projects are not for every user. */
  private static void putSubscription(ObjectNode json, SiteSummary site) {
    json.put("partialSubscription", site.hasPartialSubscription())
        .put("pendingSubscriptionProjects", site.countPendingProjects().orElse(null));
  }

  ObjectNode describeSites() {
    ObjectNode json = Json.object();
    json.putArray("sites")
        .addAll(federation.summarizeSites().stream().map(SiteRoutes::toJson).toList());
    putSwitchover(json);
    return json.put("outdatedProjects", federation.membership().countOutdatedProjects());
  }

  private void putSwitchover(ObjectNode json) {
    json.set(
        "switchover",
        federation
            .findSwitchover()
            .map(switchover ->
                Json.object()
                    .put("from", switchover.formerPrimary())
                    .put("to", switchover.target())
                    .put("completedProjects", switchover.progress().getCompletedProjects())
                    .put("totalProjects", switchover.progress().getTotalProjects())
                    .put("reason", Strings.emptyToNull(switchover.progress().getWaitReason())))
            .orElse(null));
  }

  private void addSite(RequestContext request) {
    AddSiteBody body = request.readBody(AddSiteBody.class);
    Map<String, String> addresses = requireNonNullElse(body.addresses(), Map.of());
    if (addresses.values().stream().anyMatch(Objects::isNull)) {
      throw HttpError.invalid("each value of addresses must be host:port");
    }
    List<String> patterns = requireNonNullElse(body.patterns(), List.of());
    if (patterns.isEmpty() && Boolean.TRUE.equals(body.readOnly())) {
      patterns = List.of(SubscriptionView.ALL_PROJECTS);
    }
    federation
        .membership()
        .addSite(
            request.principal().toActor(),
            request.pathParam("site"),
            addresses,
            SubscriptionRoutes.createSubscription(request, patterns, body.readOnly()));
    request.respond(describeSites());
  }

  private void retireSite(RequestContext request) {
    String site = request.pathParam("site");
    RetireSiteBody body = request.readBody(RetireSiteBody.class);
    if (!site.equals(body.confirm())) {
      throw HttpError.invalid(
          "retirement stops the site until it rejoins; set confirm to the site's name");
    }
    federation.membership().retireSite(request.principal().toActor(), site);
    listSites(request);
  }

  private static long parseAfterId(RequestContext request) {
    Long afterId = Longs.tryParse(request.queryParam("after").orElse("-1"));
    if (afterId == null) {
      throw HttpError.badRequest("after must be a project ID");
    }
    return afterId;
  }

  private void verifyContent(RequestContext request) {
    ContentVerifier.Page page =
        federation
            .getContentVerifier()
            .verifyPage(request.pathParam("site"), parseAfterId(request));
    requireUnrevoked(request);
    ArrayNode json = Json.array();
    for (long projectId : page.projectIds()) {
      ObjectNode project =
          Json.object().put("id", projectId).put("project", getProjectName(projectId));
      var problems =
          page.problems().stream().filter(problem -> problem.getProjectId() == projectId).toList();
      if (problems.isEmpty()) {
        json.add(project.put("result", "complete").putNull("reason"));
      }
      for (var problem : problems) {
        boolean answered = !problem.getDescription().isEmpty();
        json.add(
            project
                .deepCopy()
                .put("result", answered ? "incomplete" : "unchecked")
                .put(
                    "reason",
                    problem.getNode()
                        + ": "
                        + (answered ? problem.getDescription() : "the copy is unavailable")));
      }
    }
    request.respond(json);
  }

  private void verifyProjects(RequestContext request) {
    long afterId = parseAfterId(request);
    ArrayNode json = Json.array();
    for (SiteVerifier.Result result :
        federation.verifier().verifyPage(request.pathParam("site"), afterId)) {
      json.addObject()
          .put("id", result.projectId())
          .put("project", getProjectName(result.projectId()))
          .put("result", result.comparison().name().toLowerCase(Locale.ROOT))
          .put("reason", Strings.emptyToNull(result.reason()));
    }
    requireUnrevoked(request);
    request.respond(json);
  }

  /** The link can return long before the revocations that a cut or a stopped catalog delays. */
  private void requireUnrevoked(RequestContext request) {
    Actor actor = request.principal().toActor();
    if (request.pathParam("site").equals(federation.site())) {
      catalog.requireUnrevoked(actor);
    } else if (federation.isRevokedAtPrimary(actor)) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "the primary has revoked the credential or a permission of %s, or lost it in a rollback; use a token that is valid there"
              .formatted(actor.getLogin()));
    }
  }

  private String getProjectName(long projectId) {
    return projectId == CATALOG_ID
        ? "(catalog)"
        : catalog
            .view()
            .findProject(projectId)
            .map(CatalogNames::formatFullName)
            .orElse("#" + projectId);
  }
}

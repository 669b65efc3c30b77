package dev.legate.server.audit;

import static com.google.common.base.Strings.emptyToNull;
import static com.google.common.base.Strings.nullToEmpty;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Revocation;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Serves a log newest first. Pages are addressed by position, so new records do not shift them. */
final class AuditRoutes {
  /** Bounds a request whose filter matches little. Its page is then short, and has a next link. */
  private static final int MAX_SCANNED_RECORDS = 20_000;

  private final SiteCluster cluster;
  private final Catalog catalog;

  AuditRoutes(SiteCluster cluster, Catalog catalog) {
    this.cluster = cluster;
    this.catalog = catalog;
  }

  void register(Routes routes) {
    routes.get(
        "/api/legate/v1/audit-log",
        AccessRule.SITE_ADMIN,
        request -> listEntries(request, cluster.syncCatalog()));
    routes.get(
        "/api/legate/v1/repos/{owner}/{repo}/audit-log",
        AccessRule.project(Permission.ADMIN),
        this::listProjectEntries);
  }

  private void listProjectEntries(RequestContext request) {
    try (ProjectHandle handle = cluster.read(request.access().projectId())) {
      listEntries(request, handle.view());
    }
  }

  private void listEntries(RequestContext request, ProjectView project) {
    CatalogView view = catalog.syncView();
    LogState log = project.log().state();
    long before = request.queryParam("before").map(Longs::tryParse).orElse(Long.MAX_VALUE);
    long position = Math.clamp(before, 1, log.getPosition() + 1) - 1;
    long stopPosition = Math.max(log.getTrimmedPosition(), position - MAX_SCANNED_RECORDS);
    Predicate<ObjectNode> filter = parseFilter(request);
    List<ObjectNode> entries = new ArrayList<>();
    for (; position > stopPosition && entries.size() < request.page().size(); position--) {
      project
          .log()
          .find(position)
          .map(logged -> renderEntry(view, project, logged))
          .filter(filter)
          .ifPresent(entries::add);
    }
    if (position > log.getTrimmedPosition()) {
      String query =
          ("&" + nullToEmpty(request.http().queryString())).replaceAll("&before=[^&]*|&$", "");
      request
          .http()
          .header(
              "Link",
              "<%s%s?before=%d%s>; rel=\"next\""
                  .formatted(request.baseUrl(), request.http().path(), position + 1, query));
    }
    request.respond(entries);
  }

  private static Predicate<ObjectNode> parseFilter(RequestContext request) {
    Optional<String> actor = request.queryParam("actor");
    boolean flaggedOnly = request.queryParam("flagged").map(Boolean::parseBoolean).orElse(false);
    return entry ->
        !entry.path("events").isEmpty()
            && actor.map(entry.path("actor").asText("")::equalsIgnoreCase).orElse(true)
            && !(flaggedOnly && entry.path("flags").isEmpty());
  }

  private static ObjectNode renderEntry(
      CatalogView catalog, ProjectView project, LoggedRecord logged) {
    ProjectRecord record = logged.record();
    ObjectNode entry =
        Json.object()
            .put("position", logged.position())
            .put("time", Instant.ofEpochMilli(record.getTimeMillis()).toString())
            .put("actor", emptyToNull(record.getActor().getLogin()))
            .put("site", record.getWriterSite())
            .put("request_id", record.getRequestId())
            .put("final", project.isFinal(record.getOrigin(), record.getSequence()));
    entry.putArray("events").addAll(new AuditEvents(catalog).describeRecord(record));
    RevokedWrites.listMissedRevocations(catalog, record).stream()
        .map(Revocation::getReason)
        .distinct()
        .forEach(entry.putArray("flags")::add);
    return entry;
  }
}

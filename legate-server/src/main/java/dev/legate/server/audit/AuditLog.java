package dev.legate.server.audit;

import static com.google.common.base.Strings.emptyToNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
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
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.http.Json;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;

/** Reads a log newest first. Pages are addressed by position, so new records do not shift them. */
public final class AuditLog {
  /** Bounds a query that matches little. Its page is then short, but has a successor. */
  private static final int MAX_SCANNED_RECORDS = 20_000;

  private final SiteCluster cluster;
  private final Catalog catalog;

  /**
   * Selects up to {@code limit} entries below the position {@code before}. An empty actor is any.
   */
  public record Query(long before, String actor, boolean flaggedOnly, int limit) {
    public static Query from(RequestContext request) {
      return new Query(
          Parameters.readLong(request, "before").orElse(Long.MAX_VALUE),
          request.queryParam("actor").orElse(""),
          Parameters.readBoolean(request, "flagged").orElse(false),
          request.page().size());
    }

    private boolean matchesActor(ProjectRecord record) {
      return actor.isEmpty() || actor.equalsIgnoreCase(record.getActor().getLogin());
    }
  }

  /** {@code nextBefore} is empty on the last page. */
  public record Page(List<ObjectNode> entries, OptionalLong nextBefore) {}

  AuditLog(SiteCluster cluster, Catalog catalog) {
    this.cluster = cluster;
    this.catalog = catalog;
  }

  /** Lists the changes to accounts, credentials, projects and permissions. */
  public Page listInstallationEntries(Principal caller, Query query) {
    caller.requireSiteAdmin();
    return listEntries(cluster.syncCatalog(), query);
  }

  /** Must run on a node that holds the project. */
  public Page listProjectEntries(ProjectAccess access, Query query) {
    access.require(Permission.ADMIN);
    try (ProjectHandle handle = cluster.read(access.projectId())) {
      return listEntries(handle.view(), query);
    }
  }

  private Page listEntries(ProjectView project, Query query) {
    CatalogView view = catalog.syncView();
    LogState log = project.log().state();
    long position = Math.clamp(query.before(), 1, log.getPosition() + 1) - 1;
    long stopPosition = Math.max(log.getTrimmedPosition(), position - MAX_SCANNED_RECORDS);
    List<ObjectNode> entries = new ArrayList<>();
    RevokedWrites revokedWrites = new RevokedWrites(view, project.projectId());
    AtomicLong nextBefore = new AtomicLong(position + 1);
    project
        .log()
        .scanBackward(
            position,
            logged -> {
              ProjectRecord record = logged.record();
              if (query.matchesActor(record)) {
                List<Revocation> missed = revokedWrites.listMissedRevocations(record);
                if (!query.flaggedOnly() || !missed.isEmpty()) {
                  ObjectNode entry = renderEntry(view, project, logged, missed);
                  if (!entry.path("events").isEmpty()) {
                    entries.add(entry);
                  }
                }
              }
              nextBefore.set(logged.position());
              return logged.position() > stopPosition + 1 && entries.size() < query.limit();
            });
    return new Page(
        entries,
        nextBefore.get() > log.getTrimmedPosition() + 1
            ? OptionalLong.of(nextBefore.get())
            : OptionalLong.empty());
  }

  private static ObjectNode renderEntry(
      CatalogView catalog, ProjectView project, LoggedRecord logged, List<Revocation> missed) {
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
    missed.stream().map(Revocation::getReason).distinct().forEach(entry.putArray("flags")::add);
    return entry;
  }
}

package dev.legate.server.audit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.ProjectView;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.stream.ArrivalStamp;
import dev.legate.core.stream.EarlyRecords;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/** Reads a log newest first. Pages are addressed by position, so new records do not shift them. */
public final class AuditLog {
  /** Bounds a query that matches little. Its page is then short, but has a successor. */
  private static final int MAX_SCANNED_BYTES = 64 << 20;

  /** A page ends with the entry that exceeds this. */
  private static final int MAX_PAGE_RECORD_BYTES = 1 << 20;

  private final SiteLog cluster;
  private final FlaggedWrites flaggedWrites;

  /**
   * Where a page starts: below {@code before} in the listed log and, for a project, below {@code
   * catalogBefore} in the catalog's log, which has its members and settings.
   */
  public record Start(long before, long catalogBefore) {}

  /** Selects up to {@code limit} entries. An empty actor is any. */
  public record Query(Start start, String actor, boolean flaggedOnly, int limit) {
    public static Query from(RequestContext request) {
      Optional<Long> before = Parameters.readLong(request, "before");
      return new Query(
          new Start(
              before.orElse(Long.MAX_VALUE),
              Parameters.readLong(request, "catalog_before")
                  .orElse(before.isEmpty() ? Long.MAX_VALUE : 0)),
          request.queryParam("actor").orElse(""),
          Parameters.readBoolean(request, "flagged").orElse(false),
          request.page().size());
    }
  }

  /** {@code next} is empty on the last page. */
  public record Page(List<ObjectNode> entries, Optional<Start> next) {}

  AuditLog(SiteLog cluster, FlaggedWrites flaggedWrites) {
    this.cluster = cluster;
    this.flaggedWrites = flaggedWrites;
  }

  /** Lists the changes of the catalog, or else the flagged writes of all projects. */
  public Page listInstallationEntries(Principal caller, Query query) {
    caller.requireSiteAdmin();
    if (query.flaggedOnly()) {
      return flaggedWrites.listEntries(caller.toActor(), query);
    }
    ProjectView catalog = cluster.syncCatalog();
    return new PageReader(catalog, catalog, query).readPage(Long.MAX_VALUE);
  }

  /** Must run on a node that holds the project. */
  public Page listProjectEntries(ProjectAccess access, Query query) {
    access.require(Permission.ADMIN);
    try (ProjectHandle handle = cluster.read(access.projectId())) {
      return new PageReader(handle.view(), cluster.syncCatalog(), query)
          .readPage(access.project().getCreatedAtMillis());
    }
  }

  private static final class PageReader {
    private final long projectId;
    private final ProjectView project;
    private final String primary;
    private final Query query;
    private final LogCursor ownLog;
    private final LogCursor catalogLog;
    private final AuditEntries ownEntries;
    private final Set<String> actorLogins;
    private final AuditEntries catalogEntries;
    private final RevokedWrites revokedWrites;
    private final List<ObjectNode> entries = new ArrayList<>();
    private long scannedBytes;
    private long listedBytes;

    PageReader(ProjectView project, ProjectView catalog, Query query) {
      CatalogView view = new CatalogView(catalog);
      this.projectId = project.projectId();
      this.project = project;
      this.primary = catalog.state().getPrimary();
      this.query = query;
      this.ownLog = new LogCursor(project.log(), query.start().before());
      this.catalogLog = new LogCursor(catalog.log(), query.start().catalogBefore());
      this.ownEntries = new AuditEntries(view, project);
      this.actorLogins = view.expandLogins(List.of(query.actor()));
      this.catalogEntries = new AuditEntries(view, catalog);
      this.revokedWrites = new RevokedWrites(view, new ConcurrentWrites(catalog));
    }

    /** Merges the catalog's records since {@code catalogSinceMillis} into the log, by time. */
    Page readPage(long catalogSinceMillis) {
      while (ownLog.hasNext() || catalogLog.hasNextSince(primary, catalogSinceMillis)) {
        if (entries.size() == query.limit()
            || scannedBytes > MAX_SCANNED_BYTES
            || listedBytes > MAX_PAGE_RECORD_BYTES) {
          return new Page(entries, Optional.of(new Start(ownLog.before(), catalogLog.before())));
        }
        if (catalogLog.hasNextSince(primary, catalogSinceMillis)
            && catalogLog.peekTimeMillis() >= ownLog.peekTimeMillis()) {
          addEntry(catalogLog.next(), this::renderCatalogRecord);
        } else {
          addEntry(ownLog.next(), this::renderOwnRecord);
        }
      }
      return new Page(entries, Optional.empty());
    }

    private void addEntry(
        LoggedRecord logged,
        BiFunction<ProjectRecord, ArrivalStamp, Optional<ObjectNode>> renderer) {
      scannedBytes += logged.encoded().size();
      for (ProjectRecord record :
          EarlyRecords.listWithUndelivered(project, logged.record()).reversed()) {
        if (!query.actor().isEmpty()
            && actorLogins.stream().noneMatch(record.getActor().getLogin()::equalsIgnoreCase)) {
          continue;
        }
        renderer
            .apply(record, logged.arrival())
            .filter(entry -> !entry.path("events").isEmpty())
            .ifPresent(entry -> {
              entries.add(entry.put("position", ownLog.before()));
              listedBytes += logged.encoded().size();
            });
      }
    }

    private Optional<ObjectNode> renderOwnRecord(ProjectRecord record, ArrivalStamp arrival) {
      return renderChanges(ownEntries, record, arrival, record.getChangesList());
    }

    private Optional<ObjectNode> renderChanges(
        AuditEntries renderer, ProjectRecord record, ArrivalStamp arrival, List<Change> changes) {
      return Optional.of(revokedWrites.listMissedRevocations(record, arrival))
          .filter(
              missed -> !query.flaggedOnly() || !AuditEntries.listFlags(record, missed).isEmpty())
          .map(missed -> renderer.renderEntry(record, changes, missed));
    }

    private Optional<ObjectNode> renderCatalogRecord(ProjectRecord record, ArrivalStamp arrival) {
      return Optional.of(record.getChangesList().stream().filter(this::concernsProject).toList())
          .filter(changes -> !changes.isEmpty())
          .flatMap(changes -> renderChanges(catalogEntries, record, arrival, changes));
    }

    private boolean concernsProject(Change change) {
      return change.getCatalog().getProject().getId() == projectId
          || change.getCatalog().getFormerName().getProjectId() == projectId
          || change.getCatalog().getGrant().getProjectId() == projectId
          || change.getCatalog().getSshKey().getUserId() == projectId
          || (change.hasSetting() && SiteSettings.getEntityId(change.getSetting()) == projectId);
    }
  }
}

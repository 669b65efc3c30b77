package dev.legate.server.site;

import static dev.legate.core.RefusedException.requireAccepted;
import static dev.legate.server.site.SiteModule.PROJECT_PATH;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.VisibleHistory;
import dev.legate.core.policy.NumberReserve;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReserveNumbers;
import dev.legate.core.ref.RefNames;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.PageRequest;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.time.Instant;
import org.eclipse.jgit.lib.ObjectId;

/** How far one project's writes have travelled, and the review numbers that each site holds. */
final class ReplicationRoutes {
  private static final int MAX_RESERVE = 1_000_000;

  private record ReserveBody(int count) {}

  private final SiteLog cluster;
  private final Federation federation;

  ReplicationRoutes(SiteLog cluster, Federation federation) {
    this.cluster = cluster;
    this.federation = federation;
  }

  void register(Routes routes) {
    AccessRule reader = AccessRule.project(Permission.READ);
    AccessRule administrator = AccessRule.project(Permission.ADMIN);
    routes.get(PROJECT_PATH + "/ref-history", reader, this::listRefHistory);
    routes.get(PROJECT_PATH + "/outbox", reader, this::getOutbox);
    routes.post(PROJECT_PATH + "/outbox/resume", administrator, this::resumeStreams);
    routes.get(PROJECT_PATH + "/number-reserves", reader, this::listNumberReserves);
    routes.put(PROJECT_PATH + "/number-reserves/{site}", administrator, this::reserveNumbers);
  }

  private void listRefHistory(RequestContext request) {
    String ref =
        request
            .queryParam("ref")
            .orElseThrow(() -> HttpError.invalid("the ref parameter is required"));
    String name = ref.startsWith("refs/") ? ref : RefNames.BRANCH_PREFIX + ref;
    // The history names the commits that an import has withheld since, which exist until a prune.
    if (name.startsWith(RefNames.IMPORTED_PREFIX) || name.equals(RefNames.GERRIT_CONFIG)) {
      request.access().require(Permission.ADMIN);
    }
    PageRequest page = request.page();
    try (ProjectHandle project =
        federation.readAfterClaims(
            request.access().projectId(), alias -> alias.getName().equals(name))) {
      ProjectView view = project.view();
      VisibleHistory history = new VisibleHistory(request.access().getAliases(view), name);
      request.setPageLinks(Ints.saturatedCast(history.countUpdates()));
      request.respond(
          history.listUpdates(page.offset(), page.size()).stream()
              .map(entry -> describeUpdate(view, entry))
              .toList());
    }
  }

  private static ObjectNode describeUpdate(ProjectView view, RefHistoryEntry entry) {
    return Json.object()
        .put("version", entry.getVersion())
        .put("oldId", formatId(entry.getOldId()))
        .put("newId", formatId(entry.getNewId()))
        .put("site", entry.getSite())
        .put("user", entry.getUser())
        .put("final", view.isFinal(entry.getSite(), entry.getSequence()))
        .put("time", Instant.ofEpochMilli(entry.getTimeMillis()).toString());
  }

  /** As in Git's protocol, the zero ID stands for a ref that does not exist. */
  private static String formatId(String objectId) {
    return objectId.isEmpty() ? ObjectId.zeroId().name() : objectId;
  }

  private void getOutbox(RequestContext request) {
    try (ProjectHandle project = cluster.read(request.access().projectId())) {
      LogState log = project.view().log().state();
      ObjectNode json =
          Json.object()
              .put("streamFault", Strings.emptyToNull(log.getStreamFault()))
              .put("retainedRecords", log.getPosition() - log.getTrimmedPosition());
      ObjectNode applied = json.putObject("applied");
      log.getApplied().getHeadsMap().forEach((site, head) -> applied.put(site, head.getSequence()));
      ArrayNode peers = json.putArray("peers");
      log.getOutboxesMap()
          .forEach((peer, outbox) ->
              peers
                  .addObject()
                  .put("site", peer)
                  .put("pendingRecords", outbox.getPendingRecords())
                  .put("pendingBytes", outbox.getPendingBytes()));
      request.respond(json);
    }
  }

  private void resumeStreams(RequestContext request) {
    request.principal().requireSiteAdmin();

    try (ProjectHandle project = cluster.read(request.access().projectId())) {
      if (project.view().log().state().getRolledBack()) {
        throw new RefusedException(
            Code.CONFLICT,
            "this site was rolled back, so new writes would reuse numbers; run `legate site rejoin` at the primary, or `legate site promote`");
      }
    }
    requireAccepted(
        federation.execute(request.access().newCommand("").setClearStreamFault(true).build()));
    getOutbox(request);
  }

  private void listNumberReserves(RequestContext request) {
    try (ProjectHandle project = cluster.read(request.access().projectId())) {
      request.respond(
          NumberReserve.listAll(project.view()).stream()
              .map(ReplicationRoutes::describeReserve)
              .toList());
    }
  }

  private static ObjectNode describeReserve(NumberReserve reserve) {
    return Json.object()
        .put("site", reserve.site())
        .put("reserved", reserve.reservedCount())
        .put("overflow", reserve.overflowCount())
        .put("peakReviewsPerHour", reserve.peakReviewsPerHour().orElse(null))
        .put("reserveHours", reserve.estimateHours().orElse(null));
  }

  private void reserveNumbers(RequestContext request) {
    int count = request.readBody(ReserveBody.class).count();
    if (count < 1 || count > MAX_RESERVE) {
      throw HttpError.invalid(
          "count must be from 1 to %d, but is %d".formatted(MAX_RESERVE, count));
    }
    ReserveNumbers.Builder reserve =
        ReserveNumbers.newBuilder().setSite(request.pathParam("site")).setCount(count);
    requireAccepted(
        federation.execute(
            request.access().newCommand(request.requestId()).setReserveNumbers(reserve).build()));
    listNumberReserves(request);
  }
}

package dev.legate.server.audit;

import static com.google.common.base.Strings.emptyToNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Revocation;
import dev.legate.core.status.MissedStatuses;
import dev.legate.server.http.Json;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** Renders the records of one log as entries of the audit log. */
record AuditEntries(CatalogView catalog, ProjectView project) {
  static List<String> listFlags(ProjectRecord record, List<Revocation> missed) {
    return Stream.concat(
            missed.stream().map(Revocation::getReason),
            record.getChangesList().stream()
                .filter(MissedStatuses::isFlag)
                .map(_ -> "status_missed"))
        .distinct()
        .toList();
  }

  /** Renders {@code changes}, which are all or some of those in {@code record}. */
  ObjectNode renderEntry(ProjectRecord record, List<Change> changes, List<Revocation> missed) {
    ObjectNode entry =
        Json.object()
            .put("time", Instant.ofEpochMilli(record.getTimeMillis()).toString())
            .put("actor", emptyToNull(record.getActor().getLogin()))
            .put("site", record.getWriterSite())
            .put("request_id", record.getRequestId())
            .put("final", project.isFinal(record.getOrigin(), record.getSequence()));
    ArrayNode events = entry.putArray("events");
    List<String> flags = listFlags(record, missed);
    flags.forEach(entry.putArray("flags")::add);
    AuditEvents describer = new AuditEvents(catalog);
    boolean omitsSideEffects =
        changes.stream().anyMatch(change -> change.hasReview() && !isSideEffect(change));
    for (Change change : changes) {
      List<ObjectNode> described = describer.describeChange(change).toList();
      events.addAll(described);
      // A flagged write is listed completely. An early record has an entry of its own.
      if (described.isEmpty() && !flags.isEmpty() && !change.hasEarlyRecord()) {
        if (!omitsSideEffects || !isSideEffect(change)) {
          events.add(describeKind(change));
        }
      }
    }
    return entry;
  }

  private static ObjectNode describeKind(Change change) {
    return change.hasReview()
        ? Json.object()
            .put("action", "review." + Ascii.toLowerCase(change.getReview().getKindCase().name()))
            .put("number", change.getReview().getNumber())
        : Json.object().put("action", Ascii.toLowerCase(change.getKindCase().name()));
  }

  /** Such changes accompany votes, comments and edits. */
  private static boolean isSideEffect(Change change) {
    return change.getReview().hasRegisterWrite()
        || change.getReview().hasLatestVote()
        || change.getReview().hasAttention();
  }
}

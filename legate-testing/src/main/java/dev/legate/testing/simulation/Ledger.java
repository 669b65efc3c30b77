package dev.legate.testing.simulation;

import dev.legate.core.proto.Change;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ReviewResult;
import dev.legate.core.stream.Records;
import dev.legate.core.stream.VersionVectors;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Everything that any site ever committed or refused, which no site's own state can forget. */
final class Ledger {
  private final Map<String, ProjectRecord> recordsByRequestId = new HashMap<>();
  private final Set<String> refusedRequestIds = new HashSet<>();
  private final Set<String> earlyRequestIds = new HashSet<>();
  private final Set<Integer> reviewNumbers = new HashSet<>();
  private final Set<Long> uniqueIds = new HashSet<>();

  Ledger copy() {
    Ledger copy = new Ledger();
    copy.recordsByRequestId.putAll(recordsByRequestId);
    copy.refusedRequestIds.addAll(refusedRequestIds);
    copy.earlyRequestIds.addAll(earlyRequestIds);
    copy.reviewNumbers.addAll(reviewNumbers);
    copy.uniqueIds.addAll(uniqueIds);
    return copy;
  }

  /** Notes a record at its origin. */
  void addRecord(ProjectRecord record) {
    Records.flatten(record)
        .skip(1)
        .forEach(embedded -> earlyRequestIds.add(embedded.getRequestId()));
    String requestId = record.getRequestId();
    if (!requestId.isEmpty()) {
      ProjectRecord earlier = recordsByRequestId.put(requestId, record);
      Violation.check(
          earlier == null, "P1: a request took effect twice: %s and %s", earlier, record);
      Violation.check(
          !refusedRequestIds.contains(requestId), "P6: refused request %s took effect", requestId);
    }
    for (Change change : record.getChangesList()) {
      if (change.getNumbers().hasConsumed()) {
        int number = change.getNumbers().getConsumed();
        Violation.check(
            number > 0 && reviewNumbers.add(number),
            "P3: review number %d was issued twice",
            number);
      }
    }
    for (ReviewResult review : record.getResult().getReviewsList()) {
      for (long id : review.getCreatedIdsList()) {
        Violation.check(id < 1L << 53 && uniqueIds.add(id), "P3: ID %d was issued twice", id);
      }
    }
  }

  /** Notes that a client was told that its request has no effect. */
  void addRefusal(String requestId) {
    Violation.check(
        !recordsByRequestId.containsKey(requestId),
        "P6: refused request %s had taken effect",
        requestId);
    refusedRequestIds.add(requestId);
  }

  /** Excuses the records whose every copy was destroyed. Their numbers and IDs stay used. */
  void removeDestroyedRecords(Collection<SimulatedSite> sites) {
    recordsByRequestId
        .values()
        .removeIf(record ->
            sites.stream().noneMatch(site -> VersionVectors.covers(site.getApplied(), record)));
  }

  /** Returns the numbers ever issued, sorted. */
  List<Integer> listReviewNumbers() {
    return reviewNumbers.stream().sorted().toList();
  }

  boolean wasAppliedEarly(ProjectRecord record) {
    return earlyRequestIds.contains(record.getRequestId());
  }

  Collection<ProjectRecord> getRecords() {
    return recordsByRequestId.values();
  }
}

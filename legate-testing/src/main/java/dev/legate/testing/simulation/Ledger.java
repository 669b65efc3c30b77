package dev.legate.testing.simulation;

import com.google.common.collect.Iterables;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ReviewResult;
import dev.legate.core.stream.VersionVectors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Everything that any site ever committed or refused, which no site's own state can forget. */
final class Ledger {
  private final Map<String, ProjectRecord> recordsByRequestId = new HashMap<>();
  private final Set<String> refusedRequestIds = new HashSet<>();
  private final List<ProjectRecord> repeatedRecords = new ArrayList<>();
  private final Set<Integer> reviewNumbers = new HashSet<>();
  private final Set<Long> uniqueIds = new HashSet<>();

  Ledger copy() {
    Ledger copy = new Ledger();
    copy.recordsByRequestId.putAll(recordsByRequestId);
    copy.refusedRequestIds.addAll(refusedRequestIds);
    copy.repeatedRecords.addAll(repeatedRecords);
    copy.reviewNumbers.addAll(reviewNumbers);
    copy.uniqueIds.addAll(uniqueIds);
    return copy;
  }

  /** Notes a record at its origin. */
  void addRecord(ProjectRecord record) {
    String requestId = record.getRequestId();
    if (!requestId.isEmpty()) {
      ProjectRecord earlier = recordsByRequestId.put(requestId, record);
      Violation.check(
          earlier == null, "P1: a request took effect twice: %s and %s", earlier, record);
      if (earlier != null) {
        repeatedRecords.add(earlier);
      }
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

  /**
   * Excuses the records whose content only {@code destroyed} had. Their numbers and IDs stay used.
   */
  void removeDestroyedRecords(SimulatedSite destroyed, Collection<SimulatedSite> sites) {
    Predicate<ProjectRecord> isDestroyed =
        record ->
            KeptWrites.findLostChange(destroyed, record).isEmpty()
                && sites.stream().noneMatch(site -> KeptWrites.holdsRecord(site, record));
    recordsByRequestId.values().removeIf(isDestroyed);
    repeatedRecords.removeIf(isDestroyed);
  }

  /**
   * Checks that the history of {@code primary} has each request once at most, and no refused one.
   */
  void checkHistory(SimulatedSite primary) {
    Set<String> requestIds = new HashSet<>();
    for (ProjectRecord record : Iterables.concat(repeatedRecords, getRecords())) {
      String requestId = record.getRequestId();
      if (VersionVectors.covers(primary.view(record.getProjectId()).log().getApplied(), record)) {
        Violation.check(requestIds.add(requestId), "P1: request %s took effect twice", requestId);
        Violation.check(
            !refusedRequestIds.contains(requestId),
            "P6: refused request %s took effect",
            requestId);
      }
      Optional<Change> lost = KeptWrites.findLostChange(primary, record);
      Violation.check(
          lost.isEmpty(),
          "P1: the primary lacks a change of request %s, in record %d of %s: %s",
          requestId,
          record.getSequence(),
          record.getOrigin(),
          lost);
    }
  }

  /** Returns the numbers ever issued, sorted. */
  List<Integer> listReviewNumbers() {
    return reviewNumbers.stream().sorted().toList();
  }

  Collection<ProjectRecord> getRecords() {
    return recordsByRequestId.values();
  }
}

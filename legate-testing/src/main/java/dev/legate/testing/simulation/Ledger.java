package dev.legate.testing.simulation;

import com.google.common.collect.Iterables;
import dev.legate.core.ProjectView;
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
import java.util.stream.Stream;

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

  /** Notes a record at its {@code origin}, where only a repeat of an orphan's request may run. */
  void addRecord(ProjectView origin, ProjectRecord record) {
    // A rescue's record has the request ID and the result of its orphan, which is noted already.
    if (record.getChanges(0).hasRescueMarker()) {
      record = record.toBuilder().clearRequestId().clearResult().build();
    }
    String requestId = record.getRequestId();
    if (!requestId.isEmpty()) {
      ProjectRecord earlier = recordsByRequestId.put(requestId, record);
      Violation.check(
          earlier == null
              || (origin.isSealed(earlier.getOrigin(), earlier.getSequence())
                  && !VersionVectors.covers(origin.log().getApplied(), earlier)),
          "P1: a request took effect twice: %s and %s",
          earlier,
          record);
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
            (KeptWrites.findLostChange(destroyed, record).isEmpty()
                    || KeptWrites.hasDeferredRecord(destroyed, record))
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
          lost.isEmpty() || isReplaced(primary, record),
          "P1: the primary lacks a change of request %s, in record %d of %s: %s",
          requestId,
          record.getSequence(),
          record.getOrigin(),
          lost);
    }
  }

  /** Returns whether {@code primary} has another attempt in place of the orphan {@code record}. */
  private boolean isReplaced(SimulatedSite primary, ProjectRecord record) {
    return !VersionVectors.covers(primary.view(record.getProjectId()).log().getApplied(), record)
        && record.getChangesList().stream().noneMatch(Change::hasRef)
        && Stream.concat(repeatedRecords.stream(), getRecords().stream())
            .filter(other -> other.getRequestId().equals(record.getRequestId()))
            .anyMatch(other -> KeptWrites.findLostChange(primary, other).isEmpty());
  }

  /** Returns the numbers ever issued, sorted. */
  List<Integer> listReviewNumbers() {
    return reviewNumbers.stream().sorted().toList();
  }

  Collection<ProjectRecord> getRecords() {
    return recordsByRequestId.values();
  }
}

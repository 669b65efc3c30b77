package dev.legate.core.stream;

import dev.legate.core.proto.Change;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ProjectRecordOrBuilder;
import java.util.Optional;
import java.util.stream.Stream;

/** Queries on a single record. */
public final class Records {
  private Records() {}

  /** Returns whether the receiver must answer {@code record} before it applies the next one. */
  public static boolean endsCommand(ProjectRecord record) {
    return flatten(record)
        .anyMatch(inner ->
            inner.getChangesList().stream()
                .anyMatch(change -> findHandoffScope(inner, change).isPresent()));
  }

  /** Returns the scope that a change of {@code record} recalls or gives to another site. */
  public static Optional<String> findHandoffScope(ProjectRecordOrBuilder record, Change change) {
    Lease lease = change.hasLeaseRecalled() ? change.getLeaseRecalled() : change.getLease();
    return Optional.of(lease.getScope())
        .filter(scope -> !scope.isEmpty() && !lease.getSite().equals(record.getOrigin()));
  }

  /** Returns {@code record} and the records embedded in it. */
  public static Stream<ProjectRecord> flatten(ProjectRecord record) {
    return Stream.concat(
        Stream.of(record),
        record.getChangesList().stream()
            .filter(Change::hasEarlyRecord)
            .flatMap(change -> flatten(LoggedRecord.decode(change.getEarlyRecord()))));
  }
}

package dev.legate.core.stream;

import com.google.protobuf.ByteString;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ProjectRecordOrBuilder;
import dev.legate.core.proto.StoredFile;
import java.util.List;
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

  /** Returns the version that the catalog has after {@code record} of its primary. */
  public static long getVersion(ProjectRecordOrBuilder record) {
    return record.getSequence() + record.getVersionOffset();
  }

  /** Returns the scope that a change of {@code record} recalls or gives to another site. */
  public static Optional<String> findHandoffScope(ProjectRecordOrBuilder record, Change change) {
    Lease lease = change.hasLeaseRecalled() ? change.getLeaseRecalled() : change.getLease();
    return Optional.of(lease.getScope())
        .filter(scope -> !scope.isEmpty() && !lease.getSite().equals(record.getOrigin()));
  }

  /**
   * Returns the Git objects that a site must have, with all that they reach, to apply {@code
   * record}.
   */
  public static List<String> listTipIds(ProjectRecord record) {
    return streamChanges(record)
        .flatMap(Records::unwrapImport)
        .flatMap(change ->
            Stream.of(
                change.getRef().getNewId(),
                change.getReview().getPurgedRevision().getHeadId(),
                change.getReview().getUpdate().getReview().getCurrentRevision().getHeadId(),
                change.getReview().getMergePreviewId()))
        .filter(id -> !id.isEmpty())
        .distinct()
        .toList();
  }

  /** Returns a payload for {@code record} that names its objects instead of holding them. */
  public static ObjectPayload referToObjects(ProjectRecord record) {
    ObjectPayload.Builder payload = ObjectPayload.newBuilder();
    listTipIds(record).forEach(id -> payload.addRequiredIds(ByteString.fromHex(id)));
    streamChanges(record)
        .filter(Change::hasLfsObject)
        .map(Change::getLfsObject)
        .forEach(object ->
            payload
                .addFilesBuilder()
                .setKind(StoredFile.Kind.LFS)
                .setSha256(object.getSha256())
                .setSize(object.getSize()));
    return payload.build();
  }

  private static Stream<Change> unwrapImport(Change change) {
    return change.hasReviewImport()
        ? change.getReviewImport().getChangesList().stream()
            .map(part -> Change.newBuilder().setReview(part).build())
        : Stream.of(change);
  }

  private static Stream<Change> streamChanges(ProjectRecord record) {
    return flatten(record).flatMap(inner -> inner.getChangesList().stream());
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

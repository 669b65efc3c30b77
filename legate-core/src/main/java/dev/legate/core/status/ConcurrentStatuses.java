package dev.legate.core.status;

import dev.legate.core.ChangeContext;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.ReceivedStatuses;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.StampOrder;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Finds the failures that the site of a success had not received. Stamps cannot tell, because they
 * order concurrent writes by the sites' clocks.
 */
public final class ConcurrentStatuses {
  /**
   * Keyed by (commit, lowercase context, site, user ID). Has the user's latest status at that site,
   * if it is of format version 7 or later. One that does not fail keeps only its order stamp.
   */
  private static final Table<CommitStatus> LATEST_STATUSES =
      Table.ofMessages(0x74, CommitStatus.parser());

  private ConcurrentStatuses() {}

  public static void applyStatus(ChangeContext context, CommitStatus status) {
    if (context.record().getFormatVersion() < 7) {
      return;
    }
    WriteStamp stamp = CommitStatuses.getOrderStamp(status);
    Key key = createPrefix(status).add(stamp.getSite()).add(status.getCreator().getId());
    Optional<CommitStatus> stored = context.tables().find(LATEST_STATUSES, key);
    if (stored.isEmpty() || !precedes(status, stored.get())) {
      // A check run can fail later under the same order stamp, so a success must list it too.
      CommitStatus row =
          CommitStatuses.isFailing(status)
              ? status
              : CommitStatus.newBuilder().setState(status.getState()).setCreated(stamp).build();
      context.tables().put(LATEST_STATUSES, key, row);
    }
  }

  static ReceivedStatuses describeReceived(Tables tables, CommitStatus success) {
    Map<String, WriteStamp> stampsBySite = new TreeMap<>();
    for (CommitStatus status : tables.list(LATEST_STATUSES, createPrefix(success))) {
      WriteStamp stamp = CommitStatuses.getOrderStamp(status);
      stampsBySite.merge(stamp.getSite(), stamp, BinaryOperator.maxBy(StampOrder.ASCENDING));
    }
    return ReceivedStatuses.newBuilder().addAllStamps(stampsBySite.values()).build();
  }

  /** Streams the other sites' failures that {@code success} outranks only by its stamp. */
  static Stream<CommitStatus> streamUnknownFailures(Tables tables, CommitStatus success) {
    if (!success.hasReceived()) {
      return Stream.empty();
    }
    return tables.list(LATEST_STATUSES, createPrefix(success)).stream()
        .filter(status -> CommitStatuses.isFailing(status) && !hasReceived(success, status));
  }

  /** Returns whether the site of {@code success} had {@code status} when it wrote the former. */
  static boolean hasReceived(CommitStatus success, CommitStatus status) {
    WriteStamp stamp = CommitStatuses.getOrderStamp(status);
    return stamp.getSite().equals(success.getCreated().getSite())
        || success.getReceived().getStampsList().stream()
            .anyMatch(received ->
                received.getSite().equals(stamp.getSite())
                    && received.getLogicalTime() >= stamp.getLogicalTime());
  }

  private static boolean precedes(CommitStatus first, CommitStatus second) {
    return StampOrder.ASCENDING.compare(
            CommitStatuses.getOrderStamp(first), CommitStatuses.getOrderStamp(second))
        < 0;
  }

  private static Key createPrefix(CommitStatus status) {
    return Key.of(status.getCommitId()).add(status.getContext().toLowerCase(Locale.ROOT));
  }
}

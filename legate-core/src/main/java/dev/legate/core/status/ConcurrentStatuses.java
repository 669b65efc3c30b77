package dev.legate.core.status;

import dev.legate.core.ChangeContext;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.ReceivedStatuses;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.ReviewChanges;
import dev.legate.core.review.StampOrder;
import java.util.List;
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
   * Keyed by (commit, lowercase context, site, user ID). Has the user's latest status at that site
   * if it fails, and is of format version 7 or later.
   */
  private static final Table<CommitStatus> FAILURES = Table.ofMessages(0x74, CommitStatus.parser());

  private ConcurrentStatuses() {}

  public static void applyStatus(ChangeContext context, CommitStatus status) {
    if (context.record().getFormatVersion() < 7) {
      return;
    }
    WriteStamp stamp = ReviewChanges.getOrderStamp(status);
    Key key = createPrefix(status).add(stamp.getSite()).add(status.getCreator().getId());
    Optional<CommitStatus> stored = context.tables().find(FAILURES, key);
    boolean isFailing = RequiredStatuses.isFailing(status);
    if (stored.isPresent() ? !precedes(status, stored.get()) : isFailing) {
      context.tables().putOrDelete(FAILURES, key, status, isFailing);
    }
  }

  static ReceivedStatuses describeReceived(Tables tables, CommitStatus success) {
    Map<String, WriteStamp> stampsBySite = new TreeMap<>();
    for (CommitStatus failure : tables.list(FAILURES, createPrefix(success))) {
      WriteStamp stamp = ReviewChanges.getOrderStamp(failure);
      stampsBySite.merge(stamp.getSite(), stamp, BinaryOperator.maxBy(StampOrder.ASCENDING));
    }
    return ReceivedStatuses.newBuilder().addAllStamps(stampsBySite.values()).build();
  }

  /** Streams the other sites' failures that {@code success} outranks only by its stamp. */
  static Stream<CommitStatus> streamUnknownFailures(Tables tables, CommitStatus success) {
    if (!success.hasReceived()) {
      return Stream.empty();
    }
    List<WriteStamp> receivedStamps = success.getReceived().getStampsList();
    return tables.list(FAILURES, createPrefix(success)).stream()
        .filter(failure -> {
          WriteStamp stamp = ReviewChanges.getOrderStamp(failure);
          return !stamp.getSite().equals(success.getCreated().getSite())
              && receivedStamps.stream()
                  .noneMatch(received ->
                      received.getSite().equals(stamp.getSite())
                          && received.getLogicalTime() >= stamp.getLogicalTime());
        });
  }

  private static boolean precedes(CommitStatus first, CommitStatus second) {
    return StampOrder.ASCENDING.compare(
            ReviewChanges.getOrderStamp(first), ReviewChanges.getOrderStamp(second))
        < 0;
  }

  private static Key createPrefix(CommitStatus status) {
    return Key.of(status.getCommitId()).add(status.getContext().toLowerCase(Locale.ROOT));
  }
}

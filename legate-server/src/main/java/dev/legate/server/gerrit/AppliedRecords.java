package dev.legate.server.gerrit;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.gerrit.proto.JournalCursor;
import dev.legate.server.gerrit.proto.JournalPage;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Lists, in memory, the log positions that this node has applied last. Every copy of a shard
 * reports each record, so a reader of all nodes' lists misses none when a node fails or a project
 * moves.
 */
final class AppliedRecords {
  private static final RpcMethod<JournalCursor, JournalPage> READ =
      RpcMethod.unary(
          "legate.Gerrit/ReadAppliedRecords",
          JournalCursor.getDefaultInstance(),
          JournalPage.getDefaultInstance());
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int CAPACITY = 1 << 17;

  private final SiteCluster cluster;
  private final long epoch = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  private final long[] projectIds = new long[CAPACITY];
  private final long[] positions = new long[CAPACITY];
  private long nextSequence;
  private volatile boolean hasBeenRead;

  AppliedRecords(SiteCluster cluster) {
    this.cluster = cluster;
    cluster.rpcServer().register(READ, (_, cursor) -> readPage(cursor));
    cluster.addRecordListener((_, projectId, records) -> {
      // A starting node applies old records again, and is not read before it is ready.
      if (hasBeenRead && !records.isEmpty()) {
        append(projectId, records.getFirst().position());
      }
    });
  }

  /** Returns nothing if {@code node} does not answer. */
  Optional<JournalPage> tryRead(String node, JournalCursor cursor) {
    try {
      return Optional.of(cluster.getChannel(node, "query").call(READ, cursor, TIMEOUT));
    } catch (RpcException | RefusedException _) {
      return Optional.empty();
    }
  }

  private synchronized void append(long projectId, long position) {
    int index = (int) (nextSequence++ % CAPACITY);
    projectIds[index] = projectId;
    positions[index] = position;
  }

  private JournalPage readPage(JournalCursor cursor) {
    if (!cluster.isReady()) {
      throw new RefusedException(Code.UNAVAILABLE, "the node is not ready");
    }
    hasBeenRead = true;
    return copyEntries(cursor);
  }

  private synchronized JournalPage copyEntries(JournalCursor cursor) {
    long first = cursor.getEpoch() == epoch ? cursor.getSequence() : nextSequence;
    JournalPage.Builder page =
        JournalPage.newBuilder()
            .setNext(JournalCursor.newBuilder().setEpoch(epoch).setSequence(nextSequence))
            .setOverflowed(nextSequence - first > CAPACITY);
    // Going backward leaves each project's first position.
    for (long sequence = nextSequence - 1; sequence >= first && !page.getOverflowed(); sequence--) {
      int index = (int) (sequence % CAPACITY);
      page.putFirstPositions(projectIds[index], positions[index]);
    }
    return page.build();
  }
}

package dev.legate.cluster.shard;

import dev.legate.cluster.proto.BatchResult;
import dev.legate.cluster.proto.CommandBatch;
import dev.legate.cluster.proto.ProposerSession;
import dev.legate.core.ShardView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import java.io.IOException;
import java.util.Comparator;
import java.util.Optional;

/**
 * Makes a batch take effect at most once, however often it is in the log. So a proposer can repeat
 * any batch after an election, and a result that it gets is the only one there will ever be.
 */
final class ProposerSessions {
  interface Evaluator {
    BatchResult evaluateBatch() throws IOException;
  }

  /** Keyed by (proposer, session). */
  private static final Table<ProposerSession> SESSIONS =
      Table.ofMessages(0x9f, ProposerSession.parser());

  /**
   * A request would have to stay in flight over this many restarts of its sender to be repeated.
   */
  private static final int RETAINED_SESSIONS = 16;

  private final MutableTables tables;

  ProposerSessions(WriteBuffer buffer) {
    tables = new MutableTables(buffer, ShardView.SHARD_TABLES_ID);
  }

  /** Returns the result of {@code batch}, calling {@code evaluate} only if it has none yet. */
  BatchResult applyOnce(CommandBatch batch, long logIndex, Evaluator evaluate) throws IOException {
    Key proposerKey = Key.of(batch.getProposer());
    Optional<ProposerSession> latest = tables.find(SESSIONS, proposerKey.add(batch.getSession()));
    if (latest.isEmpty()) {
      deleteOldSessions(proposerKey);
    } else if (batch.getSequence() == latest.get().getSequence()) {
      return latest.get().getResult();
    } else if (batch.getSequence() < latest.get().getSequence()) {
      return BatchResult.getDefaultInstance();
    }
    BatchResult result = evaluate.evaluateBatch();
    tables.put(
        SESSIONS,
        proposerKey.add(batch.getSession()),
        ProposerSession.newBuilder()
            .setSession(batch.getSession())
            .setSequence(batch.getSequence())
            .setLogIndex(logIndex)
            .setResult(result)
            .build());
    return result;
  }

  private void deleteOldSessions(Key proposerKey) {
    tables.list(SESSIONS, proposerKey).stream()
        .sorted(Comparator.comparingLong(ProposerSession::getLogIndex).reversed())
        .skip(RETAINED_SESSIONS)
        .forEach(session -> tables.delete(SESSIONS, proposerKey.add(session.getSession())));
  }
}

package dev.legate.cluster.raft;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs once what a member is doing when it has applied nothing for seconds despite entries. */
final class StallReporter {
  private static final Logger logger = LoggerFactory.getLogger(StallReporter.class);
  private static final int REPORTED_TICK_COUNT = 40;

  private final int groupId;
  private volatile @Nullable Thread applyingThread;
  private long observedIndex;
  private long stalledTickCount;

  StallReporter(int groupId) {
    this.groupId = groupId;
  }

  void setApplyingThread(@Nullable Thread thread) {
    applyingThread = thread;
  }

  void checkProgress(MemberState state, long appliedIndex) {
    Thread thread = applyingThread;
    boolean isStalled =
        appliedIndex == observedIndex
            && (thread != null || appliedIndex < state.lastEntry().index());
    observedIndex = appliedIndex;
    stalledTickCount = isStalled ? stalledTickCount + 1 : 0;
    if (stalledTickCount == REPORTED_TICK_COUNT) {
      logger.info(
          "Shard {}: applying has stalled: appliedIndex={}, state={}, stack={}",
          groupId,
          appliedIndex,
          state,
          thread == null ? "idle" : Arrays.toString(thread.getStackTrace()));
    }
  }
}

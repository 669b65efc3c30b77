package dev.legate.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * The files of a shard that its applied state does not refer to. An entry that this copy has yet to
 * apply may name one, so they are deleted only after rounds that rule this out.
 */
public final class OrphanFiles {
  /** A proposal that is under way in the first round is logged or has expired by the last. */
  static final int REQUIRED_ROUND_COUNT = 3;

  private static final class Candidates {
    final FileCleanup cleanup;
    int roundCount;

    Candidates(FileCleanup cleanup) {
      this.cleanup = cleanup;
    }
  }

  /** By the files and their times, so that repeated scrubs add nothing. */
  private final Map<Map<Path, FileTime>, Candidates> pending = new ConcurrentHashMap<>();

  OrphanFiles() {}

  /**
   * Counts one round, or starts the count again. Calls must not overlap.
   *
   * @param hasAppliedLog whether the copy has applied every entry that was in any node's log when
   *     it was called and that can still commit
   */
  public void runRound(BooleanSupplier hasAppliedLog) throws IOException {
    var round = List.copyOf(pending.values());
    boolean proven = !round.isEmpty() && hasAppliedLog.getAsBoolean();
    for (Candidates candidates : round) {
      candidates.roundCount = proven ? candidates.roundCount + 1 : 0;
      if (candidates.roundCount >= REQUIRED_ROUND_COUNT
          && !candidates.cleanup.hasUnfinishedWriter()) {
        pending.values().remove(candidates);
        candidates.cleanup.deleteFiles();
      }
    }
  }

  void addCandidates(Map<Path, FileTime> files, FileCleanup cleanup) {
    pending.putIfAbsent(Map.copyOf(files), new Candidates(cleanup));
  }
}

package dev.legate.storage.fetch;

import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/** Where a client asks for its history to end. */
public sealed interface HistoryLimit {
  /** {@code --depth}, which counts from the requested commits. */
  record Depth(int commitCount) implements HistoryLimit {}

  /** {@code --deepen}, which counts from each of the client's shallow commits. */
  record RelativeDepth(int commitCount, List<ObjectId> refTips) implements HistoryLimit {}

  /** {@code --shallow-since} and {@code --shallow-exclude}. */
  record Exclusion(long minEpochSecond, List<ObjectId> excludedTips) implements HistoryLimit {}

  /** {@code --unshallow}. */
  record Unlimited() implements HistoryLimit {}
}

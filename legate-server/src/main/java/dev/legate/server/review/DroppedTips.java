package dev.legate.server.review;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Revision;
import dev.legate.core.ref.RefNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/**
 * Finds the tips that a revision's target gained after the upload, and then lost in a force push.
 * Such a tip was the shown base for a time, although no revision stores it.
 */
public final class DroppedTips {
  private static final int MAX_UPDATE_COUNT = 1000;

  private DroppedTips() {}

  /** Reads the target's updates after {@code revision} for as long as {@code filter} holds. */
  public static List<ObjectId> listTipIds(
      ProjectView project,
      ObjectReader reader,
      Revision revision,
      Predicate<RefHistoryEntry> filter)
      throws IOException {
    List<ObjectId> tipIds = new ArrayList<>();
    if (revision.getTargetVersion() == 0) {
      return tipIds;
    }
    String ref = RefNames.BRANCH_PREFIX + revision.getTargetBranch();
    for (RefHistoryEntry update :
        project.refs().listHistory(ref, revision.getTargetVersion() + 1, MAX_UPDATE_COUNT)) {
      if (update.getNewId().isEmpty() || !filter.test(update)) {
        break;
      }
      if (!update.getMerge()
          && !update.getOldId().equals(revision.getTargetTipId())
          && CommitGraph.isPresent(reader, update.getOldId())) {
        ObjectId oldId = ObjectId.fromString(update.getOldId());
        if (!CommitGraph.isReachable(
            reader, oldId, CommitGraph.listPresent(reader, List.of(update.getNewId())))) {
          tipIds.add(oldId);
        }
      }
    }
    return tipIds;
  }
}

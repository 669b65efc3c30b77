package dev.legate.server.merge;

import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.branch.SourceHistory;
import dev.legate.server.review.CommitGraph;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.RevisionChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/** Traces a user's updates of a source such as {@code develop} to the reviews that they merged. */
final class ReviewedSource {
  private ReviewedSource() {}

  static boolean requiresApprovals(ReviewSnapshot snapshot, Review review) {
    return Reviews.followsBranch(review)
        && snapshot.project().listProtectionRules(Reviews.getSourceRef(review)).stream()
            .anyMatch(
                rule -> rule.getRequiredApprovals() > 0 && !rule.getAllowContributorApprovals());
  }

  /**
   * Returns the numbers of the reviews with whose merges {@code logins} added to {@code change}, or
   * an empty list if any of their updates is no such merge.
   */
  static List<Integer> listMergedNumbers(
      ReviewSnapshot snapshot, Review review, RevisionChange change, Set<String> logins)
      throws IOException {
    Map<String, RefHistoryEntry> mergesByCommit = new HashMap<>();
    Iterator<RefHistoryEntry> updates =
        SourceHistory.streamPushes(snapshot.reviews(), review, review.getCurrentRevision())
            .filter(update -> logins.contains(update.getUser()))
            .iterator();
    while (updates.hasNext()) {
      RefHistoryEntry update = updates.next();
      if (isInBase(snapshot, change, update.getNewId())) {
        break;
      }
      if (!update.getMerge()) {
        return List.of();
      }
      mergesByCommit.put(update.getNewId(), update);
    }
    List<Integer> numbers = new ArrayList<>();
    // No index has the merge commits, but those of an open review are among the latest.
    snapshot
        .reviews()
        .scanByUpdateTime(
            ScanOrder.DESCENDING,
            other -> {
              RefHistoryEntry update = mergesByCommit.get(other.getMergeCommitId());
              // The reviews that a merged one contains have its commit too, from a later record.
              WriteStamp closed = other.getClosed();
              if (update != null
                  && closed.getSite().equals(update.getSite())
                  && closed.getSequence() == update.getSequence()) {
                numbers.add(other.getNumber());
                mergesByCommit.remove(other.getMergeCommitId());
              }
              return !mergesByCommit.isEmpty();
            });
    return mergesByCommit.isEmpty() ? numbers : List.of();
  }

  private static boolean isInBase(ReviewSnapshot snapshot, RevisionChange change, String commitId)
      throws IOException {
    for (ObjectId baseId : change.bases()) {
      if (CommitGraph.isPresent(snapshot.reader(), commitId)
          && CommitGraph.isAncestor(snapshot.reader(), ObjectId.fromString(commitId), baseId)) {
        return true;
      }
    }
    return false;
  }
}

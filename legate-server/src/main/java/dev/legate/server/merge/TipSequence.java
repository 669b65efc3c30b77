package dev.legate.server.merge;

import dev.legate.server.merge.TargetHistory.Update;
import dev.legate.server.review.CommitGraph;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/** Searches the tips of a branch, newest first, and reads only as many as it needs. */
final class TipSequence {
  private interface TipReader {
    /** Returns the tip before {@code newerIds}, or empty at the end. */
    Optional<ObjectId> readTip(List<ObjectId> newerIds) throws IOException;
  }

  private final ObjectReader reader;
  private final TipReader tipReader;

  /** A prefix of the sequence. */
  private final List<ObjectId> tipIds = new ArrayList<>();

  private TipSequence(ObjectReader reader, TipReader tipReader) {
    this.reader = reader;
    this.tipReader = tipReader;
  }

  static TipSequence ofTips(ObjectReader reader, Iterator<ObjectId> tipIds) {
    return new TipSequence(
        reader,
        _ -> {
          while (tipIds.hasNext()) {
            ObjectId tipId = tipIds.next();
            // A purge can remove a tip that a force push has dropped.
            if (reader.has(tipId)) {
              return Optional.of(tipId);
            }
          }
          return Optional.empty();
        });
  }

  /** Returns {@code commitId} and its first parents, as if each had been a tip. */
  static TipSequence ofFirstParents(ObjectReader reader, ObjectId commitId) {
    return new TipSequence(
        reader,
        newerIds -> {
          if (newerIds.isEmpty()) {
            return Optional.of(commitId);
          }
          try (RevWalk walk = new RevWalk(reader)) {
            RevCommit commit = walk.parseCommit(newerIds.getLast());
            return commit.getParentCount() == 0
                ? Optional.empty()
                : Optional.of(commit.getParent(0).copy());
          }
        });
  }

  /** Returns the update that made {@code commitId} an ancestor of the newest tip. */
  Optional<Update> findUpdate(ObjectId commitId) throws IOException {
    if (!isInTip(commitId, 0)) {
      return Optional.empty();
    }
    int containingIndex = 0;
    int lackingIndex = 1;
    while (isInTip(commitId, lackingIndex)) {
      containingIndex = lackingIndex;
      lackingIndex *= 2;
    }
    while (lackingIndex - containingIndex > 1) {
      int middleIndex = (containingIndex + lackingIndex) / 2;
      if (isInTip(commitId, middleIndex)) {
        containingIndex = middleIndex;
      } else {
        lackingIndex = middleIndex;
      }
    }
    return Optional.of(
        new Update(
            lackingIndex < tipIds.size() ? tipIds.get(lackingIndex) : null,
            tipIds.get(containingIndex)));
  }

  private boolean isInTip(ObjectId commitId, int index) throws IOException {
    while (tipIds.size() <= index) {
      Optional<ObjectId> tipId = tipReader.readTip(tipIds);
      if (tipId.isEmpty()) {
        return false;
      }
      tipIds.add(tipId.get());
    }
    return CommitGraph.isAncestor(reader, commitId, tipIds.get(index));
  }
}

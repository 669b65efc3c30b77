package dev.legate.server.merge;

import java.io.IOException;
import java.util.List;
import org.eclipse.jgit.errors.NoMergeBaseException;
import org.eclipse.jgit.lib.Config;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.merge.MergeStrategy;
import org.eclipse.jgit.merge.ResolveMerger;

/** Three-way merges in memory. New objects go to the inserter, which must read them back. */
final class TreeMerger {
  private final ObjectInserter inserter;

  TreeMerger(ObjectInserter inserter) {
    // JGit's merger closes its inserter after each merge.
    this.inserter =
        new ObjectInserter.Filter() {
          @Override
          protected ObjectInserter delegate() {
            return inserter;
          }

          @Override
          public void close() {}
        };
  }

  /** Returns the tree that merging the commit {@code head} into {@code target} gives. */
  ObjectId mergeCommits(ObjectId target, ObjectId head) throws IOException, MergeConflictException {
    try {
      return runMerger(
          createMerger(MergeStrategy.RECURSIVE),
          target,
          head,
          "the review conflicts with its target");
    } catch (NoMergeBaseException e) {
      throw new MergeConflictException(
          "the review has several merge bases that conflict; merge the target into it", List.of());
    }
  }

  /** Returns the tree of {@code onto} with the change from {@code base} to {@code head} applied. */
  ObjectId applyChange(ObjectId base, ObjectId head, ObjectId onto)
      throws IOException, MergeConflictException {
    ResolveMerger merger = createMerger(MergeStrategy.RESOLVE);
    merger.setBase(base);
    return runMerger(
        merger,
        onto,
        head,
        "commit %s conflicts with the target".formatted(head.abbreviate(10).name()));
  }

  private ResolveMerger createMerger(MergeStrategy strategy) {
    return (ResolveMerger) strategy.newMerger(inserter, new Config());
  }

  private static ObjectId runMerger(
      ResolveMerger merger, ObjectId ours, ObjectId theirs, String conflictMessage)
      throws IOException, MergeConflictException {
    if (!merger.merge(/* flush= */ false, ours, theirs)) {
      throw new MergeConflictException(
          conflictMessage, merger.getUnmergedPaths().stream().distinct().sorted().toList());
    }
    return merger.getResultTreeId();
  }
}

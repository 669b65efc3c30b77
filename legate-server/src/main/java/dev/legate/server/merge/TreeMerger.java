package dev.legate.server.merge;

import dev.legate.server.review.RevisionRanges;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.TreeFormatter;
import org.eclipse.jgit.revwalk.RevWalk;

/** Merges the trees of commits in memory. {@code reader} must see what {@code inserter} writes. */
record TreeMerger(ObjectReader reader, ObjectInserter inserter) {
  private static final int MAX_BASE_DEPTH = 20;
  private static final String BASE_CONFLICT =
      "the review and its target have several merge bases; merge the target into the review to settle their conflict";

  /** Returns the tree that merging the commit {@code head} into {@code target} gives. */
  ObjectId mergeCommits(ObjectId target, ObjectId head) throws IOException, MergeConflictException {
    ObjectId base =
        findBase(target, head, 0)
            .orElseThrow(() ->
                new MergeConflictException(
                    "the review and its target have no common history", List.of()));
    return mergeTrees(base, target, head, "the review conflicts with its target");
  }

  /** Returns the tree of {@code onto} with the change from {@code base} to {@code head} applied. */
  ObjectId applyChange(ObjectId base, ObjectId head, ObjectId onto)
      throws IOException, MergeConflictException {
    return mergeTrees(
        base,
        onto,
        head,
        "commit %s conflicts with the target".formatted(head.abbreviate(10).name()));
  }

  private ObjectId mergeTrees(ObjectId base, ObjectId ours, ObjectId theirs, String conflictMessage)
      throws IOException, MergeConflictException {
    try (RevWalk walk = new RevWalk(reader)) {
      ObjectId baseTree = walk.parseTree(base);
      ObjectId ourTree = walk.parseTree(ours);
      ObjectId theirTree = walk.parseTree(theirs);
      return baseTree.equals(ourTree)
          ? theirTree
          : new ThreeWayMerge(reader, inserter, baseTree, ourTree, theirTree)
              .mergeTrees(conflictMessage);
    }
  }

  /** Returns the merge base. Several are merged into one temporary commit, as Git does. */
  private Optional<ObjectId> findBase(ObjectId first, ObjectId second, int depth)
      throws IOException, MergeConflictException {
    if (depth > MAX_BASE_DEPTH) {
      throw new MergeConflictException(BASE_CONFLICT, List.of());
    }
    ObjectId combined = null;
    for (ObjectId base : RevisionRanges.listMergeBases(reader, first, second)) {
      combined = combined == null ? base : combineBases(combined, base, depth + 1);
    }
    return Optional.ofNullable(combined);
  }

  private ObjectId combineBases(ObjectId first, ObjectId second, int depth)
      throws IOException, MergeConflictException {
    ObjectId base = findBase(first, second, depth).orElse(inserter.insert(new TreeFormatter()));
    CommitBuilder commit = new CommitBuilder();
    commit.setTreeId(mergeTrees(base, first, second, BASE_CONFLICT));
    commit.setParentIds(first, second);
    commit.setAuthor(new PersonIdent("Legate", ""));
    commit.setCommitter(commit.getAuthor());
    return inserter.insert(commit);
  }
}

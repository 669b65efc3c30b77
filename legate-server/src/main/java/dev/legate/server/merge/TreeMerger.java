package dev.legate.server.merge;

import dev.legate.server.diff.CommitRange;
import dev.legate.server.merge.threeway.DiffVariant;
import dev.legate.server.merge.threeway.MergeLimitException;
import dev.legate.server.merge.threeway.ThreeWayMerge;
import dev.legate.server.review.RevisionRanges;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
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
  private static final int MAX_BASE_MERGE_COUNT = 200;
  private static final PersonIdent VIRTUAL_BASE_AUTHOR =
      new PersonIdent("Legate", "", Instant.EPOCH, ZoneOffset.UTC);

  private interface VariantMerge {
    ObjectId mergeTrees(DiffVariant variant) throws IOException, MergeConflictException;
  }

  /** Returns the tree that merging the commit {@code head} into {@code target} gives. */
  ObjectId mergeCommits(ObjectId target, ObjectId head) throws IOException, MergeConflictException {
    return mergeWithBothVariants(variant -> mergeCommits(target, head, variant));
  }

  /** Returns the tree that the versions of Git with {@code variant} give. */
  ObjectId mergeCommits(ObjectId target, ObjectId head, DiffVariant variant)
      throws IOException, MergeConflictException {
    Operation operation = new Operation(target, variant);
    ObjectId base;
    // Histories with dozens of merge bases search the same commits again for each.
    try (RevWalk history = new RevWalk(reader)) {
      history.setRetainBody(false);
      base =
          operation
              .findBase(history, target, head, 0)
              .orElseThrow(() ->
                  new MergeConflictException(
                      "the review and its target have no common history", List.of()));
    }
    return requireClean(
        operation.mergeTrees(base, target, head, 0), "the review conflicts with its target");
  }

  /**
   * Returns a commit that merges {@code bases}, which are newest first, as Git's virtual base does.
   */
  private ObjectId mergeBases(List<ObjectId> bases, Operation operation)
      throws IOException, MergeConflictException {
    try (RevWalk history = new RevWalk(reader)) {
      history.setRetainBody(false);
      return operation.combineAll(history, bases, 0).orElseThrow();
    }
  }

  /** Returns the virtual base with which {@link #mergeWithBases} merges into {@code target}. */
  ObjectId buildVirtualBase(ObjectId target, List<ObjectId> bases)
      throws IOException, MergeConflictException {
    return mergeBases(
        bases, new Operation(target, new DiffVariant(/* refinesShiftedEdits= */ true)));
  }

  /** Merges {@code head} into {@code target} as if {@code bases} were their merge bases. */
  ObjectId mergeWithBases(ObjectId target, ObjectId head, List<ObjectId> bases)
      throws IOException, MergeConflictException {
    return mergeWithBothVariants(variant -> {
      Operation operation = new Operation(target, variant);
      return requireClean(
          operation.mergeTrees(mergeBases(bases, operation), target, head, 0),
          "the review conflicts with its target");
    });
  }

  /** Returns the tree of {@code onto} with the change from {@code base} to {@code head} applied. */
  ObjectId applyChange(ObjectId base, ObjectId head, ObjectId onto)
      throws IOException, MergeConflictException {
    if (readTreeId(base).equals(readTreeId(onto))) {
      return readTreeId(head);
    }
    return mergeWithBothVariants(variant ->
        requireClean(
            new Operation(onto, variant).mergeTrees(base, onto, head, 0),
            "commit %s conflicts with the target".formatted(head.abbreviate(10).name())));
  }

  /** Returns whether {@code original} on the base of {@code copy} gives the files of its head. */
  boolean isReplay(CommitRange original, CommitRange copy)
      throws IOException, MergeConflictException {
    ObjectId originalBase = original.base();
    ObjectId copyBase = copy.base();
    return originalBase != null
        && copyBase != null
        && applyChange(originalBase, original.head(), copyBase).equals(readTreeId(copy.head()));
  }

  /** Users run old and new versions of Git, so a result must be that of both. */
  private static ObjectId mergeWithBothVariants(VariantMerge merge)
      throws IOException, MergeConflictException {
    DiffVariant current = new DiffVariant(/* refinesShiftedEdits= */ true);
    ObjectId treeId = merge.mergeTrees(current);
    if (current.hasRefinedEdit()
        && !merge.mergeTrees(new DiffVariant(/* refinesShiftedEdits= */ false)).equals(treeId)) {
      throw new MergeConflictException(
          "versions of Git merge repeated lines of the review differently; merge the target into the review with Git, or rebase it",
          List.of());
    }
    return treeId;
  }

  private static ObjectId requireClean(ThreeWayMerge.Result result, String conflictMessage)
      throws MergeConflictException {
    if (!result.conflictingPaths().isEmpty()) {
      throw new MergeConflictException(conflictMessage, result.conflictingPaths());
    }
    return result.treeId();
  }

  private ObjectId readTreeId(ObjectId commitOrTreeId) throws IOException {
    try (RevWalk walk = new RevWalk(reader)) {
      return walk.parseTree(commitOrTreeId);
    }
  }

  private static MergeConflictException createLimitError(String cause) {
    return new MergeConflictException(
        "the merge is too large for the server (%s); merge the target into the review with Git, or rebase it"
            .formatted(cause),
        List.of());
  }

  /** One merge into {@code target}, with the merges of its bases. */
  private final class Operation {
    private final ObjectId target;
    private final DiffVariant variant;
    private int baseMergeCount;

    Operation(ObjectId target, DiffVariant variant) {
      this.variant = variant;
      this.target = target;
    }

    ThreeWayMerge.Result mergeTrees(ObjectId base, ObjectId ours, ObjectId theirs, int depth)
        throws IOException, MergeConflictException {
      // Closing the reader releases the merge's memory.
      try (ObjectReader mergeReader = inserter.newReader()) {
        return new ThreeWayMerge(mergeReader, inserter, readTreeId(target), variant, depth)
            .mergeTrees(readTreeId(base), readTreeId(ours), readTreeId(theirs));
      } catch (MergeLimitException e) {
        throw createLimitError(String.valueOf(e.getMessage()));
      }
    }

    /** Returns the merge base. Several are merged into a virtual one, oldest first, as Git does. */
    Optional<ObjectId> findBase(RevWalk history, ObjectId first, ObjectId second, int depth)
        throws IOException, MergeConflictException {
      history.reset();
      return combineAll(history, RevisionRanges.listMergeBases(history, first, second), depth);
    }

    Optional<ObjectId> combineAll(RevWalk history, List<ObjectId> bases, int depth)
        throws IOException, MergeConflictException {
      ObjectId combined = null;
      for (ObjectId base : bases.reversed()) {
        combined = combined == null ? base : combineBases(history, combined, base, depth + 1);
      }
      return Optional.ofNullable(combined);
    }

    /** A conflict stays in the result, so it recurs unless both sides resolved it alike. */
    private ObjectId combineBases(RevWalk history, ObjectId first, ObjectId second, int depth)
        throws IOException, MergeConflictException {
      if (++baseMergeCount > MAX_BASE_MERGE_COUNT) {
        throw createLimitError("it has more than %d merge bases".formatted(MAX_BASE_MERGE_COUNT));
      }
      ObjectId base =
          findBase(history, first, second, depth).orElse(inserter.insert(new TreeFormatter()));
      CommitBuilder commit = new CommitBuilder();
      commit.setTreeId(mergeTrees(base, first, second, depth).treeId());
      commit.setParentIds(first, second);
      commit.setAuthor(VIRTUAL_BASE_AUTHOR);
      commit.setCommitter(VIRTUAL_BASE_AUTHOR);
      return inserter.insert(commit);
    }
  }
}

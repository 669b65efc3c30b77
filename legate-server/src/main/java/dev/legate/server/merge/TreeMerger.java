package dev.legate.server.merge;

import static java.util.Objects.requireNonNull;

import dev.legate.server.diff.CommitRange;
import dev.legate.server.merge.threeway.DiffVariant;
import dev.legate.server.merge.threeway.MergeLimitException;
import dev.legate.server.merge.threeway.ThreeWayMerge;
import dev.legate.server.review.CommitGraph;
import dev.legate.server.review.RevisionChange;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.TreeFormatter;
import org.eclipse.jgit.revwalk.RevWalk;

/** Merges the trees of commits in memory. {@code reader} must see what {@code inserter} writes. */
public record TreeMerger(ObjectReader reader, ObjectInserter inserter) {
  private static final int MAX_BASE_MERGE_COUNT = 200;
  private static final PersonIdent VIRTUAL_BASE_AUTHOR =
      new PersonIdent("Legate", "", Instant.EPOCH, ZoneOffset.UTC);

  private interface VariantMerge {
    ThreeWayMerge.Result mergeTrees(DiffVariant variant) throws IOException, MergeConflictException;
  }

  /**
   * Returns a merger that only hashes its results, for objects that are not stored yet. A merge
   * that reads such a result throws {@link MissingObjectException}.
   */
  public static TreeMerger withoutStorage(ObjectReader reader) {
    return new TreeMerger(reader, new HashingInserter(reader));
  }

  /** Returns the tree that merging the commit {@code head} into {@code target} gives. */
  ObjectId mergeCommits(ObjectId target, ObjectId head) throws IOException, MergeConflictException {
    return mergeWithBothVariants(variant -> mergeAtCommonAncestor(target, head, variant)).treeId();
  }

  /** Returns the tree that the versions of Git with {@code variant} give. */
  ObjectId mergeCommits(ObjectId target, ObjectId head, DiffVariant variant)
      throws IOException, MergeConflictException {
    return mergeAtCommonAncestor(target, head, variant).treeId();
  }

  private ThreeWayMerge.Result mergeAtCommonAncestor(
      ObjectId target, ObjectId head, DiffVariant variant)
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

  /** Returns {@code change} with one base, which is a new virtual commit if it has several. */
  public CommitRange resolveBase(RevisionChange change) throws IOException, MergeConflictException {
    List<ObjectId> bases = change.bases();
    if (bases.size() <= 1) {
      return new CommitRange(bases.isEmpty() ? null : bases.getFirst(), change.head());
    }
    // The attributes come from a base, so that the result does not depend on the target.
    Operation operation =
        new Operation(bases.getFirst(), new DiffVariant(/* refinesShiftedEdits= */ true));
    return new CommitRange(mergeBases(bases, operation), change.head());
  }

  /** Merges {@code head} into {@code target} as if {@code bases} were their merge bases. */
  ObjectId mergeWithBases(ObjectId target, ObjectId head, List<ObjectId> bases)
      throws IOException, MergeConflictException {
    return mergeWithBothVariants(
            variant -> {
              Operation operation = new Operation(target, variant);
              return requireClean(
                  operation.mergeTrees(mergeBases(bases, operation), target, head, 0),
                  "the review conflicts with its target");
            })
        .treeId();
  }

  /** Returns the tree of {@code onto} with the change from {@code base} to {@code head} applied. */
  public ObjectId applyChange(ObjectId base, ObjectId head, ObjectId onto)
      throws IOException, MergeConflictException {
    return mergeChange(base, head, onto).treeId();
  }

  /**
   * Like {@link #applyChange}, but no attribute can bring in a line that the change does not add,
   * or keep one that it removes. Use it to compare changes, where an uploader can choose the trees.
   */
  public ThreeWayMerge.Result applyExactChange(ObjectId base, ObjectId head, ObjectId onto)
      throws IOException, MergeConflictException {
    ThreeWayMerge.Result result = mergeChange(base, head, onto);
    if (!result.inexactPaths().isEmpty()) {
      throw new MergeConflictException(
          "merge=union would keep removed lines, or repeat lines,", result.inexactPaths());
    }
    return result;
  }

  /** Returns the renames from {@code base} to {@code onto} of the files that the head changes. */
  List<ThreeWayMerge.Rename> listFollowedRenames(ObjectId base, ObjectId head, ObjectId onto)
      throws IOException, MergeConflictException {
    return new Operation(onto, new DiffVariant(/* refinesShiftedEdits= */ true))
        .mergeTrees(base, onto, head, 0)
        .followedRenames();
  }

  private ThreeWayMerge.Result mergeChange(ObjectId base, ObjectId head, ObjectId onto)
      throws IOException, MergeConflictException {
    if (readTreeId(base).equals(readTreeId(onto))) {
      return new ThreeWayMerge.Result(readTreeId(head), List.of(), List.of(), List.of());
    }
    return mergeWithBothVariants(variant ->
        requireClean(
            new Operation(onto, variant).mergeTrees(base, onto, head, 0),
            "commit %s conflicts with the target".formatted(head.abbreviate(10).name())));
  }

  /** Returns whether {@code original} on the base of {@code copy} gives the files of its head. */
  public boolean isReplay(RevisionChange original, RevisionChange copy) throws IOException {
    if (original.bases().isEmpty() || copy.bases().isEmpty()) {
      return false;
    }
    if (original.bases().equals(copy.bases())) {
      return readTreeId(original.head()).equals(readTreeId(copy.head()));
    }
    try {
      return replayChange(original, requireNonNull(resolveBase(copy).base()))
          .treeId()
          .equals(readTreeId(copy.head()));
    } catch (MergeConflictException _) {
      return false;
    }
  }

  /** Applies exactly {@code change}, which must have a base, to {@code onto}. */
  ThreeWayMerge.Result replayChange(RevisionChange change, ObjectId onto)
      throws IOException, MergeConflictException {
    return applyExactChange(requireNonNull(resolveBase(change).base()), change.head(), onto);
  }

  /** Users run old and new versions of Git, so a result must be that of both. */
  private static ThreeWayMerge.Result mergeWithBothVariants(VariantMerge merge)
      throws IOException, MergeConflictException {
    DiffVariant current = new DiffVariant(/* refinesShiftedEdits= */ true);
    ThreeWayMerge.Result result = merge.mergeTrees(current);
    if (current.hasRefinedEdit()
        && !merge
            .mergeTrees(new DiffVariant(/* refinesShiftedEdits= */ false))
            .treeId()
            .equals(result.treeId())) {
      throw new MergeConflictException(
          "versions of Git merge repeated lines of the review differently; merge the target into the review with Git, or rebase it",
          List.of());
    }
    return result;
  }

  private static ThreeWayMerge.Result requireClean(
      ThreeWayMerge.Result result, String conflictMessage) throws MergeConflictException {
    if (!result.conflictingPaths().isEmpty()) {
      throw new MergeConflictException(conflictMessage, result.conflictingPaths());
    }
    return result;
  }

  ObjectId readTreeId(ObjectId commitOrTreeId) throws IOException {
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
      return combineAll(history, CommitGraph.listMergeBases(history, first, second), depth);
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

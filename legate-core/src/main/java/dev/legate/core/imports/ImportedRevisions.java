package dev.legate.core.imports;

import dev.legate.core.proto.ImportedReview;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.Revision;
import dev.legate.core.ref.Branches;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Merges the revisions at a review's source into the stored ones, which keep their numbers. GitHub
 * does not number revisions, and forgets most of them.
 */
final class ImportedRevisions {
  private final ReviewView view;
  private final Review review;
  private final List<Revision> stored;
  private final List<Revision> merged;

  /** For each revision of the source. */
  private final List<Integer> numbers = new ArrayList<>();

  ImportedRevisions(ReviewView view, ImportedReview source) {
    this.view = view;
    this.review = source.getReview();
    this.stored =
        view.listRevisions(review.getNumber()).stream().takeWhile(Revision::hasImported).toList();
    this.merged = new ArrayList<>(stored);
    for (Revision revision : source.getRevisionsList()) {
      int index = findIndex(revision, revision.getNumber() == source.getRevisionsCount());
      if (index == merged.size()) {
        merged.add(completeRevision(revision, index + 1));
      } else if (isReplaceable(merged.get(index), revision)) {
        merged.set(index, completeRevision(revision, index + 1));
      }
      numbers.add(index + 1);
    }
  }

  /** Returns the stored number of the source's revision {@code sourceNumber}. */
  int getNumber(int sourceNumber) {
    return numbers.get(sourceNumber - 1);
  }

  Revision getCurrent() {
    return merged.getLast();
  }

  /** Returns whether the merge adds a revision, or finds the missing commit of the current one. */
  boolean hasNewHead() {
    return merged.size() > stored.size()
        || !getCurrent().getHeadId().equals(stored.getLast().getHeadId());
  }

  Stream<ReviewEvent.Builder> streamEvents() {
    return merged.stream()
        .map(revision ->
            ReviewEvent.newBuilder()
                .setKind(
                    revision.getNumber() == 1
                        ? ReviewEvent.Kind.OPENED
                        : ReviewEvent.Kind.REVISION_ADDED)
                .setActor(revision.getNumber() == 1 ? review.getAuthor() : revision.getUploader())
                .setRevision(revision.getNumber())
                .setStamp(revision.getCreated())
                .setIndex(revision.getNumber()));
  }

  /** With {@code omitsCurrent}, a new version of the review stores its current revision. */
  List<ReviewChange> listChanges(boolean omitsCurrent) {
    List<ReviewChange> changes = new ArrayList<>();
    for (int index = 0; index < merged.size() - (omitsCurrent ? 1 : 0); index++) {
      Revision revision = merged.get(index);
      if (index >= stored.size() || !revision.getHeadId().equals(stored.get(index).getHeadId())) {
        changes.add(ReviewChange.newBuilder().setPurgedRevision(revision).build());
      } else if (!revision.equals(stored.get(index))) {
        changes.add(ReviewChange.newBuilder().setCompletedRevision(revision).build());
      }
    }
    return changes;
  }

  /** Returns the index of the revision with the same commit, or that of a new one. */
  private int findIndex(Revision revision, boolean current) {
    // Gerrit can have one commit in two patch sets, so each of those follows its predecessor.
    int firstIndex = Reviews.isSingleCommit(review) && !numbers.isEmpty() ? numbers.getLast() : 0;
    // A withheld revision names no commit, but Gerrit numbers its patch sets.
    if (isWithheld(revision)
        || (numbers.size() < stored.size() && isWithheld(stored.get(numbers.size())))) {
      return numbers.size();
    }
    String commitId = revision.getImported().getCommitId();
    return IntStream.range(Math.max(firstIndex, current ? merged.size() - 1 : 0), merged.size())
        .filter(index -> merged.get(index).getImported().getCommitId().equals(commitId))
        .findFirst()
        .orElse(merged.size());
  }

  /** An import neither undoes a purge, nor drops a commit that its source has lost since. */
  private static boolean isReplaceable(Revision stored, Revision incoming) {
    return stored.getImported().getCommitMissing()
        || stored
            .getHeadId()
            .equals(
                isWithheld(incoming) ? stored.getImported().getCommitId() : incoming.getHeadId());
  }

  private static boolean isWithheld(Revision revision) {
    return revision.getImported().getWithheld();
  }

  private Revision completeRevision(Revision incoming, int number) {
    RefState target = view.project().refs().getState(Reviews.getTargetRef(review));
    Revision.Builder revision =
        incoming.toBuilder()
            .setNumber(number)
            .setTargetBranch(review.getTargetBranch())
            .setTarget(Branches.getIdentity(target))
            .setTargetVersion(target.getVersion())
            .setParentReview(findParentReview(incoming));
    if (number <= stored.size()) {
      Revision earlier = stored.get(number - 1);
      // Votes name a revision by this stamp, for which GitHub has only an estimate.
      revision.setCreated(earlier.getCreated());
      if (earlier.getTarget().equals(revision.getTarget())) {
        revision.setTargetVersion(earlier.getTargetVersion());
      }
    }
    if (!review.getSourceBranch().isEmpty()) {
      revision.setSource(
          Branches.getIdentity(view.project().refs().getState(Reviews.getSourceRef(review))));
    }
    return revision.build();
  }

  /** As for an upload, a parent that the target already has makes no stack. */
  private int findParentReview(Revision revision) {
    String parentId = revision.getParentId();
    if (!Reviews.isOpen(review) || parentId.isEmpty()) {
      return 0;
    }
    return view.listByHead(parentId).stream()
        .filter(parent ->
            parent.getNumber() != review.getNumber()
                && Reviews.isSingleCommit(parent)
                && parent.getTargetBranch().equals(review.getTargetBranch())
                && !(parent.getState() == Review.State.MERGED
                    && Reviews.getHeadId(parent).equals(parentId)))
        .mapToInt(Review::getNumber)
        .findFirst()
        .orElse(0);
  }
}

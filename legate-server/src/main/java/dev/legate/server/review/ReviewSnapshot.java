package dev.legate.server.review;

import dev.legate.cluster.ProjectHandle;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.RevisionFacts;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.merge.MergeConflictException;
import dev.legate.server.merge.TreeMerger;
import dev.legate.storage.ProjectObjects;
import dev.legate.storage.WritableQuarantine;
import dev.legate.storage.admission.WorkingSet;
import dev.legate.storage.pack.ReaderMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.jspecify.annotations.Nullable;

/** A project's reviews and Git objects at one commit of its shard. Not thread-safe. */
public final class ReviewSnapshot implements AutoCloseable {
  private final ReviewView reviews;
  private final ProjectObjects objects;
  private final Map<List<Integer>, RevisionFacts> computedFacts = new HashMap<>();
  private final Map<RevisionChange, CommitRange> resolvedRanges = new HashMap<>();

  /** Has the virtual merge bases, and is never stored. */
  private @Nullable WritableQuarantine scratch;

  private @Nullable ObjectReader reader;

  /** Borrows {@code handle}, which the caller closes after this snapshot. */
  public ReviewSnapshot(ProjectHandle handle) {
    this.reviews = new ReviewView(handle.view());
    this.objects = handle.objects();
  }

  public ReviewView reviews() {
    return reviews;
  }

  public ProjectView project() {
    return reviews.project();
  }

  public ProjectObjects objects() {
    return objects;
  }

  public ObjectReader reader() {
    if (reader == null) {
      reader = getScratch().newReader();
    }
    return reader;
  }

  /** Returns the tip of {@code branch}, a name without {@code refs/heads/}. */
  public Optional<ObjectId> findBranchTip(String branch) {
    return project()
        .refs()
        .find(RefNames.BRANCH_PREFIX + branch)
        .map(ref -> ObjectId.fromString(ref.getObjectId()));
  }

  /** Returns the stored facts of {@code revision}, or those that its owner is about to store. */
  public RevisionFacts getFacts(Review review, Revision revision) throws IOException {
    // Each revision's facts follow from those of the previous one.
    Deque<Revision> pending = new ArrayDeque<>();
    Revision previous = withKnownFacts(review, revision);
    while (!previous.hasFacts() && previous.getNumber() > 0) {
      pending.push(previous);
      previous = withKnownFacts(review, reviews.getPreviousRevision(review, previous));
    }
    for (Revision next : pending) {
      RevisionFacts facts =
          new RevisionAnalyzer(reviews, getMerger()).computeFacts(review, previous, next);
      computedFacts.put(List.of(review.getNumber(), next.getNumber()), facts);
      previous = next.toBuilder().setFacts(facts).build();
    }
    return previous.getFacts();
  }

  /** Reads with {@code objectReader}, because {@code targetId} may be in a quarantine. */
  public TargetAncestry computeAncestry(
      ObjectReader objectReader, Review review, Revision revision, ObjectId targetId)
      throws IOException {
    if (!revision.getParentId().isEmpty()) {
      return TargetAncestry.ofSingleCommit(revision);
    }
    return TargetAncestry.compute(
        reviews,
        objectReader,
        getFacts(review, revision).getParentReviewsList(),
        ObjectId.fromString(revision.getHeadId()),
        List.of(targetId));
  }

  /** Returns commits that {@link #reader} can compare, or empty past the limits of a merge. */
  Optional<CommitRange> resolveBase(RevisionChange change) throws IOException {
    try {
      if (!resolvedRanges.containsKey(change)) {
        resolvedRanges.put(change, getMerger().resolveBase(change));
      }
      return Optional.ofNullable(resolvedRanges.get(change));
    } catch (MergeConflictException _) {
      return Optional.empty();
    }
  }

  /** Runs {@code step}, and then releases the memory estimate for what it has read. */
  public <T> T runTransientStep(ReviewStore.Query<T> step) {
    return getWorkingSet()
        .runTransientStep(() -> {
          try {
            return step.run(this);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** Returns the working set of the current task, which outlives this snapshot. */
  public WorkingSet getWorkingSet() {
    return ReaderMemory.getWorkingSet(reader());
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
    }
    if (scratch != null) {
      scratch.close();
    }
  }

  private Revision withKnownFacts(Review review, Revision revision) {
    RevisionFacts facts = computedFacts.get(List.of(review.getNumber(), revision.getNumber()));
    return facts == null ? revision : revision.toBuilder().setFacts(facts).build();
  }

  private TreeMerger getMerger() {
    return new TreeMerger(reader(), getScratch().inserter());
  }

  private WritableQuarantine getScratch() {
    if (scratch == null) {
      scratch = objects.newQuarantine();
    }
    return scratch;
  }
}

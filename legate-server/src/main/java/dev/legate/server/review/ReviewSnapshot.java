package dev.legate.server.review;

import dev.legate.cluster.ProjectHandle;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import dev.legate.storage.ProjectObjects;
import dev.legate.storage.admission.WorkingSet;
import dev.legate.storage.pack.ReaderMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.jspecify.annotations.Nullable;

/** A project's reviews and Git objects at one commit of its shard. Not thread-safe. */
public final class ReviewSnapshot implements AutoCloseable {
  private final ReviewView reviews;
  private final ProjectObjects objects;
  private final CopiedParents copiedParents;
  private @Nullable ObjectReader reader;

  /** Borrows {@code handle}, which the caller closes after this snapshot. */
  public ReviewSnapshot(ProjectHandle handle) {
    this.reviews = new ReviewView(handle.view());
    this.objects = handle.objects();
    this.copiedParents = new CopiedParents(reviews);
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
      reader = objects.newReader();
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

  /**
   * Returns {@code revision} of {@code review}. If its target tip has copies of its first commits,
   * {@code parent_id} is set to the last of these; see {@link CopiedParents}.
   */
  public Revision excludeCopiedParents(Review review, Revision revision) throws IOException {
    return excludeCopiedParents(reader(), review, revision);
  }

  /** Reads with {@code objectReader}, for a target tip that may be in a quarantine. */
  public Revision excludeCopiedParents(ObjectReader objectReader, Review review, Revision revision)
      throws IOException {
    return getAncestry(objectReader, review, revision)
        .diffBase()
        .map(base -> revision.toBuilder().setParentId(base.name()).build())
        .orElse(revision);
  }

  public CopiedParents.Ancestry getAncestry(
      ObjectReader objectReader, Review review, Revision revision) throws IOException {
    return copiedParents.getAncestry(
        objectReader,
        review,
        ObjectId.fromString(revision.getHeadId()),
        ObjectId.fromString(revision.getTargetTipId()));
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
  }
}

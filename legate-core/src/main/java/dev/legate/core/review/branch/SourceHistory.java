package dev.legate.core.review.branch;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the pushes that led to a review's head, under every name that its source branch had. */
public final class SourceHistory extends AbstractIterator<RefHistoryEntry> {
  private final ReviewView reviews;
  private final RefView refs;
  private final Review review;

  /** The entries that remain under the current name, newest first. */
  private Iterator<RefHistoryEntry> entries;

  private SourceHistory(ReviewView reviews, Review review) {
    this.reviews = reviews;
    this.refs = reviews.project().refs();
    this.review = review;
    this.entries =
        refs.streamHistoryBackward(Reviews.getSourceRef(review))
            .dropWhile(entry -> !entry.getNewId().equals(Reviews.getHeadId(review)))
            .iterator();
  }

  /**
   * Streams the pushes from the head of {@code revision} back to the branch's creation. A rename is
   * not a push. The push that restored the branch of a review has the deleted tip as its old ID.
   */
  public static Stream<RefHistoryEntry> streamPushes(
      ReviewView reviews, Review review, Revision revision) {
    return Streams.stream(new SourceHistory(reviews, review))
        .dropWhile(push ->
            !push.getNewId().equals(revision.getHeadId())
                || !precedesStamp(push, revision.getCreated()));
  }

  public static boolean precedesStamp(RefHistoryEntry update, WriteStamp stamp) {
    return update.getSite().equals(stamp.getSite())
        ? update.getSequence() <= stamp.getSequence()
        : RefView.getLogicalTime(update) <= stamp.getLogicalTime();
  }

  /** Streams the former names of the source and the target, which format 4 recorded only here. */
  public static Stream<String> streamFormerRefs(ReviewView reviews, Review review) {
    return reviews
        .streamEvents(review.getNumber())
        .filter(event -> event.getKind() == ReviewEvent.Kind.BRANCH_RENAMED)
        .map(event -> RefNames.BRANCH_PREFIX + event.getDetail());
  }

  @Override
  protected @Nullable RefHistoryEntry computeNext() {
    while (entries.hasNext()) {
      RefHistoryEntry entry = entries.next();
      if (!entry.getOldId().isEmpty()) {
        return entry;
      }
      Optional<Iterator<RefHistoryEntry>> beforeRename = findEntriesBeforeRename(entry);
      if (beforeRename.isEmpty()) {
        return resolveCreation(entry);
      }
      entries = beforeRename.get();
    }
    return endOfData();
  }

  /** An earlier branch of the same name is unrelated, unless it was this review's source. */
  private RefHistoryEntry resolveCreation(RefHistoryEntry creation) {
    if (entries.hasNext()) {
      RefHistoryEntry deletion = entries.next();
      if (RefView.getLogicalTime(deletion) > review.getCreated().getLogicalTime()
          || reviews.hasRevisionWithHead(review, deletion.getOldId())) {
        return creation.toBuilder().setOldId(deletion.getOldId()).build();
      }
    }
    entries = Collections.emptyIterator();
    return creation;
  }

  /** A rename deletes one name and creates the other in one record. */
  private Optional<Iterator<RefHistoryEntry>> findEntriesBeforeRename(RefHistoryEntry creation) {
    List<String> names =
        creation.getRenamedFrom().isEmpty()
            ? streamFormerRefs(reviews, review).distinct().toList()
            : List.of(creation.getRenamedFrom());
    for (String name : names) {
      Iterator<RefHistoryEntry> candidates = refs.streamHistoryBackward(name).iterator();
      if (Iterators.any(
          candidates,
          entry ->
              entry.getNewId().isEmpty()
                  && entry.getSite().equals(creation.getSite())
                  && entry.getSequence() == creation.getSequence())) {
        return Optional.of(candidates);
      }
    }
    return Optional.empty();
  }
}

package dev.legate.core.imports;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.ImportedReview;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ThreadResolution;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.ReviewChanges;
import dev.legate.core.review.ReviewView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;

/** Compares the comments at a review's source with the stored ones, by their import keys. */
final class ImportedComments {
  private final ReviewView view;
  private final ImportedReview source;
  private final ImportedRevisions revisions;
  private final int number;
  private final Map<String, Comment> storedByKey = new LinkedHashMap<>();
  private final Map<Long, Long> idsBySourceId = new HashMap<>();

  /** A thread keeps its ID after the source has deleted its first comment. */
  private final Map<Long, Long> threadIdsBySourceId = new HashMap<>();

  ImportedComments(
      ReviewView view,
      ImportedReview source,
      ImportedRevisions revisions,
      LongUnaryOperator assignId) {
    this.view = view;
    this.source = source;
    this.revisions = revisions;
    this.number = source.getReview().getNumber();
    new ImportView(view.project())
        .listComments(number)
        .forEach(header -> storedByKey.put(header.getImportKey(), header));
    for (Comment comment : source.getCommentsList()) {
      Comment stored = storedByKey.get(comment.getImportKey());
      long id = stored == null ? assignId.applyAsLong(comment.getId()) : stored.getId();
      idsBySourceId.put(comment.getId(), id);
      if (comment.getThreadId() == comment.getId()) {
        threadIdsBySourceId.put(comment.getId(), stored == null ? id : stored.getThreadId());
      }
    }
  }

  /** Returns the stored ID of the source's comment {@code sourceId}, or 0. */
  long getId(long sourceId) {
    return idsBySourceId.getOrDefault(sourceId, 0L);
  }

  List<ReviewChange> listChanges() {
    List<ReviewChange> changes = new ArrayList<>();
    Map<String, Comment> absentByKey = new LinkedHashMap<>(storedByKey);
    Multiset<Long> storedCounts = HashMultiset.create();
    storedByKey.values().forEach(header -> storedCounts.add(header.getThreadId()));
    Multiset<Long> newCounts = HashMultiset.create();
    for (Comment comment : source.getCommentsList()) {
      Comment.Builder next = translateComment(comment);
      Comment stored = absentByKey.remove(comment.getImportKey());
      if (stored == null) {
        changes.add(ReviewChange.newBuilder().setComment(next).build());
        newCounts.add(next.getThreadId());
      } else {
        replaceComment(changes, stored, next.setKind(stored.getKind()));
      }
    }
    absentByKey
        .values()
        .forEach(stored ->
            replaceComment(changes, stored, stored.toBuilder().clearBodyLength().setDeleted(true)));
    Set<Long> resolvedIds = new TreeSet<>();
    source.getResolvedThreadIdsList().forEach(id -> resolvedIds.add(getThreadId(id)));
    for (long threadId : new TreeSet<>(threadIdsBySourceId.values())) {
      boolean resolved = resolvedIds.contains(threadId);
      if (resolved != (view.isThreadResolved(number, threadId) && !newCounts.contains(threadId))) {
        int commentCount = storedCounts.count(threadId) + newCounts.count(threadId);
        changes.add(describeResolution(threadId, resolved, commentCount));
      }
    }
    return changes;
  }

  private long getThreadId(long sourceId) {
    return threadIdsBySourceId.getOrDefault(sourceId, 0L);
  }

  private Comment.Builder translateComment(Comment comment) {
    Comment.Builder next =
        comment.toBuilder()
            .setId(getId(comment.getId()))
            .setReviewNumber(number)
            .setOwnerSite(view.project().site())
            .setRevision(revisions.getNumber(comment.getRevision()))
            .setThreadId(getThreadId(comment.getThreadId()))
            .setSummaryId(getId(comment.getSummaryId()));
    if (comment.hasAnchor()) {
      next.getAnchorBuilder().setRevision(revisions.getNumber(comment.getAnchor().getRevision()));
    }
    return next;
  }

  /** An edit or a deletion in Legate stays. */
  private void replaceComment(List<ReviewChange> changes, Comment stored, Comment.Builder next) {
    next.setOwnerSite(stored.getOwnerSite()).setThreadId(stored.getThreadId());
    if (!ImportView.isImported(stored.getEdited()) || next.build().equals(view.loadBody(stored))) {
      return;
    }
    String owner = ReviewChanges.getSuccessor(view.project(), stored.getOwnerSite());
    if (!owner.equals(view.project().site())) {
      throw new RefusedException(
          Code.CONFLICT,
          "comment %d has changed at the source, but only %s, which imported it, can edit it"
              .formatted(stored.getId(), owner));
    }
    changes.add(ReviewChange.newBuilder().setComment(next).build());
  }

  /** A resolution in Legate has a later stamp, and a reply there exceeds {@code commentCount}. */
  private ReviewChange describeResolution(long threadId, boolean resolved, int commentCount) {
    long timeMillis = source.getState().getUpdatedAtMillis();
    return ReviewChange.newBuilder()
        .setResolution(
            ThreadResolution.newBuilder()
                .setThreadId(threadId)
                .setResolved(resolved)
                .setCommentCount(commentCount)
                .setStamp(
                    WriteStamp.newBuilder()
                        .setTimeMillis(timeMillis)
                        .setLogicalTime(timeMillis * 1000)))
        .build();
  }
}

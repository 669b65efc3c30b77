package dev.legate.server.gerrit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.Verdict;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.Reviews;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.http.Json;
import dev.legate.server.review.ReviewSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/** Renders the events of one record. */
final class RecordTranslator {
  private static final String ZERO_ID = ObjectId.zeroId().name();

  private final ChangeRenderer renderer;
  private final ReviewSnapshot snapshot;
  private final ProjectAccess access;
  private final ProjectRecord record;
  private final List<ObjectNode> events = new ArrayList<>();

  RecordTranslator(
      ChangeRenderer renderer,
      ReviewSnapshot snapshot,
      ProjectAccess access,
      ProjectRecord record) {
    this.renderer = renderer;
    this.snapshot = snapshot;
    this.access = access;
    this.record = record;
  }

  List<String> listEvents() throws IOException {
    for (Change change : record.getChangesList()) {
      if (change.hasRef() && !change.getRef().getImported()) {
        addRefUpdate(change.getRef());
      } else if (change.hasReview()) {
        addReviewChange(change.getReview());
      }
    }
    return events.stream().map(ObjectNode::toString).toList();
  }

  private void addRefUpdate(RefChange change) {
    boolean isRenamedProvisional =
        !change.getProvisionalName().isEmpty()
            && snapshot.project().refs().find(change.getName()).isEmpty();
    if (!isRenamedProvisional && !RefNames.isReviewRef(change.getName())) {
      ObjectNode event = addEvent("ref-updated");
      event.set("submitter", renderer.renderAccount(Reviews.toUser(record.getActor())));
      event
          .putObject("refUpdate")
          .put("oldRev", change.getOldId().isEmpty() ? ZERO_ID : change.getOldId())
          .put("newRev", change.getNewId().isEmpty() ? ZERO_ID : change.getNewId())
          .put("refName", change.getName())
          .put("project", access.fullName());
    }
  }

  private void addReviewChange(ReviewChange change) throws IOException {
    if (change.hasUpdate()) {
      for (ReviewEvent event : change.getUpdate().getEventsList()) {
        addReviewEvent(change.getUpdate().getReview(), event);
      }
    } else if (change.hasEvent()) {
      addReviewEvent(snapshot.reviews().getReview(change.getNumber()), change.getEvent());
    } else if (change.hasComment()) {
      addComment(change.getComment());
    } else if (change.hasStatus()) {
      addStatus(change.getStatus());
    }
  }

  private void addReviewEvent(Review review, ReviewEvent event) throws IOException {
    int revision = event.getRevision();
    ReviewUser actor = event.getActor();
    switch (event.getKind()) {
      case OPENED, REVISION_ADDED ->
          addChangeEvent("patchset-created", review, revision, "uploader", actor);
      case MERGED ->
          addChangeEvent("change-merged", review, revision, "submitter", actor)
              .put("newRev", review.getMergeCommitId());
      case CLOSED -> addChangeEvent("change-abandoned", review, revision, "abandoner", actor);
      case REOPENED -> addChangeEvent("change-restored", review, revision, "restorer", actor);
      case MARKED_DRAFT, MARKED_READY ->
          addChangeEvent("wip-state-changed", review, revision, "changer", actor);
      case REVIEWER_ADDED ->
          addChangeEvent("reviewer-added", review, revision, "reviewer", event.getReviewer());
      default -> {}
    }
  }

  private void addComment(Comment comment) throws IOException {
    if (comment.getKind() == Comment.Kind.INLINE || comment.hasEdited()) {
      return;
    }
    Review review = snapshot.reviews().getReview(comment.getReviewNumber());
    ObjectNode event =
        addChangeEvent(
                "comment-added", review, comment.getRevision(), "author", comment.getAuthor())
            .put("comment", ChangeRenderer.formatMessage(comment));
    // A trigger on a vote must not fire for one that no rule counts, such as a reader's or the
    // author's.
    if (comment.getVerdict() != Verdict.NO_VERDICT
        && renderer.listCountedVotes(snapshot, access, review).stream()
            .anyMatch(vote -> vote.getSummaryId() == comment.getId())) {
      addApproval(event, Labels.CODE_REVIEW, Labels.toValue(comment.getVerdict()));
    }
  }

  private void addStatus(CommitStatus status) throws IOException {
    int value = Labels.toValue(status);
    if (value == 0 || !Labels.isLabelName(status.getContext())) {
      return;
    }
    for (Review review : snapshot.reviews().listByHead(status.getCommitId())) {
      if (Reviews.getHeadId(review).equals(status.getCommitId())) {
        int revision = review.getCurrentRevision().getNumber();
        ObjectNode event =
            addChangeEvent("comment-added", review, revision, "author", status.getCreator())
                .put(
                    "comment",
                    "Patch Set %d: %s%s"
                        .formatted(revision, status.getContext(), Labels.formatValue(value)));
        addApproval(event, status.getContext(), value);
      }
    }
  }

  /** Triggers take {@code oldValue} as the sign that this event cast the vote. */
  private static void addApproval(ObjectNode event, String label, int value) {
    event
        .putArray("approvals")
        .add(ChangeRenderer.renderApproval(label, value).put("oldValue", "0"));
  }

  @CanIgnoreReturnValue
  private ObjectNode addChangeEvent(
      String type, Review review, int revision, String role, ReviewUser user) throws IOException {
    ObjectNode change = renderer.renderChange(snapshot, access, review);
    // The stored revision has the facts that were published after the record.
    Revision stored =
        snapshot
            .reviews()
            .getRevision(
                snapshot.reviews().getReview(review.getNumber()),
                revision == 0 ? review.getCurrentRevision().getNumber() : revision);
    ObjectNode event =
        addEvent(type)
            .put("project", access.fullName())
            .put("refName", Reviews.getTargetRef(review));
    event.set("change", change);
    event.set("patchSet", renderer.renderPatchSet(snapshot, review, stored));
    event.set(role, renderer.renderAccount(user));
    event.putObject("changeKey").set("id", change.get("id"));
    return event;
  }

  private ObjectNode addEvent(String type) {
    events.add(
        Json.object().put("type", type).put("eventCreatedOn", record.getTimeMillis() / 1000));
    return events.getLast();
  }
}

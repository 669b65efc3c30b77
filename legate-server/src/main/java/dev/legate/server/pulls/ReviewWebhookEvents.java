package dev.legate.server.pulls;

import dev.legate.cluster.ProjectHandle;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.Reviews;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.webhook.WebhookEvent;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.errors.MissingObjectException;
import org.jspecify.annotations.Nullable;

/** Translates the review changes of a record into GitHub's webhook events. */
public final class ReviewWebhookEvents implements WebhookEvent.Source {
  private final PullRenderers renderers;

  private interface Renderer {
    void putFields(ReviewPayload payload) throws IOException;
  }

  private record Event(String name, String key, Renderer renderer) {}

  public ReviewWebhookEvents(PullRenderers renderers) {
    this.renderers = renderers;
  }

  @Override
  public List<WebhookEvent> createEvents(
      GitHubJson json, Project project, ProjectHandle handle, ProjectRecord record) {
    // GitHub has no action for the rename of a review's source.
    Set<String> renamedRefs =
        record.getChangesList().stream()
            .map(change -> change.getRef().getRenamedTo())
            .filter(name -> !name.isEmpty())
            .collect(Collectors.toSet());
    return record.getChangesList().stream()
        .filter(change -> !renamedRefs.contains(getSourceRef(change.getReview())))
        .flatMap(change -> describeChange(change.getReview()))
        .map(event ->
            new WebhookEvent(
                event.name(),
                event.key(),
                payload -> {
                  try (ReviewSnapshot snapshot = new ReviewSnapshot(handle)) {
                    RenderContext context = renderers.createContext(json, project, snapshot);
                    event.renderer().putFields(new ReviewPayload(context, payload));
                  } catch (MissingObjectException e) {
                    // A purge has since removed the commit of the event's revision.
                    payload.put("truncated", true);
                  }
                }))
        .toList();
  }

  private static String getSourceRef(ReviewChange change) {
    return Reviews.getSourceRef(change.getUpdate().getReview());
  }

  private static Stream<Event> describeChange(ReviewChange change) {
    return switch (change.getKindCase()) {
      case UPDATE ->
          change.getUpdate().getEventsList().stream()
              .flatMap(event -> describeEvent(change, event));
      case EVENT -> describeEvent(change, change.getEvent());
      case COMMENT -> Stream.of(describeComment(change.getComment()));
      case STATUS -> Stream.of(describeStatus(change.getStatus()));
      case RESOLUTION,
          ATTENTION,
          LATEST_VOTE,
          REGISTER_WRITE,
          AUTO_MERGE,
          QUEUE_ENTRY,
          PURGED_REVISION,
          COMPLETED_REVISION,
          MERGE_PREVIEW_ID,
          RELEASE,
          ASSET,
          KIND_NOT_SET ->
          Stream.empty();
    };
  }

  private static Stream<Event> describeEvent(ReviewChange change, ReviewEvent event) {
    String key = formatKey(event.getIndex(), event.getStamp());
    if (event.getKind() == ReviewEvent.Kind.VOTE_DISMISSED) {
      int number =
          change.hasUpdate() ? change.getUpdate().getReview().getNumber() : change.getNumber();
      return Stream.of(
          new Event("pull_request_review", key, payload -> payload.putDismissal(event, number)));
    }
    return Stream.ofNullable(findAction(event.getKind()))
        .map(action ->
            new Event("pull_request", key, payload -> payload.putAction(action, change, event)));
  }

  private static @Nullable String findAction(ReviewEvent.Kind kind) {
    return switch (kind) {
      case OPENED -> "opened";
      case REVISION_ADDED -> "synchronize";
      case RENAMED, DESCRIPTION_EDITED, RETARGETED, BRANCH_RENAMED -> "edited";
      case MARKED_DRAFT -> "converted_to_draft";
      case MARKED_READY -> "ready_for_review";
      case CLOSED, MERGED -> "closed";
      case REOPENED -> "reopened";
      case REVIEWER_ADDED -> "review_requested";
      case REVIEWER_REMOVED -> "review_request_removed";
      case LABEL_ADDED -> "labeled";
      case LABEL_REMOVED -> "unlabeled";
      case AUTO_MERGE_ENABLED -> "auto_merge_enabled";
      case AUTO_MERGE_CANCELED -> "auto_merge_disabled";
      default -> null;
    };
  }

  private static Event describeComment(Comment comment) {
    String name =
        switch (comment.getKind()) {
          case SUMMARY -> "pull_request_review";
          case INLINE -> "pull_request_review_comment";
          case GENERAL, UNRECOGNIZED -> "issue_comment";
        };
    return new Event(
        name,
        formatKey(comment.getId(), comment.getEdited()),
        payload -> payload.putComment(getAction(comment), comment));
  }

  private static String getAction(Comment comment) {
    if (comment.getKind() == Comment.Kind.SUMMARY) {
      return comment.hasEdited() ? "edited" : "submitted";
    }
    String changeAction = comment.getDeleted() ? "deleted" : "edited";
    return comment.hasEdited() ? changeAction : "created";
  }

  private static Event describeStatus(CommitStatus status) {
    return new Event(
        "status",
        formatKey(status.getId(), status.getCreated()),
        payload -> payload.putStatus(status));
  }

  private static String formatKey(long id, WriteStamp stamp) {
    return "%d/%s/%d".formatted(id, stamp.getSite(), stamp.getLogicalTime());
  }
}

package dev.legate.server.pulls;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.legate.cluster.ProjectHandle;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewActivity;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewUpdate;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.Reviews;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.Json;
import dev.legate.server.repository.CommitJson;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.webhook.WebhookEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevWalk;

/** Translates the review changes of a record into GitHub's webhook events. */
public final class ReviewWebhookEvents implements WebhookEvent.Source {

  private final PullRenderers renderers;

  public ReviewWebhookEvents(PullRenderers renderers) {
    this.renderers = renderers;
  }

  /**
   * Returns the events of {@code record}, which {@code handle} has applied. Their number and order
   * depend only on the record, so an index into the list identifies a delivery.
   */
  @Override
  public List<WebhookEvent> createEvents(
      GitHubJson json, Project project, ProjectHandle handle, ProjectRecord record)
      throws IOException {
    List<WebhookEvent> events = new ArrayList<>();
    try (ReviewSnapshot snapshot = new ReviewSnapshot(handle)) {
      RenderContext context = renderers.createContext(json, project, snapshot);
      for (ReviewChange change : Lists.transform(record.getChangesList(), Change::getReview)) {
        switch (change.getKindCase()) {
          case UPDATE -> events.addAll(describeUpdate(context, change.getUpdate()));
          case COMMENT -> events.add(describeComment(context, change.getComment()));
          case STATUS -> events.add(describeStatus(context, change.getStatus()));
          case EVENT ->
              events.addAll(
                  describeEvents(
                      context,
                      context.reviews().getReview(change.getNumber()),
                      List.of(change.getEvent())));
          case RESOLUTION, ATTENTION, AUTO_MERGE, KIND_NOT_SET -> {}
        }
      }
    }
    return events;
  }

  private static List<WebhookEvent> describeUpdate(RenderContext context, ReviewUpdate update)
      throws IOException {
    return describeEvents(context, update.getReview(), update.getEventsList());
  }

  private static List<WebhookEvent> describeEvents(
      RenderContext context, Review review, List<ReviewEvent> events) throws IOException {
    Map<String, ObjectNode> payloadsByKey = new LinkedHashMap<>();
    for (ReviewEvent event : events) {
      describeAction(context, review, event)
          .ifPresent(
              payload -> payloadsByKey.put(formatKey(event.getIndex(), event.getStamp()), payload));
    }
    if (payloadsByKey.isEmpty()) {
      return List.of();
    }
    ObjectNode pull = new PullJson(context).renderDetail(review);
    return payloadsByKey.entrySet().stream()
        .map(entry ->
            new WebhookEvent(
                "pull_request",
                entry.getKey(),
                entry
                    .getValue()
                    .put("number", review.getNumber())
                    .<ObjectNode>set("pull_request", pull)))
        .toList();
  }

  private static Optional<ObjectNode> describeAction(
      RenderContext context, Review review, ReviewEvent event) {
    String detail = event.getDetail();
    ReviewLinks links = context.links();
    ObjectNode payload =
        switch (event.getKind()) {
          case OPENED -> createAction("opened");
          case REVISION_ADDED ->
              createAction("synchronize")
                  .put(
                      "before",
                      context.reviews().getRevision(review, event.getRevision() - 1).getHeadId())
                  .put("after", Reviews.getHeadId(review));
          case RENAMED -> createEdit(changes -> changes.putObject("title").put("from", detail));
          case DESCRIPTION_EDITED -> createEdit(_ -> {});
          case RETARGETED ->
              createEdit(changes -> {
                ObjectNode base = changes.putObject("base");
                base.putObject("ref").put("from", detail);
                base.putObject("sha")
                    .put(
                        "from",
                        context
                            .reviews()
                            .getRevision(review, event.getRevision())
                            .getTargetTipId());
              });
          case MARKED_DRAFT -> createAction("converted_to_draft");
          case MARKED_READY -> createAction("ready_for_review");
          case CLOSED, MERGED -> createAction("closed");
          case REOPENED -> createAction("reopened");
          case REVIEWER_ADDED -> createReviewerAction(context, "review_requested", detail);
          case REVIEWER_REMOVED -> createReviewerAction(context, "review_request_removed", detail);
          case LABEL_ADDED -> createAction("labeled").set("label", links.renderLabel(detail));
          case LABEL_REMOVED -> createAction("unlabeled").set("label", links.renderLabel(detail));
          case AUTO_MERGE_ENABLED -> createAction("auto_merge_enabled");
          case AUTO_MERGE_CANCELED -> createAction("auto_merge_disabled").put("reason", detail);
          case VOTE_DISMISSED, SOURCE_DELETED, RESCUED, UNRECOGNIZED -> null;
        };
    return Optional.ofNullable(payload);
  }

  private static WebhookEvent describeComment(RenderContext context, Comment comment)
      throws IOException {
    Review review = context.reviews().getReview(comment.getReviewNumber());
    String key = formatKey(comment.getId(), comment.getEdited());
    ObjectNode rendered = new CommentJson(context).renderComment(comment);
    if (comment.getKind() == Comment.Kind.SUMMARY) {
      // Webhooks spell the state in lowercase, unlike the REST API.
      rendered.put("state", rendered.path("state").asText().toLowerCase(Locale.ROOT));
      ObjectNode payload =
          createAction(comment.hasEdited() ? "edited" : "submitted").set("review", rendered);
      return new WebhookEvent(
          "pull_request_review",
          key,
          payload.<ObjectNode>set("pull_request", new PullJson(context).renderSummary(review)));
    }
    String changeAction = comment.getDeleted() ? "deleted" : "edited";
    ObjectNode payload =
        createAction(comment.hasEdited() ? changeAction : "created").set("comment", rendered);
    if (comment.getKind() == Comment.Kind.INLINE) {
      return new WebhookEvent(
          "pull_request_review_comment",
          key,
          payload.<ObjectNode>set("pull_request", new PullJson(context).renderSummary(review)));
    }
    ReviewActivity activity = context.reviews().getActivity(review.getNumber());
    return new WebhookEvent(
        "issue_comment",
        key,
        payload.<ObjectNode>set("issue", context.links().renderIssue(review, activity)));
  }

  private static WebhookEvent describeStatus(RenderContext context, CommitStatus status)
      throws IOException {
    ReviewLinks links = context.links();
    ObjectNode payload =
        StatusRoutes.renderStatus(links, status)
            .put("sha", status.getCommitId())
            .put("name", CatalogNames.formatFullName(links.project()));
    payload.putArray("branches");
    ObjectId commitId = ObjectId.fromString(status.getCommitId());
    // A status does not keep its commit from being pruned.
    if (context.snapshot().reader().has(commitId)) {
      try (RevWalk walk = new RevWalk(context.snapshot().reader())) {
        payload.set(
            "commit",
            new CommitJson(links.json(), links.project())
                .renderCommit(CommitInfo.from(walk.parseCommit(commitId))));
      }
    }
    return new WebhookEvent("status", formatKey(status.getId(), status.getCreated()), payload);
  }

  private static String formatKey(long id, WriteStamp stamp) {
    return "%d/%s/%d".formatted(id, stamp.getSite(), stamp.getLogicalTime());
  }

  private static ObjectNode createReviewerAction(
      RenderContext context, String action, String login) {
    return createAction(action)
        .set(
            "requested_reviewer",
            context.links().renderUser(context.services().users().requireUser(login)));
  }

  private static ObjectNode createEdit(Consumer<ObjectNode> describeChanges) {
    ObjectNode payload = createAction("edited");
    describeChanges.accept(payload.putObject("changes"));
    return payload;
  }

  private static ObjectNode createAction(String action) {
    return Json.object().put("action", action);
  }
}

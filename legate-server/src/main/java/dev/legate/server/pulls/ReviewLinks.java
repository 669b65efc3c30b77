package dev.legate.server.pulls;

import static com.google.common.base.Strings.emptyToNull;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.legate.core.proto.Label;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewActivity;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.Reviews;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.catalog.ProjectLabels;
import dev.legate.server.http.Json;
import dev.legate.server.repository.CommitJson;
import dev.legate.server.review.ReviewUsers;
import java.util.List;

/** The URLs of a project's reviews, and the JSON that needs no Git objects. */
public record ReviewLinks(GitHubJson json, Project project) {

  public static String formatTime(WriteStamp stamp) {
    return GitHubJson.formatTime(stamp.getTimeMillis());
  }

  String getApiUrl() {
    return json.getApiUrl(project);
  }

  String getPullUrl(int number) {
    return getApiUrl() + "/pulls/" + number;
  }

  String getIssueUrl(int number) {
    return getApiUrl() + "/issues/" + number;
  }

  String getHtmlUrl(int number) {
    return json.getHtmlUrl(project) + "/pull/" + number;
  }

  String getAssociation(ReviewUsers users, ReviewUser user) {
    return GitHubStates.getAssociation(users, project, user);
  }

  public ObjectNode renderUser(ReviewUser user) {
    return json.renderUser(user.getId(), user.getLogin());
  }

  ArrayNode renderUsers(List<ReviewUser> users) {
    return Json.array().addAll(Lists.transform(users, this::renderUser));
  }

  /** A review stores only the names of its labels, so the ID is derived from the name. */
  ObjectNode renderLabel(String name) {
    Label label = ProjectLabels.getLabel(project, name);
    long id = Integer.toUnsignedLong(Hashing.murmur3_32_fixed().hashString(name, UTF_8).asInt());
    return Json.object()
        .put("id", id)
        .put("node_id", GitHubJson.formatNodeId("Label", name))
        .put("url", getApiUrl() + "/labels/" + CommitJson.escapePath(name))
        .put("name", name)
        .put("color", label.getColor())
        .put("default", false)
        .put("description", Strings.emptyToNull(label.getDescription()))
        .putNull("archived_at")
        .putNull("archived_by");
  }

  ArrayNode renderLabels(Review review) {
    return Json.array().addAll(Lists.transform(review.getLabelsList(), this::renderLabel));
  }

  /** Renders the fields that GitHub's issues and pull requests have in common. */
  ObjectNode renderCommonFields(Review review, ReviewActivity activity) {
    int number = review.getNumber();
    ObjectNode object =
        Json.object()
            .put("id", review.getId())
            .put("node_id", GitHubJson.formatReviewNodeId(project, number))
            .put("number", number)
            .put("html_url", getHtmlUrl(number))
            .put("comments_url", getIssueUrl(number) + "/comments")
            .put("state", Reviews.isOpen(review) ? "open" : "closed")
            .put("draft", review.getDraft())
            .put("locked", false)
            .put("title", review.getTitle())
            .put("body", emptyToNull(review.getDescription()))
            .put("comments", activity.getGeneralCommentCount())
            .put("created_at", formatTime(review.getCreated()))
            .put("updated_at", GitHubJson.formatTime(activity.getUpdatedAtMillis()))
            .put("closed_at", review.hasClosed() ? formatTime(review.getClosed()) : null)
            .putNull("assignee")
            .putNull("milestone");
    object.putArray("assignees");
    object.set("user", renderUser(review.getAuthor()));
    return object.set("labels", renderLabels(review));
  }

  ObjectNode renderIssue(Review review, ReviewActivity activity) {
    String url = getIssueUrl(review.getNumber());
    return renderCommonFields(review, activity)
        .put("url", url)
        .put("repository_url", getApiUrl())
        .put("events_url", url + "/events")
        .put("labels_url", url + "/labels{/name}")
        .set("pull_request", renderPullReference(review));
  }

  ObjectNode renderPullReference(Review review) {
    String url = getPullUrl(review.getNumber());
    return Json.object()
        .put("url", url)
        .put("html_url", getHtmlUrl(review.getNumber()))
        .put("diff_url", url + "/diff")
        .put("patch_url", url + "/patch")
        .put(
            "merged_at",
            review.getState() == Review.State.MERGED ? formatTime(review.getClosed()) : null);
  }
}

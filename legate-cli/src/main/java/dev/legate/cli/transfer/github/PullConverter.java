package dev.legate.cli.transfer.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.legate.server.transfer.SourceReview;
import dev.legate.server.transfer.SourceReview.Comment;
import dev.legate.server.transfer.SourceReview.Event;
import dev.legate.server.transfer.SourceReview.Inline;
import dev.legate.server.transfer.SourceReview.Revision;
import dev.legate.server.transfer.SourceReview.State;
import dev.legate.server.transfer.SourceReview.User;
import dev.legate.server.transfer.SourceReview.Vote;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts one pull request to a {@link SourceReview}. GitHub keeps no list of a pull request's
 * heads, so the revisions are those that a review, a comment or a force push names, and the last.
 */
final class PullConverter {
  private final JsonNode pull;
  private final List<JsonNode> generalComments;
  private final List<JsonNode> reviews;
  private final List<JsonNode> inlineComments;
  private final List<JsonNode> events;
  private final GitHubUsers users;
  private final List<Revision> revisions = new ArrayList<>();

  PullConverter(
      JsonNode pull,
      List<JsonNode> generalComments,
      List<JsonNode> reviews,
      List<JsonNode> inlineComments,
      List<JsonNode> events,
      GitHubUsers users) {
    // A pending review is a draft of the token's user.
    Predicate<JsonNode> isPending = review -> getText(review, "state").equals("PENDING");
    Set<String> pendingIds =
        reviews.stream()
            .filter(isPending)
            .map(review -> getText(review, "id"))
            .collect(Collectors.toSet());
    this.pull = pull;
    this.generalComments = generalComments;
    this.reviews = reviews.stream().filter(isPending.negate()).toList();
    this.inlineComments =
        inlineComments.stream()
            .filter(comment -> !pendingIds.contains(getText(comment, "pull_request_review_id")))
            .toList();
    this.events = events;
    this.users = users;
  }

  SourceReview convertPull(String version) {
    collectRevisions();
    State state =
        !getText(pull, "merged_at").isEmpty()
            ? State.MERGED
            : pull.required("state").asText().equals("open") ? State.OPEN : State.CLOSED;
    JsonNode head = pull.required("head");
    boolean fromFork = !getText(head, "repo").equals(getText(pull.required("base"), "repo"));
    return new SourceReview(
        pull.required("number").asInt(),
        version,
        getText(pull, "html_url"),
        state,
        pull.path("draft").asBoolean(),
        getText(pull, "title"),
        getText(pull, "body"),
        users.getUser(pull.path("user")),
        pull.requiredAt("/base/ref").asText(),
        head.required(fromFork && head.hasNonNull("label") ? "label" : "ref").asText(),
        fromFork,
        /* topic= */ "",
        /* changeId= */ "",
        getText(pull, "merge_commit_sha"),
        getTime(pull, "created_at"),
        getTime(pull, "updated_at"),
        pull.path("labels").findValuesAsText("name"),
        pull.path("requested_reviewers").valueStream().map(users::getUser).toList(),
        revisions,
        listEvents(state),
        Streams.concat(
                generalComments.stream().map(this::convertGeneralComment),
                reviews.stream().map(this::convertSummary),
                inlineComments.stream().map(this::convertInlineComment))
            .toList(),
        listVotes());
  }

  private void collectRevisions() {
    User author = users.getUser(pull.path("user"));
    String targetId = getText(pull.required("base"), "sha");
    List<Revision> mentions = new ArrayList<>();
    for (JsonNode event : events) {
      if (getText(event, "event").equals("head_ref_force_pushed")) {
        User pusher = users.getUser(event.path("actor"));
        mentions.add(
            new Revision(
                getText(event, "commit_id"), targetId, pusher, getTime(event, "created_at")));
      }
    }
    reviews.forEach(review ->
        mentions.add(
            new Revision(
                getText(review, "commit_id"), targetId, author, getTime(review, "submitted_at"))));
    inlineComments.forEach(comment ->
        mentions.add(
            new Revision(
                getText(comment, "original_commit_id"),
                targetId,
                author,
                getTime(comment, "created_at"))));
    mentions.sort(Comparator.comparing(Revision::createdAt));
    Set<String> commitIds = new HashSet<>(Set.of(""));
    mentions.stream().filter(mention -> commitIds.add(mention.commit())).forEach(revisions::add);
    String headId = pull.requiredAt("/head/sha").asText();
    if (revisions.isEmpty() || !revisions.getLast().commit().equals(headId)) {
      String timeField = getText(pull, "closed_at").isEmpty() ? "updated_at" : "closed_at";
      revisions.add(new Revision(headId, targetId, author, getTime(pull, timeField)));
    }
    revisions.set(
        0,
        new Revision(revisions.getFirst().commit(), targetId, author, getTime(pull, "created_at")));
  }

  private List<Event> listEvents(State state) {
    List<Event> converted = new ArrayList<>();
    for (JsonNode event : events) {
      State next =
          switch (getText(event, "event")) {
            case "closed" -> State.CLOSED;
            case "reopened" -> State.OPEN;
            case "merged" -> State.MERGED;
            default -> null;
          };
      // A merge has a "closed" event too.
      if (next != null
          && (next != State.CLOSED
              || state != State.MERGED
              || getTime(event, "created_at").isBefore(getTime(pull, "merged_at")))) {
        Instant time = getTime(event, "created_at");
        converted.add(
            new Event(next, users.getUser(event.path("actor")), time, findRevisionAt(time)));
      }
    }
    if (state != State.OPEN && converted.stream().noneMatch(event -> event.state() == state)) {
      Instant time = getTime(pull, state == State.MERGED ? "merged_at" : "closed_at");
      converted.add(new Event(state, new User("GitHub", "", ""), time, revisions.size()));
    }
    return converted;
  }

  private Comment convertGeneralComment(JsonNode comment) {
    int revision = findRevisionAt(getTime(comment, "created_at"));
    return convertComment("comment-", comment, revision, null);
  }

  private Comment convertSummary(JsonNode review) {
    return new Comment(
        "review-" + review.required("id").asText(),
        users.getUser(review.path("user")),
        getTime(review, "submitted_at"),
        null,
        getText(review, "body"),
        findRevision(getText(review, "commit_id")),
        getScore(review),
        null);
  }

  /** GitHub's REST API does not say whether a thread is resolved. */
  private Comment convertInlineComment(JsonNode comment) {
    int line = comment.path("original_line").asInt(comment.path("line").asInt());
    return convertComment(
        "inline-",
        comment,
        findRevision(getText(comment, "original_commit_id")),
        new Inline(
            getText(comment, comment.hasNonNull("in_reply_to_id") ? "in_reply_to_id" : "id"),
            "review-" + getText(comment, "pull_request_review_id"),
            comment.required("path").asText(),
            getText(comment, "side").equals("LEFT"),
            comment.path("original_start_line").asInt(line),
            getText(comment, "subject_type").equals("file") ? 0 : line,
            /* resolved= */ false));
  }

  private Comment convertComment(
      String keyPrefix, JsonNode comment, int revision, @Nullable Inline inline) {
    Instant createdAt = getTime(comment, "created_at");
    Instant updatedAt =
        comment.hasNonNull("updated_at") ? getTime(comment, "updated_at") : createdAt;
    return new Comment(
        keyPrefix + comment.required("id").asText(),
        users.getUser(comment.path("user")),
        createdAt,
        updatedAt.isAfter(createdAt) ? updatedAt : null,
        getText(comment, "body"),
        revision,
        null,
        inline);
  }

  /** A user's last review that is no mere comment counts, on whichever commit. */
  private List<Vote> listVotes() {
    Map<User, JsonNode> lastReviews = new LinkedHashMap<>();
    reviews.stream()
        .filter(review -> !getText(review, "state").equals("COMMENTED"))
        .sorted(Comparator.comparing(review -> getTime(review, "submitted_at")))
        .forEach(review -> lastReviews.put(users.getUser(review.path("user")), review));
    return lastReviews.values().stream()
        .filter(review -> getScore(review) != 0)
        .map(review -> {
          Comment summary = convertSummary(review);
          boolean approves = getScore(review) > 0;
          return new Vote(
              summary.author(),
              summary.revision(),
              approves ? "approved" : "requested changes",
              getScore(review),
              approves ? "" : summary.key());
        })
        .toList();
  }

  private static int getScore(JsonNode review) {
    return switch (getText(review, "state")) {
      case "APPROVED" -> 1;
      case "CHANGES_REQUESTED" -> -1;
      default -> 0;
    };
  }

  /** A review of a commit that GitHub has dropped names none, and gets the first revision. */
  private int findRevision(String commitId) {
    return Math.max(0, Lists.transform(revisions, Revision::commit).indexOf(commitId)) + 1;
  }

  private int findRevisionAt(Instant time) {
    return Math.max(
        1,
        (int) revisions.stream().filter(revision -> !revision.createdAt().isAfter(time)).count());
  }

  /** Returns the empty string for an absent or null field. */
  private static String getText(JsonNode object, String field) {
    return object.path(field).asText("");
  }

  private static Instant getTime(JsonNode object, String field) {
    return Instant.parse(object.required(field).asText());
  }
}

package dev.legate.server.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A review of any other host, as an import sends it. An omitted text or list is empty.
 *
 * @param version changes whenever the review does; empty if the next import must send it again
 * @param source the source branch, or empty
 * @param fromFork whether {@code source} is a branch of another repository
 * @param changeId present if the review covers exactly one commit
 * @param revisions numbered from 1 by their order, with the current one last
 */
public record SourceReview(
    int number,
    String version,
    String url,
    State state,
    boolean draft,
    String title,
    String description,
    User author,
    String target,
    String source,
    boolean fromFork,
    String topic,
    String changeId,
    String mergeCommit,
    Instant createdAt,
    Instant updatedAt,
    List<String> labels,
    List<User> reviewers,
    List<Revision> revisions,
    List<Event> events,
    List<Comment> comments,
    List<Vote> votes) {
  /** The stored version of a review whose content was removed because it is private. */
  public static final String WITHHELD_VERSION = "withheld";

  public SourceReview {
    requireNonNull(state, "state is required");
    requireNonNull(author, "author is required");
    requireNonNull(target, "target is required");
    requireNonNull(createdAt, "created_at is required");
    updatedAt = requireNonNullElse(updatedAt, createdAt);
    version = requireNonNullElse(version, "");
    url = requireNonNullElse(url, "");
    title = requireNonNullElse(title, "");
    description = requireNonNullElse(description, "");
    source = requireNonNullElse(source, "");
    topic = requireNonNullElse(topic, "");
    changeId = requireNonNullElse(changeId, "");
    mergeCommit = requireNonNullElse(mergeCommit, "");
    labels = copyList(labels);
    reviewers = copyList(reviewers);
    revisions = copyList(revisions);
    events = copyList(events);
    comments = copyList(comments);
    votes = copyList(votes);
  }

  /** The state of a review, or the one that an event leads to. */
  public enum State {
    @JsonProperty("open")
    OPEN,
    @JsonProperty("closed")
    CLOSED,
    @JsonProperty("merged")
    MERGED
  }

  /** The account {@code login}, or else the one with {@code email}, or else the plain name. */
  public record User(String name, String email, String login) {
    public User {
      name = requireNonNullElse(name, "");
      email = requireNonNullElse(email, "");
      login = requireNonNullElse(login, "");
    }
  }

  /**
   * One version of a review's commits.
   *
   * @param commit empty if even its ID is unknown
   * @param targetCommit a tip of the target that lacked the change, for a review of a branch
   */
  public record Revision(String commit, String targetCommit, User uploader, Instant createdAt) {
    public Revision {
      requireNonNull(uploader, "uploader is required");
      requireNonNull(createdAt, "created_at is required");
      commit = requireNonNullElse(commit, "");
      targetCommit = requireNonNullElse(targetCommit, "");
    }
  }

  /** A change of the review's state. */
  public record Event(State state, User actor, Instant createdAt, int revision) {
    public Event {
      requireNonNull(state, "state is required");
      requireNonNull(actor, "actor is required");
      requireNonNull(createdAt, "created_at is required");
    }
  }

  /**
   * A general comment, or with {@code score} the summary of a batch, or an inline comment.
   *
   * @param key identifies the comment within its review, in every import
   * @param score positive approves, and negative requests changes
   */
  public record Comment(
      String key,
      User author,
      Instant createdAt,
      @Nullable Instant editedAt,
      String body,
      int revision,
      @Nullable Integer score,
      @Nullable Inline inline) {
    public Comment {
      requireNonNull(key, "key is required");
      requireNonNull(author, "author is required");
      requireNonNull(createdAt, "created_at is required");
      body = requireNonNullElse(body, "");
    }
  }

  /**
   * The position of an inline comment. The first comment of a thread anchors it, and the last one
   * says whether it is resolved.
   *
   * @param thread any text that the comments of one thread share
   * @param summary the key of the batch's summary, or empty
   * @param line 0 for the whole file
   */
  public record Inline(
      String thread,
      String summary,
      String path,
      boolean oldSide,
      int startLine,
      int line,
      boolean resolved) {
    public Inline {
      requireNonNull(thread, "thread is required");
      requireNonNull(path, "path is required");
      summary = requireNonNullElse(summary, "");
    }
  }

  /**
   * A user's last vote on a revision. Only a veto counts in Legate.
   *
   * @param text such as "Code-Review+2"
   * @param vetoSummary if the vote still blocks the merge, the key of its comment; else empty
   */
  public record Vote(User user, int revision, String text, int score, String vetoSummary) {
    public Vote {
      requireNonNull(user, "user is required");
      requireNonNull(text, "text is required");
      vetoSummary = requireNonNullElse(vetoSummary, "");
    }
  }

  private static <T> List<T> copyList(@Nullable List<T> list) {
    return list == null ? List.of() : List.copyOf(list);
  }
}

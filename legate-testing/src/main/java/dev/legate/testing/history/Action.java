package dev.legate.testing.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** A request and, if it was acknowledged, its response. Otherwise the response fields are empty. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
sealed interface Action {
  /** A push, which is atomic if it has several {@code changes}. */
  record Push(List<RefChange> changes, boolean discardsCommits) implements Action {}

  /** A second copy of the request with which Git pushed {@code change}. */
  record CopyPush(RefChange change) implements Action {}

  /** A plain push by {@code login} that creates {@code ref}, which may become provisional. */
  record CreateBranch(String ref, String login, String commitId) implements Action {}

  /** A push of {@code newId} to the branch that a {@link CreateBranch} of {@code oldId} made. */
  record UpdateOwnBranch(String ref, String oldId, String newId) implements Action {}

  /**
   * A read of {@code ref} by the user and at the site of a {@link CreateBranch} of {@code firstId}.
   */
  record ReadOwnBranch(String ref, String firstId, String id) implements Action {}

  record ReadRef(String ref, String id) implements Action {}

  /** A read of a ref's updates, of which the first {@code finalCount} were reported as final. */
  record ReadRefHistory(String ref, List<RefChange> changes, int finalCount) implements Action {}

  /** A fetch of a commit that the site had advertised; {@code defect} is empty if it is whole. */
  record Fetch(String ref, String id, String defect) implements Action {}

  /** A push that opens a review with a unique {@code title}. */
  record OpenReview(String title, int number) implements Action {}

  /** A push of {@code commitId} as the second revision of a review, often during its merge. */
  record PushRevision(int number, String commitId, boolean toSourceBranch) implements Action {}

  /** A second upload of the commit that opened a review, after a push of another revision. */
  record RepeatUpload(int number) implements Action {}

  /** The required status of a review's head, reported at the site that owns the review. */
  record ReportStatus(int number, boolean successful) implements Action {}

  /** A read of or a search for a review, whose {@code title} is empty if it was not found. */
  record ReadReview(int number, String title, boolean merged) implements Action {}

  /** A comment or a vote with a unique {@code body}. Repeats share an idempotency key. */
  record Comment(int number, String body, long id) implements Action {}

  /** An approval or a request for changes, with a unique {@code body}. */
  record Vote(int number, String body, boolean veto) implements Action {}

  /** A read of the comments and votes of a review. */
  record ReadComments(int number, List<String> bodies) implements Action {}

  /**
   * A merge of a review into the protected branch. Repeats share an idempotency key. A web form
   * reports no {@code commitId}.
   */
  record Merge(int number, String commitId) implements Action {}

  /** A request to merge when ready, or its cancellation. Repeats share an idempotency key. */
  record SetAutoMerge(int number, boolean enabled) implements Action {}

  /**
   * A grant, recall or pin of {@code scope}. {@code previousSite} is its owner if no other client
   * uses the scope, and otherwise empty.
   */
  record MoveLease(String scope, String previousSite, String site) implements Action {}

  /** The creation or the deletion of the only protection rule that covers {@code scope}. */
  record SetProtection(String scope, boolean enabled) implements Action {}

  /** The creation of the operation's project. Repeats share an idempotency key. */
  record CreateProject(long id) implements Action {}

  /** The purge of a commit that no ref reaches. Only a run with short retention sends it. */
  record PurgeObject(String id) implements Action {}

  record CreateToken() implements Action {}

  /** The deletion of an access token, which must then be invalid at every node. */
  record RevokeToken(String token) implements Action {}

  record DeleteProject() implements Action {}

  /** The creation of {@code ref}, just before or after the deletion of its project. */
  record PushAroundDeletion(String ref) implements Action {}
}

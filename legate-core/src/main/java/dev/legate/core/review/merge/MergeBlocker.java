package dev.legate.core.review.merge;

/** One reason why a review cannot merge now. {@code message} is shown to users. */
public record MergeBlocker(Kind kind, String message) {
  /** The rule that the review does not meet. */
  public enum Kind {
    NOT_OPEN,
    DRAFT,
    TARGET_MISSING,
    /** A branch has changed in a way that the current revision does not reflect. */
    STALE,
    DEPENDENCY,
    /** Merging the reviews below this one, and then this one, would stop partway. */
    STACK,
    CHANGES_REQUESTED,
    APPROVALS,
    CODE_OWNERS,
    STATUS,
    /** The target has changes that the head lacks. */
    BEHIND,
    THREADS,
    /** The review has yet to pass the merge queue of its target. */
    QUEUE,
    /** A ruleset refuses the merge of the user who asks, with every method and message. */
    RULESET,
    CONFLICT,
    SITE_DISCONNECTED
  }
}

package dev.legate.core.review;

import dev.legate.core.kv.Table;
import dev.legate.core.proto.Attention;
import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.LatestVote;
import dev.legate.core.proto.MergeQueueEntry;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewActivity;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.ThreadResolution;
import dev.legate.core.proto.ThreadSummary;
import dev.legate.core.review.comment.LegacyDrafts;
import dev.legate.core.review.vote.LegacyVotes;

/** The stored form of reviews. Each comment names the parts of the key. */
public final class ReviewTables {
  /** (number). */
  public static final Table<Review> REVIEWS = Table.ofMessages(0x20, Review.parser());

  /** (number, revision). */
  public static final Table<Revision> REVISIONS = Table.ofMessages(0x21, Revision.parser());

  /** (number, logical time, site, index within the record). */
  static final Table<ReviewEvent> EVENTS = Table.ofMessages(0x22, ReviewEvent.parser());

  /** (number, comment ID). A row is a header; one that format 3 wrote still has its body. */
  public static final Table<Comment> COMMENTS = Table.ofMessages(0x23, Comment.parser());

  /** (number, comment ID). Kept apart, so that the cost of a list does not depend on the bodies. */
  static final Table<String> COMMENT_BODIES = Table.ofStrings(0x2f);

  /**
   * (number, author ID, draft key); the value is the ID of the comment. See {@link LegacyDrafts}.
   */
  public static final Table<Long> PUBLISHED_DRAFTS = Table.ofLongs(0x2e);

  /** (number, user ID). See {@link LegacyVotes}. */
  public static final Table<LatestVote> LATEST_VOTES = Table.ofMessages(0x32, LatestVote.parser());

  /**
   * The rows of {@link #LATEST_VOTES} that have a queued vote. Each read of a review lists them.
   */
  public static final Table<LatestVote> QUEUED_VOTES = Table.ofMessages(0x33, LatestVote.parser());

  /** (number, thread ID). */
  public static final Table<ThreadSummary> THREADS = Table.ofMessages(0x2b, ThreadSummary.parser());

  /** (number, thread ID). */
  public static final Table<ThreadResolution> RESOLUTIONS =
      Table.ofMessages(0x24, ThreadResolution.parser());

  /** (number, user ID). */
  static final Table<Attention> ATTENTION = Table.ofMessages(0x25, Attention.parser());

  /** (number). */
  static final Table<ReviewActivity> ACTIVITY = Table.ofMessages(0x26, ReviewActivity.parser());

  /** (commit ID, logical time, site). */
  public static final Table<CommitStatus> STATUSES = Table.ofMessages(0x27, CommitStatus.parser());

  /** (check run ID); the value is the run's latest status. */
  static final Table<CommitStatus> CHECK_RUNS = Table.ofMessages(0x38, CommitStatus.parser());

  /** (number, site). */
  static final Table<AutoMerge> AUTO_MERGES = Table.ofMessages(0x28, AutoMerge.parser());

  /** (number). */
  public static final Table<MergeQueueEntry> QUEUE_ENTRIES =
      Table.ofMessages(0x36, MergeQueueEntry.parser());

  /** A key of {@link ReviewIndex}; the value is a review number. */
  static final Table<Long> INDEX = Table.ofLongs(0x29);

  /** (label); the value is the label. Holds every label that a review ever had. */
  static final Table<String> LABELS = Table.ofStrings(0x2a);

  /**
   * Site-local: (number) of each review for which this site has an active auto-merge or a queue
   * entry.
   */
  static final Table<Long> LOCAL_AUTO_MERGES = Table.ofLongs(0xa0);

  /** Shard-wide: (project ID) of each project with a row in {@link #LOCAL_AUTO_MERGES}. */
  static final Table<Long> AUTO_MERGE_PROJECTS = Table.ofLongs(0xa1);

  private ReviewTables() {}
}

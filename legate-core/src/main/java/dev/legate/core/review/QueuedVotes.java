package dev.legate.core.review;

import dev.legate.core.ProjectView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.LatestVote;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.proto.WriteStamp;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Votes that a site accepted while it could not reach the review's owner. Such a vote needs no
 * lease: it counts at every site that has its record, unless its user has a later vote.
 */
public final class QueuedVotes {
  /** The logical time of a vote that format 4 queued, which precedes every known time. */
  public static final long UNKNOWN_TIME = 1;

  /** A dismissal has the time of the vote that it ends. */
  private static final Comparator<LatestVote> ORDER =
      Comparator.comparingLong(LatestVote::getLogicalTime)
          .thenComparing(latest -> !latest.hasQueued())
          .thenComparingLong(latest -> latest.getQueued().getSummaryId());

  private QueuedVotes() {}

  /** Identifies the votes that the version of the review does not cover. */
  public static List<Long> listSummaryIds(ProjectView project, int number) {
    return project.tables().list(ReviewTables.QUEUED_VOTES, Key.of(number)).stream()
        .map(latest -> latest.getQueued().getSummaryId())
        .toList();
  }

  /** Returns the user's latest vote, or the default instance. */
  public static LatestVote getLatest(Tables tables, int number, long userId) {
    return tables
        .find(ReviewTables.LATEST_VOTES, Key.of(number).add(userId))
        .orElse(LatestVote.getDefaultInstance());
  }

  /** Returns {@code stored} with its queued votes. A merged review keeps the votes of its merge. */
  static Review addVotes(Tables tables, Review stored) {
    Review review = stored;
    if (stored.getState() != Review.State.MERGED) {
      for (LatestVote latest : tables.list(ReviewTables.QUEUED_VOTES, Key.of(stored.getNumber()))) {
        Optional<Vote> vote = Reviews.findVote(review, latest.getUserId());
        if (vote.isEmpty()
            ? !mayPrecedeDismissedVeto(tables, stored, latest)
            : replacesVote(tables, stored.getNumber(), latest, vote.get())) {
          Review.Builder voted = review.toBuilder();
          Reviews.putVote(voted, latest.getQueued());
          review = voted.build();
        }
      }
    }
    return review;
  }

  static void applyLatest(MutableTables tables, int number, LatestVote latest) {
    if (ORDER.compare(latest, getLatest(tables, number, latest.getUserId())) > 0) {
      Key key = Key.of(number).add(latest.getUserId());
      tables.put(ReviewTables.LATEST_VOTES, key, latest);
      tables.putOrDelete(ReviewTables.QUEUED_VOTES, key, latest, latest.hasQueued());
    }
  }

  static WriteStamp getSummaryStamp(Tables tables, int number, Vote vote) {
    return tables
        .find(ReviewTables.COMMENTS, Key.of(number).add(vote.getSummaryId()))
        .orElse(Comment.getDefaultInstance())
        .getCreated();
  }

  /** A veto that format 4 cast and dismissed has left only its summary. */
  private static boolean mayPrecedeDismissedVeto(Tables tables, Review stored, LatestVote latest) {
    AtomicBoolean found = new AtomicBoolean();
    if (latest.getLogicalTime() < stored.getUpdated().getLogicalTime()
        && latest.getQueued().getVerdict() == Verdict.APPROVE) {
      tables.scan(
          ReviewTables.COMMENTS,
          Key.of(stored.getNumber()),
          ScanOrder.ASCENDING,
          comment -> {
            found.set(
                comment.getVerdict() == Verdict.REQUEST_CHANGES
                    && comment.getAuthor().getId() == latest.getUserId()
                    && comment.getCreated().getLogicalTime() > latest.getLogicalTime());
            return !found.get();
          });
    }
    return found.get();
  }

  private static boolean replacesVote(Tables tables, int number, LatestVote latest, Vote stored) {
    if (stored.getSummaryId() == latest.getQueued().getSummaryId()) {
      return false;
    }
    if (latest.getLogicalTime() == UNKNOWN_TIME) {
      return stored.getVerdict() != Verdict.REQUEST_CHANGES;
    }
    // A later vote that is ordered would have removed `latest` from the queued votes.
    return stored.getOrdered()
        || latest.getLogicalTime() > getSummaryStamp(tables, number, stored).getLogicalTime();
  }
}

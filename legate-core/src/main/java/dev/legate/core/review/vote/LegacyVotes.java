package dev.legate.core.review.vote;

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
import dev.legate.core.review.ReviewTables;
import dev.legate.core.review.Reviews;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Reads the votes of formats 3 to 5, and applies the records of those formats. A vote was either
 * part of the owner's version of the review, or queued: written without the lease and ordered by
 * logical time. {@link Votes} treats the result as one more value of the user's register.
 */
public final class LegacyVotes {
  /** The logical time of a vote that format 4 queued, which precedes every known time. */
  static final long UNKNOWN_TIME = 1;

  /** A dismissal has the time of the vote that it ends. */
  private static final Comparator<LatestVote> ORDER =
      Comparator.comparingLong(LatestVote::getLogicalTime)
          .thenComparing(latest -> !latest.hasQueued())
          .thenComparingLong(latest -> latest.getQueued().getSummaryId());

  private LegacyVotes() {}

  /** Returns the summaries of the user's stored and queued votes, whether or not they count. */
  static List<Long> listSummaryIds(Tables tables, int number, long userId) {
    return Stream.concat(
            tables
                .find(ReviewTables.REVIEWS, Key.of(number))
                .flatMap(stored -> Reviews.findVote(stored, userId))
                .filter(LegacyVotes::isLegacy)
                .stream(),
            tables.find(ReviewTables.QUEUED_VOTES, Key.of(number).add(userId)).stream()
                .map(LatestVote::getQueued))
        .map(Vote::getSummaryId)
        .toList();
  }

  /** Returns {@code stored} with only the legacy votes that count, without {@code replacedIds}. */
  static Review selectVotes(Tables tables, Review stored, Set<Long> replacedIds) {
    List<LatestVote> queued = tables.list(ReviewTables.QUEUED_VOTES, Key.of(stored.getNumber()));
    if (queued.isEmpty() && stored.getVotesCount() == 0) {
      return stored;
    }
    Review.Builder review = stored.toBuilder().clearVotes();
    stored.getVotesList().stream()
        .filter(vote -> isLegacy(vote) && !replacedIds.contains(vote.getSummaryId()))
        .forEach(review::addVotes);
    for (LatestVote latest : queued) {
      Optional<Vote> vote = Reviews.findVote(review, latest.getUserId());
      if (!replacedIds.contains(latest.getQueued().getSummaryId())
          && (vote.isEmpty()
              ? !mayPrecedeDismissedVeto(tables, stored, latest)
              : replacesVote(tables, stored.getNumber(), latest, vote.get()))) {
        vote.ifPresent(replaced -> review.removeVotes(review.getVotesList().indexOf(replaced)));
        review.addVotes(latest.getQueued());
        if (!review.getReviewersList().contains(latest.getQueued().getUser())) {
          review.addReviewers(latest.getQueued().getUser());
        }
      }
    }
    return review.build();
  }

  private static boolean isLegacy(Vote vote) {
    return !vote.hasRevisionCreated();
  }

  public static void applyLatest(MutableTables tables, int number, LatestVote latest) {
    Key key = Key.of(number).add(latest.getUserId());
    LatestVote previous =
        tables.find(ReviewTables.LATEST_VOTES, key).orElse(LatestVote.getDefaultInstance());
    if (ORDER.compare(latest, previous) > 0) {
      tables.put(ReviewTables.LATEST_VOTES, key, latest);
      tables.putOrDelete(ReviewTables.QUEUED_VOTES, key, latest, latest.hasQueued());
    }
  }

  public static WriteStamp getSummaryStamp(Tables tables, int number, Vote vote) {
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

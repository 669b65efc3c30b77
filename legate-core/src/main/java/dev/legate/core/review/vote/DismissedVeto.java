package dev.legate.core.review.vote;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.RegisterValue;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Vote;
import java.util.List;
import java.util.stream.Stream;

/**
 * A request for changes that its user has not replaced, with its dismissals. Whether those were
 * authorized depends on the catalog, so the server decides that.
 */
public record DismissedVeto(Vote veto, List<RegisterValue> dismissals) {
  /** A merged review has none, because it keeps the votes of its merge. */
  public static List<DismissedVeto> listAll(ProjectView project, Review review) {
    if (review.getState() == Review.State.MERGED) {
      return List.of();
    }
    List<RegisterValue> values = RegisterRows.listValues(project.tables(), review.getNumber());
    return Votes.listDismissedVetoes(values).stream()
        .map(veto -> new DismissedVeto(veto, Votes.listDismissals(values, veto.getSummaryId())))
        .filter(DismissedVeto::isRevocable)
        .toList();
  }

  /** Format 6 did not store who dismissed a vote, and always counted the dismissal. */
  private boolean isRevocable() {
    return dismissals.stream().allMatch(value -> value.getDismissal().getAdministratorId() != 0);
  }

  /** Identifies the votes that a tally reads, which the version of the review does not cover. */
  public static List<Long> listTalliedVoteIds(ProjectView project, Review review) {
    return Stream.concat(
            review.getVotesList().stream(),
            listAll(project, review).stream().map(DismissedVeto::veto))
        .map(Vote::getSummaryId)
        .toList();
  }
}

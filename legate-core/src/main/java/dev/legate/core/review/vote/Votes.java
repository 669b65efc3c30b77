package dev.legate.core.review.vote;

import dev.legate.core.proto.RegisterValue;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides which value of each voter's register counts. */
final class Votes {
  private Votes() {}

  /**
   * Returns at most one vote of each user. Of concurrent votes a veto wins. Its dismissal does not
   * make a concurrent approval count, because the user may have cast the veto later.
   */
  static List<Vote> selectCounted(List<Vote> legacyVotes, List<RegisterValue> values) {
    Set<Long> dismissedIds = listDismissedIds(values);
    Map<List<?>, List<Vote>> votesByUser =
        Stream.concat(legacyVotes.stream(), streamVotes(values))
            .collect(
                Collectors.groupingBy(
                    Votes::identifyVoter, LinkedHashMap::new, Collectors.toList()));
    List<Vote> counted = new ArrayList<>();
    for (List<Vote> concurrent : votesByUser.values()) {
      boolean hasVeto = concurrent.stream().anyMatch(Votes::isVeto);
      // An owner's next version keeps only the counted vote, so a legacy veto must win its ties.
      concurrent.stream()
          .filter(vote -> isVeto(vote) == hasVeto && !dismissedIds.contains(vote.getSummaryId()))
          .reduce((first, next) ->
              (hasVeto && !first.hasRevisionCreated()) || first.getRevision() > next.getRevision()
                  ? first
                  : next)
          .ifPresent(counted::add);
    }
    return counted;
  }

  /** The users of an old host who have no account all have the ID 0, and can have equal names. */
  private static List<?> identifyVoter(Vote vote) {
    long userId = vote.getUser().getId();
    return List.of(userId, userId == 0 ? vote.getSummaryId() : 0L);
  }

  /** Returns whether the user of {@code vote} has a concurrent vote with another verdict. */
  static boolean isContested(List<RegisterValue> values, Vote vote) {
    return streamVotes(values)
        .anyMatch(other ->
            other.getUser().getId() == vote.getUser().getId()
                && other.getVerdict() != vote.getVerdict());
  }

  /** Returns whether {@code summaryId} names a vote that is neither replaced nor dismissed. */
  static boolean isLive(Review review, List<RegisterValue> values, long summaryId) {
    return !listDismissedIds(values).contains(summaryId)
        && Stream.concat(review.getVotesList().stream(), streamVotes(values))
            .anyMatch(vote -> vote.getSummaryId() == summaryId);
  }

  /** Returns the vetoes that are dismissed but not replaced. */
  static List<Vote> listDismissedVetoes(List<RegisterValue> values) {
    Set<Long> dismissedIds = listDismissedIds(values);
    Set<Long> replacedIds = listReplacedLegacyIds(values);
    return Stream.concat(
            streamVotes(values), values.stream().map(value -> value.getDismissal().getLegacyVeto()))
        .filter(vote ->
            isVeto(vote)
                && dismissedIds.contains(vote.getSummaryId())
                && !replacedIds.contains(vote.getSummaryId()))
        .distinct()
        .toList();
  }

  static List<RegisterValue> listDismissals(List<RegisterValue> values, long summaryId) {
    return values.stream()
        .filter(value -> value.getDismissal().getSummaryId() == summaryId)
        .toList();
  }

  static Set<Long> listReplacedLegacyIds(List<RegisterValue> values) {
    return values.stream()
        .flatMap(value -> value.getReplacedLegacyIdsList().stream())
        .collect(Collectors.toSet());
  }

  /** Returns 0 for the value of a label or a reviewer. */
  static long getVoterId(RegisterValue value) {
    return value.hasVote() ? value.getVote().getUser().getId() : value.getDismissal().getVoterId();
  }

  private static Set<Long> listDismissedIds(List<RegisterValue> values) {
    return values.stream()
        .filter(RegisterValue::hasDismissal)
        .map(value -> value.getDismissal().getSummaryId())
        .collect(Collectors.toSet());
  }

  private static Stream<Vote> streamVotes(List<RegisterValue> values) {
    return values.stream().filter(RegisterValue::hasVote).map(RegisterValue::getVote);
  }

  static boolean isVeto(Vote vote) {
    return vote.getVerdict() == Verdict.REQUEST_CHANGES;
  }
}

package dev.legate.server.gerrit;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Verdict;
import dev.legate.core.review.ReviewView;
import dev.legate.server.gerrit.proto.ReviewPatchSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Maps Gerrit's labels: Code-Review to votes, and every other label to a commit status. */
final class Labels {
  static final String CODE_REVIEW = "Code-Review";
  static final String VERIFIED = "Verified";

  private static final int MAX_VALUE = 2;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9-]{1,100}");

  /** The description of a status starts with its reporter's own vote. */
  private static final Pattern DESCRIPTION = Pattern.compile("Voted ([+-]?\\d)\\b.*");

  private Labels() {}

  static void addVote(ReviewPatchSet.Builder request, String label, int value) {
    if (!isLabelName(label) || value < -MAX_VALUE || value > MAX_VALUE) {
      throw new RefusedException(
          Code.INVALID,
          "%s=%d is invalid: a label has letters, digits and dashes, and a value from -2 to +2"
              .formatted(label, value));
    }
    if (label.equalsIgnoreCase(CODE_REVIEW)) {
      request.setCodeReview(value);
    } else {
      request.putStatusLabels(label.equalsIgnoreCase(VERIFIED) ? VERIFIED : label, value);
    }
  }

  static boolean isLabelName(String context) {
    return NAME.matcher(context).matches();
  }

  static Verdict toVerdict(int codeReview) {
    return switch (codeReview) {
      case MAX_VALUE -> Verdict.APPROVE;
      case -MAX_VALUE -> Verdict.REQUEST_CHANGES;
      default -> Verdict.NO_VERDICT;
    };
  }

  static int toValue(Verdict verdict) {
    return verdict == Verdict.APPROVE ? MAX_VALUE : -MAX_VALUE;
  }

  static int toValue(CommitStatus status) {
    Matcher vote = DESCRIPTION.matcher(status.getDescription());
    if (vote.matches()) {
      return Integer.parseInt(vote.group(1));
    }
    return switch (status.getState()) {
      case SUCCESS -> 1;
      case FAILURE, ERROR -> -1;
      case PENDING, UNRECOGNIZED -> 0;
    };
  }

  static String formatValue(int value) {
    return (value > 0 ? "+" : "") + value;
  }

  /** Returns the last status of each account in each context that can be a label. */
  static Collection<CommitStatus> listVotes(ReviewView reviews, String commitId) {
    Map<List<?>, CommitStatus> votes = new LinkedHashMap<>();
    reviews.listStatuses(commitId).stream()
        .filter(status -> isLabelName(status.getContext()))
        .sorted(Comparator.comparingLong(status -> status.getCreated().getLogicalTime()))
        .forEach(
            status -> votes.put(List.of(status.getContext(), status.getCreator().getId()), status));
    return votes.values();
  }

  /**
   * Only the last status of a context counts, whereas in Gerrit any account's negative vote blocks.
   * So the status fails while another account's does.
   */
  static CommitStatus createStatus(
      ReviewView reviews, String commitId, String label, int value, long userId) {
    Optional<String> blocker =
        listVotes(reviews, commitId).stream()
            .filter(other -> other.getContext().equals(label) && toValue(other) < 0)
            .filter(other -> other.getCreator().getId() != userId)
            .map(other -> other.getCreator().getLogin())
            .findFirst();
    CommitStatus.State ownState =
        value == 0 ? CommitStatus.State.PENDING : CommitStatus.State.SUCCESS;
    return CommitStatus.newBuilder()
        .setCommitId(commitId)
        .setContext(label)
        .setState(value < 0 || blocker.isPresent() ? CommitStatus.State.FAILURE : ownState)
        .setDescription(
            "Voted "
                + formatValue(value)
                + blocker
                    .map(login -> "; the negative vote of %s stands".formatted(login))
                    .orElse(""))
        .build();
  }
}

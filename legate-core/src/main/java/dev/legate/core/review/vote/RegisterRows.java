package dev.legate.core.review.vote;

import com.google.common.collect.Iterables;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.LabelState;
import dev.legate.core.proto.RegisterValue;
import dev.legate.core.proto.RegisterValues;
import dev.legate.core.proto.RegisterWrite;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.ReviewerState;
import dev.legate.core.proto.ReviewerState.State;
import dev.legate.core.proto.Vote;
import dev.legate.core.review.StampOrder;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The multi-value registers of a review: one for each voter, label and reviewer.
 *
 * <p>Any site writes them. A write names the values that its site had, and replaces only those, so
 * concurrent values all stay until a later write has seen them. A site applies a record after those
 * that it read from, so every site reaches the same values without comparing clocks.
 */
public final class RegisterRows {
  /** (number). */
  private static final Table<RegisterValues> ROWS = Table.ofMessages(0x72, RegisterValues.parser());

  private RegisterRows() {}

  public static List<RegisterValue> listValues(Tables tables, int number) {
    return tables.find(ROWS, Key.of(number)).map(RegisterValues::getValuesList).orElse(List.of());
  }

  /** Returns {@code stored} with the votes, labels and reviewers that its registers hold. */
  public static Review resolveReview(Tables tables, Review stored) {
    List<RegisterValue> values = listValues(tables, stored.getNumber());
    // A merged review keeps the votes of its merge.
    Review review =
        stored.getState() == Review.State.MERGED
            ? stored
            : LegacyVotes.selectVotes(tables, stored, Votes.listReplacedLegacyIds(values));
    if (values.isEmpty()) {
      return review;
    }
    Review.Builder resolved = review.toBuilder();
    if (stored.getState() != Review.State.MERGED) {
      resolved.clearVotes().addAllVotes(Votes.selectCounted(review.getVotesList(), values));
    }
    resolveLabels(resolved, values);
    resolveReviewers(resolved, values);
    return resolved.build();
  }

  public static void applyWrite(MutableTables tables, int number, RegisterWrite write) {
    List<RegisterValue> values = addWrite(listValues(tables, number), write);
    tables.put(ROWS, Key.of(number), RegisterValues.newBuilder().addAllValues(values).build());
  }

  /** Values with equal stamps come from one record, so the stable sort orders them alike. */
  static List<RegisterValue> addWrite(List<RegisterValue> values, RegisterWrite write) {
    return Stream.concat(
            values.stream()
                .filter(value ->
                    !isSameRegister(value, write.getValue())
                        || !write.getReplacedList().contains(value.getStamp())),
            Stream.of(write.getValue()))
        .sorted(Comparator.comparing(RegisterValue::getStamp, StampOrder.ASCENDING))
        .toList();
  }

  public static boolean isSameRegister(RegisterValue first, RegisterValue second) {
    return switch (first.getKindCase()) {
      case VOTE, DISMISSAL ->
          (second.hasVote() || second.hasDismissal())
              && Votes.getVoterId(first) == Votes.getVoterId(second);
      case LABEL ->
          second.hasLabel()
              && first.getLabel().getName().equalsIgnoreCase(second.getLabel().getName());
      case REVIEWER ->
          second.hasReviewer()
              && first.getReviewer().getUser().getId() == second.getReviewer().getUser().getId();
      case KIND_NOT_SET -> false;
    };
  }

  /** Of a concurrent addition and removal, the addition wins. */
  private static void resolveLabels(Review.Builder review, List<RegisterValue> values) {
    List<LabelState> states =
        values.stream().filter(RegisterValue::hasLabel).map(RegisterValue::getLabel).toList();
    Set<String> labels = createLabelSet(review.getLabelsList());
    states.forEach(state -> labels.remove(state.getName()));
    states.stream().filter(LabelState::getPresent).forEach(state -> labels.add(state.getName()));
    review.clearLabels().addAllLabels(labels);
  }

  /** A request wins over a concurrent vote or removal. The review's votes must be resolved. */
  static void resolveReviewers(Review.Builder review, List<RegisterValue> values) {
    Map<Long, ReviewerState> states = new LinkedHashMap<>();
    for (RegisterValue value : Iterables.filter(values, RegisterValue::hasReviewer)) {
      states.merge(
          value.getReviewer().getUser().getId(),
          value.getReviewer(),
          BinaryOperator.maxBy(Comparator.comparingInt(ReviewerState::getStateValue)));
    }
    Map<Long, ReviewUser> reviewers = new LinkedHashMap<>();
    review.getReviewersList().forEach(user -> reviewers.put(user.getId(), user));
    states.forEach((userId, state) -> {
      if (state.getState() == State.REMOVED) {
        reviewers.remove(userId);
      } else if (state.getState() == State.REQUESTED || review.getState() != Review.State.MERGED) {
        reviewers.putIfAbsent(userId, state.getUser());
      }
    });
    review.clearReviewers().addAllReviewers(reviewers.values());
    for (Vote.Builder vote : review.getVotesBuilderList()) {
      ReviewerState state = states.get(vote.getUser().getId());
      if (state != null) {
        vote.setReviewRequested(state.getState() == State.REQUESTED);
      }
    }
  }

  static Set<String> createLabelSet(List<String> labels) {
    Set<String> set = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    set.addAll(labels);
    return set;
  }
}

package dev.legate.core.review.vote;

import com.google.common.collect.Iterables;
import dev.legate.core.CommandContext;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.RegisterValue;
import dev.legate.core.proto.RegisterWrite;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewerState;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.Vote;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.ReviewEmitter;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.WriteStamps;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Writes the registers of a review, which {@link RegisterRows} stores. */
public final class ReviewRegisters {
  private ReviewRegisters() {}

  /** Repeats a write of a discarded history as a change of this site. */
  public static void adoptWrite(CommandContext context, int number, RegisterWrite write) {
    // A replaced value that this site lacks could reach other sites before or after this record.
    Set<WriteStamp> liveStamps =
        RegisterRows.listValues(context.view().tables(), number).stream()
            .filter(value -> RegisterRows.isSameRegister(value, write.getValue()))
            .map(RegisterValue::getStamp)
            .collect(Collectors.toSet());
    emitWrite(
        context,
        number,
        write.toBuilder()
            .clearReplaced()
            .addAllReplaced(Iterables.filter(write.getReplacedList(), liveStamps::contains))
            .build());
  }

  /** Adds a request for changes that replaces no vote. Its revision must exist. */
  public static void addVeto(CommandContext context, int number, Vote veto) {
    ReviewView view = new ReviewView(context.view());
    Revision revision = view.getRevision(view.getReview(number), veto.getRevision());
    RegisterValue.Builder value =
        RegisterValue.newBuilder()
            .setVote(veto.toBuilder().setRevisionCreated(revision.getCreated()));
    emitWrite(context, number, createWrite(context, value, List.of()));
  }

  /** Replaces the votes of the same user that this site has, and ends the request to that user. */
  public static void castVote(CommandContext context, Review review, Vote vote) {
    Tables tables = context.view().tables();
    int number = review.getNumber();
    long voterId = vote.getUser().getId();
    List<RegisterValue> values = RegisterRows.listValues(tables, number);
    Set<Long> legacyIds = new TreeSet<>(LegacyVotes.listSummaryIds(tables, number, voterId));
    legacyIds.addAll(
        Votes.listReplacedLegacyIds(
            values.stream().filter(value -> Votes.getVoterId(value) == voterId).toList()));
    RegisterValue.Builder reviewer = RegisterValue.newBuilder();
    reviewer.getReviewerBuilder().setUser(vote.getUser()).setState(ReviewerState.State.VOTED);
    for (RegisterValue.Builder value :
        List.of(
            RegisterValue.newBuilder().setVote(vote).addAllReplacedLegacyIds(legacyIds),
            reviewer)) {
      emitWrite(context, number, createWrite(context, value, values));
    }
  }

  /** Returns the write of {@code value} that replaces those of {@code seen} in its register. */
  static RegisterWrite createWrite(
      CommandContext context, RegisterValue.Builder value, List<RegisterValue> seen) {
    RegisterValue stamped = value.setStamp(WriteStamps.create(context)).build();
    RegisterWrite.Builder write = RegisterWrite.newBuilder().setValue(stamped);
    seen.stream()
        .filter(other -> RegisterRows.isSameRegister(other, stamped))
        .forEach(other -> write.addReplaced(other.getStamp()));
    return write.build();
  }

  static void emitWrite(CommandContext context, int number, RegisterWrite write) {
    ReviewEmitter.emit(context, number, ReviewChange.newBuilder().setRegisterWrite(write));
  }
}

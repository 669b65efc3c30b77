package dev.legate.core.review;

import com.google.common.collect.Iterables;
import dev.legate.core.CommandContext;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.RegisterValue;
import dev.legate.core.proto.RegisterValues;
import dev.legate.core.proto.RegisterWrite;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.Vote;
import dev.legate.core.proto.WriteStamp;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The multi-value registers of a review: one for each voter, label and reviewer.
 *
 * <p>Any site writes them. A write names the values that its site had, and replaces only those, so
 * concurrent values all stay until a later write has seen them. A site applies a record after those
 * that it read from, so every site reaches the same values without comparing clocks.
 */
public final class ReviewRegisters {
  /** (number). */
  private static final Table<RegisterValues> ROWS = Table.ofMessages(0x72, RegisterValues.parser());

  private ReviewRegisters() {}

  /** Repeats a write of a discarded history as a change of this site. */
  public static void adoptWrite(CommandContext context, int number, RegisterWrite write) {
    // A replaced value that this site lacks could reach other sites before or after this record.
    Set<WriteStamp> liveStamps =
        listValues(context.view().tables(), number).stream()
            .filter(value -> isSameRegister(value, write.getValue()))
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

  static List<RegisterValue> listValues(Tables tables, int number) {
    return tables.find(ROWS, Key.of(number)).map(RegisterValues::getValuesList).orElse(List.of());
  }

  /** Returns {@code stored} with the votes, labels and reviewers that its registers hold. */
  static Review resolveReview(Tables tables, Review stored) {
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
    RegisterEditor.resolveLabels(resolved, values);
    RegisterEditor.resolveReviewers(resolved, values);
    return resolved.build();
  }

  /** Returns the write of {@code value} that replaces those of {@code seen} in its register. */
  static RegisterWrite createWrite(
      CommandContext context, RegisterValue.Builder value, List<RegisterValue> seen) {
    RegisterValue stamped = value.setStamp(WriteStamps.create(context)).build();
    RegisterWrite.Builder write = RegisterWrite.newBuilder().setValue(stamped);
    seen.stream()
        .filter(other -> isSameRegister(other, stamped))
        .forEach(other -> write.addReplaced(other.getStamp()));
    return write.build();
  }

  static void emitWrite(CommandContext context, int number, RegisterWrite write) {
    ReviewEmitter.emit(context, number, ReviewChange.newBuilder().setRegisterWrite(write));
  }

  static void applyWrite(MutableTables tables, int number, RegisterWrite write) {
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

  static boolean isSameRegister(RegisterValue first, RegisterValue second) {
    return switch (first.getKindCase()) {
      case VOTE, DISMISSAL -> Votes.getVoterId(first) == Votes.getVoterId(second);
      case LABEL ->
          second.hasLabel()
              && first.getLabel().getName().equalsIgnoreCase(second.getLabel().getName());
      case REVIEWER ->
          second.hasReviewer()
              && first.getReviewer().getUser().getId() == second.getReviewer().getUser().getId();
      case KIND_NOT_SET -> false;
    };
  }
}

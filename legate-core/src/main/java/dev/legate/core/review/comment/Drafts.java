package dev.legate.core.review.comment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.DraftChange;
import dev.legate.core.proto.ProjectRecordOrBuilder;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.WriteDraft;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Users' unpublished comments and votes. Each site shows only its own. They travel in records, so a
 * restored site recovers them from its peers.
 */
public final class Drafts {
  /** (site, user ID, number). A row, even an empty one, overrides format 4's local entry. */
  private static final Table<BytesValue> ROWS = Table.ofMessages(0x35, BytesValue.parser());

  private Drafts() {}

  /** Returns the user's draft at this site, which is empty if they have none. */
  public static ReviewDraft getDraft(ProjectView project, int number, long userId) {
    return LegacyDrafts.removePublished(
        project.tables(), number, userId, getStored(project, number, userId));
  }

  /** Returns the value that {@link WriteDraft} must expect. */
  public static ReviewDraft getStored(ProjectView project, int number, long userId) {
    return findRow(project.tables(), createKey(project.site(), number, userId))
        .map(encoded -> Messages.parse(ReviewDraft.parser(), encoded))
        .orElseGet(() ->
            Messages.readLocal(
                project, "review-draft/" + userId + "/" + number, ReviewDraft.parser()));
  }

  public static void writeDraft(CommandContext context, WriteDraft write) {
    if (!getStored(context.view(), write.getNumber(), write.getUserId())
        .equals(write.getExpected())) {
      throw new RefusedException(
          Code.CONFLICT,
          "your draft on review #%d was changed concurrently".formatted(write.getNumber()));
    }
    if (getDraft(context.view(), write.getNumber(), write.getUserId()).hasQueuedVote()) {
      throw createConversionRefusal();
    }
    emitDraft(context, write.getNumber(), write.getUserId(), write.getDraft());
  }

  static RefusedException createConversionRefusal() {
    return new RefusedException(
        Code.UNAVAILABLE,
        "the vote that you queued before the upgrade is being published; try again");
  }

  public static void emitDraft(CommandContext context, int number, long userId, ReviewDraft draft) {
    Key key = createKey(context.site(), number, userId);
    DraftChange.Builder change =
        computeChange(
            findRow(context.view().tables(), key).orElse(ByteString.EMPTY), draft.toByteString());
    context.emit(Change.newBuilder().setDraft(change.setNumber(number).setUserId(userId)));
  }

  /** Returns the site whose draft {@code record} changes. */
  public static String getSite(ProjectRecordOrBuilder record, DraftChange change) {
    return change.getSite().isEmpty() ? record.getOrigin() : change.getSite();
  }

  public static ReviewDraft getAtSite(ProjectView project, String site, int number, long userId) {
    return Messages.parse(
        ReviewDraft.parser(),
        findRow(project.tables(), createKey(site, number, userId)).orElse(ByteString.EMPTY));
  }

  /** Visits the review number and the user ID of each draft of this site. */
  public static void forEachKey(ProjectView project, BiConsumer<Integer, Long> visitor) {
    ByteBuffer prefix = ByteBuffer.wrap((project.site() + "\0").getBytes(UTF_8));
    project
        .tables()
        .forEachRow(
            ROWS,
            (key, _) -> {
              if (key.mismatch(prefix) == prefix.remaining()) {
                long userId = key.position(prefix.remaining()).getLong();
                visitor.accept((int) key.getLong(), userId);
              }
            });
  }

  /** Writes the draft of another site, as the primary does in a rescue. */
  public static void writeForSite(
      CommandContext context, String site, int number, long userId, ReviewDraft draft) {
    ByteString previous =
        findRow(context.view().tables(), createKey(site, number, userId)).orElse(ByteString.EMPTY);
    context.emit(
        Change.newBuilder()
            .setDraft(
                computeChange(previous, draft.toByteString())
                    .setSite(site)
                    .setNumber(number)
                    .setUserId(userId)));
  }

  public static void applyChange(ChangeContext context, DraftChange change) {
    Key key = createKey(getSite(context.record(), change), change.getNumber(), change.getUserId());
    ByteString previous = findRow(context.tables(), key).orElse(ByteString.EMPTY);
    ByteString next =
        previous
            .substring(0, change.getPrefixLength())
            .concat(change.getReplacement())
            .concat(previous.substring(previous.size() - change.getSuffixLength()));
    context.tables().put(ROWS, key, BytesValue.of(next));
  }

  private static DraftChange.Builder computeChange(ByteString previous, ByteString next) {
    int maxLength = Math.min(previous.size(), next.size());
    int prefixLength = 0;
    while (prefixLength < maxLength && previous.byteAt(prefixLength) == next.byteAt(prefixLength)) {
      prefixLength++;
    }
    int suffixLength = 0;
    while (prefixLength + suffixLength < maxLength
        && previous.byteAt(previous.size() - suffixLength - 1)
            == next.byteAt(next.size() - suffixLength - 1)) {
      suffixLength++;
    }
    return DraftChange.newBuilder()
        .setPrefixLength(prefixLength)
        .setSuffixLength(suffixLength)
        .setReplacement(next.substring(prefixLength, next.size() - suffixLength));
  }

  private static Optional<ByteString> findRow(Tables tables, Key key) {
    return tables.find(ROWS, key).map(BytesValue::getValue);
  }

  private static Key createKey(String site, int number, long userId) {
    return Key.of(site).add(userId).add(number);
  }
}

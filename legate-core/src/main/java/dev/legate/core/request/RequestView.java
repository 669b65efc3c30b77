package dev.legate.core.request;

import com.google.common.primitives.Longs;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.CommandOrBuilder;
import dev.legate.core.proto.PushOutcome;
import dev.legate.core.proto.PushPart;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RequestRow;
import dev.legate.core.proto.TruncatedGeneration;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads a project's request table: all that this site knows about requests that can arrive again.
 * Every read is a point lookup.
 */
public final class RequestView {
  static final Table<RequestRow> ROWS =
      Table.ofMessages(0x84, RequestRow.parser()).orDecodeWith(RequestView::decodeFormat3);

  private final Tables tables;

  public RequestView(Tables tables) {
    this.tables = tables;
  }

  /** Returns whether the request of {@code command} can arrive at this site more than once. */
  public static boolean isRepeatable(CommandOrBuilder command) {
    return !command.getAttemptId().isEmpty()
        || command.hasForwarding()
        || command.hasPushPart()
        || RepeatableIds.isRepeatable(command.getRequestId());
  }

  /** Returns the log position of the record that any site wrote under {@code requestId}. */
  public Optional<Long> findPosition(String requestId) {
    return findRow(requestId).map(RequestRow::getPosition);
  }

  /** Returns whether a site-local write was applied under {@code requestId}. */
  public boolean hasLocalWrite(String requestId) {
    return findRow(RowKeys.ofLocalWrite(requestId)).isPresent();
  }

  /** Returns the attempt of the request of {@code command} that may take effect at another site. */
  public Optional<Attempt> findUnanswered(CommandOrBuilder command) {
    return findRow(RowKeys.ofUnanswered(command)).map(RequestRow::getUnanswered);
  }

  /** Returns the abandoned attempt of the request. A later run of a push is another request. */
  Optional<Attempt> findAbandoned(CommandOrBuilder command) {
    return findRow(RowKeys.ofAbandoned(RowKeys.getAttemptOwnerId(command)))
        .map(RequestRow::getUnanswered)
        .filter(attempt ->
            !command.getAttemptId().isEmpty()
                || attempt.getPushGeneration().equals(command.getPushPart().getGeneration()));
  }

  /**
   * Returns what all copies have done of the push that {@code command} is a part of. The latest run
   * of a push also counts in later generations with its residue, because a copy can be that late. A
   * refused run does so only once.
   */
  public PushOutcome getPushOutcome(CommandOrBuilder command) {
    PushPart part = command.getPushPart();
    long generation = expandGeneration(command.getActor(), part);
    return findOutcome(part, part.getGeneration().getResidue())
        .filter(outcome ->
            outcome.getGeneration() == generation
                || (outcome.hasRerunGeneration() && outcome.getRerunGeneration() == generation)
                || ((!outcome.hasRerunGeneration() || outcome.getAppliedPartsCount() > 0)
                    && isLatestRun(part, outcome)))
        .or(() -> findOutcome(part, generation).filter(old -> old.getGeneration() == generation))
        .orElseGet(() -> PushOutcome.newBuilder().setGeneration(generation).build());
  }

  /**
   * Returns whether {@code update} may be acknowledged because an equal push has applied it. The
   * request may also be a push of its own, so the answer must be true for that case too.
   */
  public boolean canAcknowledgeCopy(
      CommandOrBuilder command, RefUpdate update, RefView pushersRefs) {
    if (RefNames.isUpload(update.getName())) {
      // The advertisement preceded any edit of the reviews.
      return getPushOutcome(command).getGeneration()
          == expandGeneration(command.getActor(), command.getPushPart());
    }
    // Git lets a second equal update succeed as up to date, but never a second deletion.
    return !update.getNewId().isEmpty()
        && pushersRefs.getObjectId(update.getName()).equals(update.getNewId());
  }

  private boolean isLatestRun(PushPart part, PushOutcome outcome) {
    return IntStream.range(0, part.getGeneration().getModulus())
        .mapToObj(residue -> findOutcome(part, residue))
        .flatMap(Optional::stream)
        .noneMatch(other -> other.getGeneration() > outcome.getGeneration());
  }

  /** Format 4 had the whole generation as the key's suffix, and not in the row. */
  private Optional<PushOutcome> findOutcome(PushPart part, long keySuffix) {
    return findRow(RowKeys.ofPush(part.getContentId(), keySuffix))
        .map(RequestRow::getPush)
        .map(row -> row.hasGeneration() ? row : row.toBuilder().setGeneration(keySuffix).build());
  }

  /** Returns whether this site has applied the request or one of its steps. */
  public boolean hasEffect(String requestId) {
    return findRow(requestId).isPresent()
        || hasLocalWrite(requestId)
        || !listStepRows(requestId).isEmpty();
  }

  /** Returns the attempts of the request and its steps that may take effect at another site. */
  public List<Attempt> listUnanswered(String requestId) {
    return Stream.concat(
            Stream.of(RowKeys.ofUnanswered(requestId), RowKeys.ofAbandoned(requestId))
                .flatMap(key -> Stream.concat(findRow(key).stream(), listStepRows(key).stream()))
                .map(RequestRow::getUnanswered),
            Format3Attempts.streamAttempts(tables, requestId))
        .toList();
  }

  /** Refuses if a client was told that this request, or one that it is a step of, is refused. */
  public void requireNotRefused(String requestId) {
    if (!RepeatableIds.isRepeatable(requestId)) {
      return;
    }
    for (String id : RepeatableIds.listEnclosingIds(requestId)) {
      RequestRow row = getRow(RowKeys.ofCanceled(id));
      // An attempt that was unanswered at the closing can have applied a step since. Nobody has
      // got that refusal, and a repeat must be able to complete the request.
      if (row.hasCanceled() && !hasEffect(id)) {
        throw new RefusedException(
            Code.INVALID,
            "this request was refused earlier: %s; to try again, send it with a new Idempotency-Key"
                .formatted(row.getCanceled()));
      }
    }
  }

  /** Returns whether this request, or one that it is a step of, has a stored success. */
  public boolean isUnchanged(String requestId) {
    return RepeatableIds.isRepeatable(requestId)
        && RepeatableIds.listEnclosingIds(requestId).stream()
            .anyMatch(id -> getRow(RowKeys.ofUnchanged(id)).getUnchanged());
  }

  /** Returns whether {@code requestId} has a stored refusal or a stored success. */
  public boolean isClosed(String requestId) {
    return getRow(RowKeys.ofCanceled(requestId)).hasCanceled() || isUnchanged(requestId);
  }

  private List<RequestRow> listStepRows(String key) {
    return tables.list(ROWS, Key.ofPrefix(key + RepeatableIds.STEP_SEPARATOR));
  }

  /** Returns the generation that an advertisement gives the user's next push. */
  public long getGeneration(long userId) {
    return getRow(RowKeys.ofGeneration(userId)).getGeneration();
  }

  /** Returns the user's latest generation that has the residue of {@code part}. */
  long expandGeneration(Actor user, PushPart part) {
    long current = getGeneration(user.getUserId());
    TruncatedGeneration truncated = part.getGeneration();
    return current - Math.floorMod(current - truncated.getResidue(), truncated.getModulus());
  }

  /** Refuses with {@code ATTEMPT_CANCELED} if the calling site has canceled its attempt. */
  public void requireNotCanceled(String attemptId) {
    RequestRow row = getRow(RowKeys.ofCanceled(attemptId));
    if (row.hasCanceled()) {
      throw new RefusedException(Code.ATTEMPT_CANCELED, row.getCanceled());
    }
  }

  RequestRow getRow(String key) {
    return findRow(key).orElse(RequestRow.getDefaultInstance());
  }

  private Optional<RequestRow> findRow(String key) {
    return tables.find(ROWS, Key.of(key));
  }

  /** Format 3 stored only positions, as 8 bytes. No encoded message starts with a zero byte. */
  private static Optional<RequestRow> decodeFormat3(byte[] value) {
    return value[0] == 0
        ? Optional.of(RequestRow.newBuilder().setPosition(Longs.fromByteArray(value)).build())
        : Optional.empty();
  }
}

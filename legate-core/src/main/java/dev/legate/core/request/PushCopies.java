package dev.legate.core.request;

import com.google.common.hash.Hashing;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.AliasView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.PushOutcome;
import dev.legate.core.proto.PushPart;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RequestRow;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.Watchers;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.Records;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives all copies of one push one outcome. Git sends no request ID, so pushes with equal content
 * and generation count as copies. A user's generation in a project ends as soon as a new push could
 * equal one of that generation: after a refusal, or after somebody has reverted an applied push.
 */
public final class PushCopies {
  /** For how long after a push's outcome its copies are recognized. */
  public static final Duration RETENTION = Duration.ofHours(24);

  /** Bounds the work of one commit. A copy normally follows its push within seconds. */
  private static final int MAX_INHERITED_RECORD_COUNT = 1000;

  private static final int MAX_INHERITED_BYTES = 4 << 20;

  private final MutableTables tables;
  private final String site;
  private final RequestView view;
  private final ExpiringRows rows;

  PushCopies(MutableTables tables, String site, RequestView view, ExpiringRows rows) {
    this.site = site;
    this.tables = tables;
    this.view = view;
    this.rows = rows;
  }

  /** Returns the result of a copy of {@code command}. Refuses updates that have an outcome. */
  Optional<CommandResult> admitCommand(Command command) {
    PushOutcome outcome = view.getPushOutcome(command);
    List<Integer> indexes = command.getPushPart().getUpdateIndexesList();
    Set<Integer> appliedIndexes = new HashSet<>();
    for (PushOutcome.AppliedPart applied : outcome.getAppliedPartsList()) {
      if (applied.getUpdateIndexesList().equals(indexes)) {
        return isIdempotent(command, outcome)
            ? Optional.empty()
            : Optional.of(confirmResult(command, applied.getResult()));
      }
      appliedIndexes.addAll(applied.getUpdateIndexesList());
    }
    if (outcome.hasCloseReason()) {
      throw new RefusedException(
          Code.CONFLICT,
          outcome.getGeneration()
                  == view.expandGeneration(command.getActor(), command.getPushPart())
              ? outcome.getCloseReason()
              : "run this push again; it cannot be told from a delayed copy of one that was refused earlier: "
                  + outcome.getCloseReason());
    }
    if (!Collections.disjoint(appliedIndexes, indexes)) {
      throw refuseApplied(command, appliedIndexes);
    }
    return Optional.empty();
  }

  private CommandResult confirmResult(Command command, CommandResult stored) {
    RefView refs =
        new AliasView(new ProjectView(tables, site), command.getActor().getUserId()).refs();
    boolean isConfirmed =
        command.hasPush()
            && command.getPush().getUpdatesList().stream()
                .allMatch(update -> view.canAcknowledgeCopy(command, update, refs));
    return stored.toBuilder().setUnconfirmedCopy(!isConfirmed).build();
  }

  void closePush(Command command, String reason) {
    PushPart part = command.getPushPart();
    PushOutcome outcome = view.getPushOutcome(command);
    long generation = view.expandGeneration(command.getActor(), part);
    PushOutcome.Builder closed = outcome.toBuilder();
    if (!outcome.hasCloseReason()) {
      closed.setCloseReason(reason);
    }
    if (outcome.getGeneration() != generation) {
      closed.setRerunGeneration(generation);
    }
    if (!closed.build().equals(outcome)) {
      putOutcome(part, closed, command.getTimeMillis() + RETENTION.toMillis());
    }
    boolean matchesAgain =
        outcome.hasRerunGeneration() && outcome.getRerunGeneration() != generation;
    endGenerations(
        command.getActor().getUserId(),
        generation,
        matchesAgain ? drawGenerationCount(generation) : 1);
  }

  /** Returns 1 to 3, so that a loop of pushes does not meet its own outcomes in every round. */
  private static int drawGenerationCount(long generation) {
    return 1 + Math.floorMod(Hashing.sha256().hashLong(generation).asInt(), 3);
  }

  private void putOutcome(PushPart part, PushOutcome.Builder outcome, long expiryMillis) {
    rows.putRow(
        RowKeys.ofPush(part.getContentId(), part.getGeneration().getResidue()),
        RequestRow.newBuilder().setPush(outcome),
        expiryMillis);
  }

  /** Stores the parts that the end of the log has of pushes to {@code writerSite}. */
  void inheritPushes(String writerSite) {
    LogView log = new LogView(tables);
    List<LoggedRecord> tail = new ArrayList<>();
    AtomicLong byteCount = new AtomicLong();
    log.scanBackward(
        log.state().getPosition(),
        logged ->
            tail.add(logged)
                && tail.size() < MAX_INHERITED_RECORD_COUNT
                && byteCount.addAndGet(logged.encoded().size()) < MAX_INHERITED_BYTES);
    tail.reversed().stream()
        .flatMap(logged -> Records.flatten(logged.record()))
        .filter(record -> record.hasPushPart() && record.getWriterSite().equals(writerSite))
        .filter(record -> !hasAppliedPart(record))
        .forEach(this::addAppliedPart);
  }

  private boolean hasAppliedPart(ProjectRecord record) {
    List<Integer> indexes = record.getPushPart().getUpdateIndexesList();
    return getOutcome(record).getAppliedPartsList().stream()
        .anyMatch(applied -> applied.getUpdateIndexesList().equals(indexes));
  }

  private PushOutcome getOutcome(ProjectRecord record) {
    return view.getPushOutcome(
        Command.newBuilder().setActor(record.getActor()).setPushPart(record.getPushPart()));
  }

  /** Stores the part of a push that {@code record} applies. */
  void addAppliedPart(ProjectRecord record) {
    PushPart part = record.getPushPart();
    long generation = view.expandGeneration(record.getActor(), part);
    long expiryMillis = record.getTimeMillis() + RETENTION.toMillis();
    PushOutcome.Builder outcome = getOutcome(record).toBuilder();
    outcome
        .addAppliedPartsBuilder()
        .addAllUpdateIndexes(part.getUpdateIndexesList())
        .setResult(record.getResult());
    putOutcome(part, outcome, expiryMillis);

    Watchers.Watcher watcher =
        Watchers.Watcher.newBuilder()
            .setUserId(record.getActor().getUserId())
            .setGeneration(generation)
            .build();
    // A watcher must outlast the outcome.
    listWatchKeys(record).forEach(watchKey -> addWatcher(watchKey, watcher, expiryMillis + 1));
  }

  /**
   * Ends the generations of the users who could push the same content again after {@code record}.
   */
  void detectReverts(ProjectRecord record) {
    for (Change change : record.getChangesList()) {
      // A claim changes nothing that the creator of the branch can see.
      if (change.hasRef() && !change.getRef().getClaim()) {
        notifyWatchers(
            RowKeys.ofRefWatchers(change.getRef().getName(), change.getRef().getNewId()));
      } else if (isEdit(change.getReview())) {
        notifyWatchers(RowKeys.ofReviewWatchers(change.getReview().getNumber()));
      }
    }
  }

  /** While its reviews are unedited, evaluating an upload again only reports their state. */
  private boolean isIdempotent(Command command, PushOutcome outcome) {
    return command.hasPush()
        && command.getPush().getUpdatesList().stream()
            .allMatch(update -> RefNames.isUpload(update.getName()))
        && outcome.getGeneration() == view.getGeneration(command.getActor().getUserId());
  }

  /** An equal push needs every ref at its old ID, so one ref suffices. An upload has no old ID. */
  private static List<String> listWatchKeys(ProjectRecord record) {
    return record.getChangesList().stream()
        .filter(change -> change.hasRef() && !RefNames.isReviewRef(change.getRef().getName()))
        .map(Change::getRef)
        .findFirst()
        .map(ref ->
            Stream.of(ref.getName(), ref.getProvisionalName())
                .filter(name -> !name.isEmpty())
                .map(name -> RowKeys.ofRefWatchers(name, ref.getOldId()))
                .toList())
        .orElseGet(() ->
            record.getResult().getReviewsList().stream()
                .map(review -> RowKeys.ofReviewWatchers(review.getNumber()))
                .toList());
  }

  /** Returns whether an earlier upload can act differently after {@code change}. */
  private static boolean isEdit(ReviewChange change) {
    Set<ReviewEvent.Kind> kinds =
        change.getUpdate().getEventsList().stream()
            .map(ReviewEvent::getKind)
            .collect(Collectors.toSet());
    return change.hasAutoMerge()
        || change.getRegisterWrite().getValue().hasVote()
        || change.getEvent().hasReviewer()
        || change.getEvent().getKind() == ReviewEvent.Kind.LABEL_ADDED
        || change.getEvent().getKind() == ReviewEvent.Kind.LABEL_REMOVED
        || kinds.contains(ReviewEvent.Kind.RETARGETED)
        || (change.hasUpdate() && !kinds.contains(ReviewEvent.Kind.REVISION_ADDED));
  }

  private void addWatcher(String key, Watchers.Watcher watcher, long expiryMillis) {
    RequestRow.Builder row = view.getRow(key).toBuilder();
    if (!row.getWatchers().getWatchersList().contains(watcher)) {
      row.getWatchersBuilder().addWatchers(watcher);
    }
    rows.putRow(key, row, expiryMillis);
  }

  private void notifyWatchers(String key) {
    rows.deleteRow(key)
        .getWatchers()
        .getWatchersList()
        .forEach(watcher -> endGeneration(watcher.getUserId(), watcher.getGeneration()));
  }

  private void endGeneration(long userId, long generation) {
    endGenerations(userId, generation, 1);
  }

  private void endGenerations(long userId, long generation, int count) {
    if (view.getGeneration(userId) == generation) {
      tables.put(
          RequestView.ROWS,
          Key.of(RowKeys.ofGeneration(userId)),
          RequestRow.newBuilder().setGeneration(generation + count).build());
    }
  }

  /** Names the applied updates as causes, so that the others can be submitted without them. */
  private static RefusedException refuseApplied(Command command, Set<Integer> appliedIndexes) {
    Refusal cause =
        Refusal.newBuilder()
            .setCode(Code.CONFLICT)
            .setMessage("a copy of this push has applied some of its updates")
            .build();
    Refusal.Builder refusal = cause.toBuilder();
    for (int i = 0; i < command.getPush().getUpdatesCount(); i++) {
      if (appliedIndexes.contains(command.getPushPart().getUpdateIndexes(i))) {
        refusal.addCauses(cause.toBuilder().setSubject(command.getPush().getUpdates(i).getName()));
      }
    }
    return new RefusedException(refusal.build());
  }
}

package dev.legate.core.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.AttemptOffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Refusal.Detail;
import dev.legate.core.proto.RequestRow;
import dev.legate.core.proto.RequestStep;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.RowRange;
import dev.legate.core.proto.SiteState;
import dev.legate.core.stream.LogView;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The rules for requests that arrive more than once. A request takes effect at most once, and has
 * at most one attempt outstanding at other sites: a repeat must cancel that attempt to proceed.
 */
public final class RequestTable {
  /** Explains the unknown outcome of a repeat that did not run. */
  public static final String AWAITING_RESCUE_MESSAGE =
      "an earlier attempt of this request may have reached a site that was sealed since, and takes effect when that site rejoins; repeat the request then, or send it with a new Idempotency-Key to risk a second effect";

  private static final Duration RETENTION = Duration.ofDays(30);

  private final MutableTables tables;
  private final String site;
  private final RequestView view;
  private final ExpiringRows rows;
  private final PushCopies pushCopies;

  public RequestTable(MutableTables tables, String site) {
    this.tables = tables;
    this.site = site;
    this.view = new RequestView(tables);
    this.rows = new ExpiringRows(tables);
    this.pushCopies = new PushCopies(tables, site, view, rows);
  }

  /** Returns the earlier result of the request, or empty if {@code command} may run, or refuses. */
  public Optional<CommandResult> admitCommand(Command command) {
    Optional<CommandResult> earlier = new LogView(tables).findResult(command.getRequestId());
    if (earlier.isPresent() || !RequestView.isRepeatable(command)) {
      return earlier;
    }
    if (!command.getAttemptId().isEmpty()) {
      view.requireNotCanceled(command.getAttemptId());
      // The sender resends an attempt whose reply it lost, which this site may have relayed.
      refuseIfPresent(view.findUnanswered(command));
      return Optional.empty();
    }
    if (!command.hasPushPart() && view.isUnchanged(command.getRequestId())) {
      return Optional.of(CommandResult.newBuilder().setSite(site).build());
    }
    view.requireNotRefused(command.getRequestId());
    if (command.hasPushPart()) {
      earlier = pushCopies.admitCommand(command);
    }
    // A push of another generation is a request of its own, which may succeed here during a cut.
    if (earlier.isEmpty()) {
      refuseIfPresent(
          view.findUnanswered(command)
              .filter(attempt ->
                  attempt.getPushGeneration().equals(command.getPushPart().getGeneration())));
    }
    // A rescue keeps both of two acknowledged creations once clients have used their IDs.
    if (isCreation(command)) {
      refuseIfPresent(
          view.findAbandoned(command).filter(attempt -> awaitsRescue(getProject(), attempt)));
    }
    return earlier;
  }

  /**
   * Returns the result of the request's record, or else {@code ATTEMPT_UNANSWERED} if an attempt is
   * outstanding or abandoned, or else the default instance.
   */
  public static CommandResult getProgress(ProjectView project, Command command) {
    return project
        .log()
        .findResult(command.getRequestId())
        .or(() ->
            project
                .requests()
                .findUnanswered(command)
                .or(() ->
                    Format3Attempts.streamAttempts(project.tables(), command.getRequestId())
                        .filter(attempt -> attempt.getRequestId().equals(command.getRequestId()))
                        .findFirst())
                .or(() -> project.requests().findAbandoned(command))
                .map(attempt -> toRefusal(project, attempt))
                .map(refusal -> CommandResult.newBuilder().setRefusal(refusal).build()))
        .orElse(CommandResult.getDefaultInstance());
  }

  /** Returns whether the callee of {@code attempt} can still cancel it. */
  public static boolean isCancelable(ProjectView project, Attempt attempt) {
    return !attempt.getAbandoned()
        && project.findSite(attempt.getCallee()).stream()
            .noneMatch(callee ->
                callee.getRetired()
                    || callee.getFirstIncarnation() > attempt.getCalleeIncarnation());
  }

  /** Returns whether {@code attempt} went to a sealed site, whose rescue has yet to end. */
  public static boolean awaitsRescue(ProjectView project, Attempt attempt) {
    return !isCancelable(project, attempt)
        && project.findSite(attempt.getCallee()).stream()
            .noneMatch(callee ->
                !callee.getRetired()
                    && callee.getFirstIncarnation() > attempt.getCalleeIncarnation());
  }

  /** Returns whether a second run of {@code command} would issue a second number or ID. */
  private static boolean isCreation(Command command) {
    ReviewCommand review = command.getReview();
    return command.getCatalog().hasCreateProject()
        || review.hasCreate()
        || review.hasPublish()
        || review.hasAddStatus()
        || review.hasPutRelease()
        || review.hasPutAsset();
  }

  /** Returns false if the site-local write of {@code command} is applied already. */
  public boolean admitLocalWrite(Command command) {
    if (!RepeatableIds.isRepeatable(command.getRequestId())) {
      return true;
    }
    if (view.hasLocalWrite(command.getRequestId()) || view.isUnchanged(command.getRequestId())) {
      return false;
    }
    view.requireNotRefused(command.getRequestId());
    putRow(
        RowKeys.ofLocalWrite(command.getRequestId()),
        RequestRow.newBuilder().setLocalWrite(true),
        command);
    return true;
  }

  /** Returns the earlier result of the request if that prevents a new attempt. */
  public Optional<CommandResult> applyStep(Command command) {
    RequestStep step = command.getRequestStep();
    switch (step.getKindCase()) {
      case BEGIN_ATTEMPT -> {
        return beginAttempt(command, step.getBeginAttempt());
      }
      case END_ATTEMPT_ID -> settleAttempt(command, step.getEndAttemptId());
      case ABANDON_ATTEMPT_ID -> settleAttempt(command, step.getAbandonAttemptId());
      case CLOSE_WITH_REASON -> closeRequest(command, step.getCloseWithReason());
      case CLOSE_AS_UNCHANGED, CLOSE_AS_COMPLETE -> {
        if (step.hasCloseAsComplete() || !view.hasEffect(command.getRequestId())) {
          putRow(
              RowKeys.ofUnchanged(command.getRequestId()),
              RequestRow.newBuilder().setUnchanged(true),
              command);
        }
      }
      case KIND_NOT_SET -> throw new RefusedException(Code.INVALID, "the request step has no kind");
    }
    return Optional.empty();
  }

  /** Stores the attempt that an admitted command offers, and returns its completed refusal. */
  public Refusal acceptOffer(Command command, Refusal notOwner) {
    ProjectView project = getProject();
    AttemptOffer offer = command.getAttemptOffer();
    String peer = project.isPrimary() ? notOwner.getOwner() : project.state().getPrimary();
    Refusal.Builder refusal =
        notOwner.toBuilder()
            .setLogPosition(project.log().state().getPosition())
            .setPrimary(project.state().getPrimary());
    if (!offer.getId().isEmpty()
        && (project.isPrimary() || !command.hasForwarding())
        && !offer.getExcludedPeersList().contains(peer)
        && view.findUnanswered(command).isEmpty()) {
      putAttempt(
          command,
          Attempt.newBuilder()
              .setId(offer.getId())
              .setRequestId(command.getRequestId())
              .setCallee(peer)
              .build());
      refusal.setAttemptId(offer.getId());
    }
    return refusal.build();
  }

  /** Enters a record of any origin, which this site has logged at {@code position}. */
  public void addRecord(ProjectRecord record, long position) {
    String requestId = record.getRequestId();
    boolean isPushToThisSite = record.hasPushPart() && record.getWriterSite().equals(site);
    boolean mayGetCopies = isPushToThisSite || mayInheritCopies(record);
    // A record that overtook its stream is logged a second time when the stream reaches it.
    if (!mayGetCopies || view.findPosition(requestId).isEmpty()) {
      pushCopies.detectReverts(record);
      if (mayGetCopies) {
        pushCopies.addAppliedPart(record);
      }
    }
    if (!requestId.isEmpty()) {
      tables.put(
          RequestView.ROWS,
          Key.of(requestId),
          RequestRow.newBuilder().setPosition(position).build());
    }
    if (!record.getOrigin().equals(site)
        && (isPushToThisSite || RepeatableIds.isRepeatable(requestId))) {
      endAttempt(
          RowKeys.ofUnanswered(isPushToThisSite ? record.getPushPart().getContentId() : requestId),
          attempt -> attempt.getRequestId().equals(requestId));
    }
  }

  /** Lets the primary recognize copies of the last pushes to a site that relays from now on. */
  public void inheritPushes(String formerWriter) {
    pushCopies.inheritPushes(formerWriter);
  }

  /**
   * Returns whether a copy of another site's push can arrive here. The site that relayed a push can
   * become a writer, and one that forwarded it can have stopped writing since.
   */
  private boolean mayInheritCopies(ProjectRecord record) {
    if (!record.hasPushPart() || record.getPushPart().getRelayed()) {
      return record.hasPushPart();
    }
    return !record.getWriterSite().equals(record.getOrigin())
        && getProject().isPrimary()
        && !getProject().isCurrent(record.getWriterSite());
  }

  /** Forgets the request of a record whose payload is being trimmed. */
  public static void removeRecord(MutableTables tables, ProjectRecord record) {
    tables.delete(RequestView.ROWS, Key.of(record.getRequestId()));
  }

  /** Enters the project's rows in the shard's expiry index, or removes them from it. */
  public static void setIndexed(MutableTables tables, boolean indexed) {
    ExpiringRows rows = new ExpiringRows(tables);
    tables
        .list(RequestView.ROWS, Key.ofPrefix(RowKeys.EXPIRING))
        .forEach(row -> rows.setIndexed(row, indexed));
  }

  /** Returns the shard keys of a project's rows that expire, and do not depend on its log. */
  public static RowRange getExpiringRange(long projectId) {
    byte[] startKey =
        Bytes.concat(
            Table.encodeBound(projectId, RequestView.ROWS.id()), RowKeys.EXPIRING.getBytes(UTF_8));
    byte[] endKey = startKey.clone();
    endKey[endKey.length - 1]++;
    return RowRange.newBuilder()
        .setStartKey(ByteString.copyFrom(startKey))
        .setEndKey(ByteString.copyFrom(endKey))
        .build();
  }

  /** Deletes a bounded number of the shard's rows that expire by {@code nowMillis}. */
  public void deleteExpired(long nowMillis) {
    rows.deleteExpired(nowMillis);
  }

  private Optional<CommandResult> beginAttempt(Command command, Attempt attempt) {
    Optional<CommandResult> earlier = admitCommand(command);
    if (earlier.isEmpty()) {
      refuseIfPresent(view.findUnanswered(command));
      putAttempt(command, attempt);
    }
    return earlier;
  }

  private void putAttempt(Command command, Attempt attempt) {
    putRow(
        RowKeys.ofUnanswered(command),
        RequestRow.newBuilder()
            .setUnanswered(
                attempt.toBuilder()
                    .setPushGeneration(command.getPushPart().getGeneration())
                    .setCalleeIncarnation(
                        getProject()
                            .findSite(attempt.getCallee())
                            .map(SiteState::getIncarnation)
                            .orElse(0))),
        command);
  }

  /** A later incarnation of the callee answers a cancellation without knowing the attempt. */
  private void settleAttempt(Command command, String attemptId) {
    Predicate<Attempt> hasId = attempt -> attempt.getId().equals(attemptId);
    view.findUnanswered(command)
        .filter(hasId)
        .filter(attempt ->
            command.getRequestStep().hasAbandonAttemptId() || !isCancelable(getProject(), attempt))
        .ifPresent(attempt ->
            putRow(
                RowKeys.ofAbandoned(RowKeys.getAttemptOwnerId(command)),
                RequestRow.newBuilder().setUnanswered(attempt.toBuilder().setAbandoned(true)),
                command));
    endAttempt(RowKeys.ofUnanswered(command), hasId);
    Format3Attempts.endAttempt(tables, command.getRequestId(), attemptId);
  }

  private void endAttempt(String key, Predicate<Attempt> isAnswered) {
    if (isAnswered.test(view.getRow(key).getUnanswered())) {
      rows.deleteRow(key);
    }
  }

  private void closeRequest(Command command, String reason) {
    RequestRow.Builder row = RequestRow.newBuilder().setCanceled(reason);
    String requestKey = RowKeys.ofCanceled(command.getRequestId());
    if (!command.getAttemptId().isEmpty()) {
      putRow(RowKeys.ofCanceled(command.getAttemptId()), row, command);
    } else if (command.hasPushPart()) {
      pushCopies.closePush(command, reason);
    } else if (!view.getRow(requestKey).hasCanceled() && !view.hasEffect(command.getRequestId())) {
      // A request with an applied step stays open, so that a repeat can complete it.
      putRow(requestKey, row, command);
    }
  }

  private void putRow(String key, RequestRow.Builder row, Command command) {
    rows.putRow(key, row, command.getTimeMillis() + RETENTION.toMillis());
  }

  private ProjectView getProject() {
    return new ProjectView(tables, site);
  }

  private void refuseIfPresent(Optional<Attempt> unanswered) {
    if (unanswered.isPresent()) {
      throw new RefusedException(toRefusal(getProject(), unanswered.get()));
    }
  }

  private static Refusal toRefusal(ProjectView project, Attempt unanswered) {
    Refusal.Builder refusal =
        Refusal.newBuilder()
            .setCode(Code.ATTEMPT_UNANSWERED)
            .setMessage("an earlier attempt of this request may still take effect")
            .setOwner(unanswered.getCallee())
            .setAttemptId(unanswered.getId());
    if (unanswered.getAbandoned()) {
      refusal.setDetail(Detail.ATTEMPT_ABANDONED);
    } else if (!isCancelable(project, unanswered)) {
      refusal.setDetail(Detail.CALLEE_SEALED);
    }
    return refusal.build();
  }
}

package dev.legate.core.routing;

import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.AttemptOffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Refusal.Detail;
import dev.legate.core.proto.RequestStep;
import dev.legate.core.request.RepeatableIds;
import dev.legate.core.request.RequestTable;
import dev.legate.core.request.RequestView;
import dev.legate.core.routing.RoutingStep.Answer;
import dev.legate.core.routing.RoutingStep.Cancel;
import dev.legate.core.routing.RoutingStep.Perform;
import dev.legate.core.routing.RoutingStep.Prepare;
import dev.legate.core.routing.RoutingStep.ReadProgress;
import dev.legate.core.routing.RoutingStep.RequireLink;
import dev.legate.core.routing.RoutingStep.ReturnLeases;
import dev.legate.core.routing.RoutingStep.Send;
import dev.legate.core.routing.RoutingStep.Submit;
import dev.legate.core.routing.RoutingStep.Unknown;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Takes one request to the site that can accept it, without I/O, so that nodes and the simulator
 * run the same decisions. The local state machine always decides first, so none of them rests on a
 * cached view of the leases.
 */
public final class Routing {
  private static final int MAX_ROUND_COUNT = 8;

  /** With these, the callee does not answer, or a repeat of the request has taken over. */
  private static final Set<Code> CODES_WITHOUT_CANCELLATION =
      Set.of(Code.SITE_DISCONNECTED, Code.UNAVAILABLE, Code.ATTEMPT_CANCELED);

  /** What a routing needs to know about its site. */
  public interface Environment {
    String getSite();

    /** Returns an ID that no node has returned before. */
    String createAttemptId();

    /** Returns a hint: a wrong answer costs one commit. */
    List<String> listUnreachablePeers();
  }

  private final Environment environment;
  private final Set<String> borrowedScopes = new LinkedHashSet<>();
  private Command command;
  private int roundCount;

  public Routing(Environment environment, Command command) {
    this.environment = environment;
    this.command = command;
  }

  public Command getCommand() {
    return command;
  }

  /** Lets a {@link Prepare} action replace a payload that it has checked again. */
  public void replaceObjects(ObjectPayload objects) {
    command = command.toBuilder().setObjects(objects).build();
  }

  /** Runs the command at its owner. */
  public RoutingStep executeCommand() {
    return startRound(new Perform(new Submit(offerAttempt()), this::handleEvaluation));
  }

  /** Sends the request to {@code callee}, which creates the command itself. */
  public RoutingStep callSite(String callee) {
    Refusal notOwner = Refusal.newBuilder().setOwner(callee).build();
    return startRound(beginAttempt(callee, notOwner, () -> callSite(callee), this::answer));
  }

  /** Sends a call that stores no attempt, because its handler tolerates repeats. */
  public static RoutingStep callIdempotent(String callee) {
    Send send =
        new Send(Attempt.newBuilder().setCallee(callee).build(), Refusal.getDefaultInstance());
    return sendUntilAnswered(
        send, /* replyLost= */ false, Answer::new, refusal -> reportLostReply(callee, refusal));
  }

  /** Refuses all further commands of a push or of another site's attempt, here and elsewhere. */
  public RoutingStep closeRequest(String reason) {
    return submitStep(
        RequestStep.newBuilder().setCloseWithReason(reason),
        closed -> closed.hasRefusal() ? new Answer(closed) : settleAttempt(closed));
  }

  /** Answers with {@code result}, unless it is a refusal that another attempt contradicts. */
  public RoutingStep answer(CommandResult result) {
    // A push returns its loans in its own record, which must not wait behind a backlog.
    if (!borrowedScopes.isEmpty()
        && (result.hasRefusal() || command.hasPush() || command.hasClaimBranch())) {
      return returnLeases(result);
    }
    // A push is closed as a whole, and the calling site speaks for its own attempts.
    return result.hasRefusal()
            && RepeatableIds.isRepeatable(command.getRequestId())
            && command.getAttemptId().isEmpty()
        ? settleAttempt(result)
        : new Answer(result);
  }

  private RoutingStep returnLeases(CommandResult result) {
    List<String> scopes = List.copyOf(borrowedScopes);
    borrowedScopes.clear();
    return new Perform(
        new ReturnLeases(scopes),
        returned ->
            returned.hasRefusal() && result.hasRefusal()
                ? new Unknown(
                    "%s is still on loan: %s"
                        .formatted(scopes.getFirst(), returned.getRefusal().getMessage()))
                : answer(result));
  }

  private RoutingStep startRound(RoutingStep first) {
    if (++roundCount <= MAX_ROUND_COUNT) {
      return first;
    }
    CommandResult.Builder result = CommandResult.newBuilder().setSite(environment.getSite());
    result
        .getRefusalBuilder()
        .setCode(Code.OVERLOADED)
        .setMessage(
            "ownership changed %d times during the request; try again".formatted(MAX_ROUND_COUNT));
    return answer(result.build());
  }

  /** Lets the commit that finds another owner also store the attempt that goes there. */
  private Command offerAttempt() {
    Command.Builder offering = command.toBuilder();
    AttemptOffer.Builder offer = offering.getAttemptOfferBuilder();
    if (RequestView.isRepeatable(command)) {
      offer
          .setId(environment.createAttemptId())
          .addAllExcludedPeers(environment.listUnreachablePeers());
    }
    if (command.hasForwarding()) {
      offer.addExcludedPeers(command.getForwarding().getSite());
    }
    return offering.build();
  }

  private RoutingStep handleEvaluation(CommandResult result) {
    if (!result.hasRefusal()) {
      return answer(result);
    }
    Refusal refusal = result.getRefusal();
    return switch (refusal.getCode()) {
      case NOT_OWNER -> canForward(refusal) ? forward(refusal) : answer(result);
      case ATTEMPT_UNANSWERED ->
          refusal.getDetail() == Detail.ATTEMPT_ABANDONED
              ? new Unknown(RequestTable.AWAITING_RESCUE_MESSAGE)
              : cancelAttempt(refusal, this::executeCommand);
      case LEASE_REQUIRED, PROJECT_UNKNOWN, NUMBERS_EXHAUSTED, PRUNE_EPOCH_CHANGED ->
          new Perform(new Prepare(refusal), prepared -> handlePreparation(refusal, prepared));
      default -> answer(result);
    };
  }

  private RoutingStep handlePreparation(Refusal cause, CommandResult prepared) {
    if (prepared.hasRefusal()) {
      return answer(prepared);
    }
    borrowedScopes.addAll(cause.getRequiredScopesList());
    return executeCommand();
  }

  /** A forwarded command never goes back towards its sender, which follows the handoff itself. */
  private boolean canForward(Refusal notOwner) {
    return !command.hasForwarding()
        || (isPrimary(notOwner) && !notOwner.getOwner().equals(command.getForwarding().getSite()));
  }

  private RoutingStep forward(Refusal notOwner) {
    String peer = isPrimary(notOwner) ? notOwner.getOwner() : notOwner.getPrimary();
    return beginAttempt(peer, notOwner, this::executeCommand, this::handleForwardReply);
  }

  private RoutingStep handleForwardReply(CommandResult result) {
    // The lease has moved on, or the owner has pruned objects that the next round will send.
    Code code = result.getRefusal().getCode();
    return code == Code.NOT_OWNER || code == Code.PRUNE_EPOCH_CHANGED
        ? executeCommand()
        : answer(result);
  }

  private RoutingStep beginAttempt(
      String callee,
      Refusal notOwner,
      Supplier<RoutingStep> nextRound,
      Function<CommandResult, RoutingStep> onReply) {
    Attempt.Builder attempt =
        Attempt.newBuilder().setRequestId(command.getRequestId()).setCallee(callee);
    if (!RequestView.isRepeatable(command) || !notOwner.getAttemptId().isEmpty()) {
      return sendAttempt(
          new Send(attempt.setId(notOwner.getAttemptId()).build(), notOwner), nextRound, onReply);
    }
    attempt.setId(environment.createAttemptId());
    RoutingStep begin =
        submitStep(
            RequestStep.newBuilder().setBeginAttempt(attempt),
            begun -> {
              if (begun.getRefusal().getCode() == Code.ATTEMPT_UNANSWERED) {
                return cancelAttempt(begun.getRefusal(), nextRound);
              }
              // This step lacks the updates, whose refs decide whether a copy is acknowledged.
              if (begun.getUnconfirmedCopy()) {
                return nextRound.get();
              }
              return begun.hasRefusal() || begun.getSequence() > 0
                  ? answer(begun)
                  : sendAttempt(new Send(attempt.build(), notOwner), nextRound, onReply);
            });
    return new Perform(new RequireLink(notOwner), link -> link.hasRefusal() ? answer(link) : begin);
  }

  private RoutingStep sendAttempt(
      Send send, Supplier<RoutingStep> nextRound, Function<CommandResult, RoutingStep> onReply) {
    return sendUntilAnswered(
        send,
        /* replyLost= */ false,
        reply -> handleReply(send.attempt(), reply, onReply),
        refusal -> resolveLostReply(send.attempt(), refusal, nextRound));
  }

  /** {@code onAmbiguousRefusal} takes a refusal that does not speak for an earlier send. */
  private static RoutingStep sendUntilAnswered(
      Send send,
      boolean replyLost,
      Function<CommandResult, RoutingStep> onReply,
      Function<Refusal, RoutingStep> onAmbiguousRefusal) {
    return new Perform(
        send,
        reply ->
            switch (reply.getRefusal().getDetail()) {
              case NOT_EXECUTED -> sendUntilAnswered(send, replyLost, onReply, onAmbiguousRefusal);
              case REPLY_LOST ->
                  sendUntilAnswered(send, /* replyLost= */ true, onReply, onAmbiguousRefusal);
              default ->
                  replyLost && reply.hasRefusal()
                      ? onAmbiguousRefusal.apply(reply.getRefusal())
                      : onReply.apply(reply);
            });
  }

  private RoutingStep handleReply(
      Attempt attempt, CommandResult reply, Function<CommandResult, RoutingStep> onReply) {
    if (reply.getRefusal().getCode() == Code.ATTEMPT_CANCELED) {
      return new Unknown(reply.getRefusal().getMessage());
    }
    // At the user's site, the commit that applies the record also ends the attempt.
    boolean isEnded =
        reply.getSequence() > 0 && command.getAttemptId().isEmpty() && !command.hasForwarding();
    return attempt.getId().isEmpty() || isEnded
        ? onReply.apply(reply)
        : endAttempt(attempt.getId(), _ -> onReply.apply(reply));
  }

  /** A callee that answers can cancel the attempt, after which the next round finds its effect. */
  private RoutingStep resolveLostReply(
      Attempt attempt, Refusal refusal, Supplier<RoutingStep> nextRound) {
    return attempt.getId().isEmpty() || CODES_WITHOUT_CANCELLATION.contains(refusal.getCode())
        ? reportLostReply(attempt.getCallee(), refusal)
        : cancelAttempt(
            Refusal.newBuilder()
                .setOwner(attempt.getCallee())
                .setAttemptId(attempt.getId())
                .build(),
            nextRound);
  }

  /**
   * Answers once no attempt is outstanding: with the request's record, or else {@code fallback}.
   */
  private RoutingStep settleAttempt(CommandResult fallback) {
    // A linearizable read would wait for an unavailable shard a second time.
    boolean isAvailable = fallback.getRefusal().getCode() != Code.UNAVAILABLE;
    return new Perform(
        new ReadProgress(isAvailable),
        progress -> {
          if (!progress.hasRefusal()) {
            return new Answer(progress.getSequence() > 0 ? progress : fallback);
          }
          if (progress.getRefusal().getDetail() == Detail.ATTEMPT_ABANDONED) {
            // The site that cancels its attempt here abandons it too.
            return command.getAttemptId().isEmpty()
                ? reportAbandoned(fallback)
                : new Answer(progress);
          }
          return isAvailable && ++roundCount <= MAX_ROUND_COUNT
              ? cancelAttempt(progress.getRefusal(), () -> settleAttempt(fallback))
              : reportUnanswered(fallback);
        });
  }

  private RoutingStep cancelAttempt(Refusal unanswered, Supplier<RoutingStep> next) {
    String attemptId = unanswered.getAttemptId();
    Function<CommandResult, RoutingStep> onEnded =
        ended -> ended.hasRefusal() ? reportUnanswered(ended) : next.get();
    RoutingStep abandon =
        submitStep(RequestStep.newBuilder().setAbandonAttemptId(attemptId), onEnded);
    if (unanswered.getDetail() == Detail.CALLEE_SEALED) {
      return abandon;
    }
    return new Perform(
        new Cancel(unanswered.getOwner(), attemptId),
        canceled -> {
          if (canceled.getRefusal().getDetail() == Detail.ATTEMPT_ABANDONED) {
            return abandon;
          }
          return canceled.hasRefusal()
              ? reportUnanswered(canceled)
              : endAttempt(attemptId, onEnded);
        });
  }

  private RoutingStep endAttempt(String attemptId, Function<CommandResult, RoutingStep> next) {
    return submitStep(RequestStep.newBuilder().setEndAttemptId(attemptId), next);
  }

  private RoutingStep submitStep(
      RequestStep.Builder step, Function<CommandResult, RoutingStep> next) {
    return new Perform(
        new Submit(command.toBuilder().clearObjects().setRequestStep(step).build()), next);
  }

  private boolean isPrimary(Refusal notOwner) {
    return environment.getSite().equals(notOwner.getPrimary());
  }

  private static RoutingStep reportLostReply(String callee, Refusal cause) {
    return new Unknown(
        "%s may have received the request, but %s".formatted(callee, cause.getMessage()),
        Optional.of(cause));
  }

  private static RoutingStep reportAbandoned(CommandResult fallback) {
    return new Unknown(
        "an earlier attempt of this request may have reached a site that was sealed since, and takes effect if that site's writes are rescued"
            + (fallback.hasRefusal()
                ? "; this attempt failed: " + fallback.getRefusal().getMessage()
                : ""));
  }

  private static RoutingStep reportUnanswered(CommandResult cause) {
    return new Unknown(
        "an earlier attempt of this request may still take effect: "
            + cause.getRefusal().getMessage());
  }
}

package dev.legate.federation.write;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RequestStep;
import dev.legate.core.request.RepeatableIds;
import dev.legate.core.request.RequestView;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Links;
import dev.legate.federation.site.LocalSite;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps the {@link dev.legate.core.request.RequestTable} current around the calls that write at
 * other sites. The caller stores an attempt before it sends it. If no answer comes, a repeat has
 * the callee cancel it, so it either precedes the cancellation in the callee's log or is refused.
 */
public final class RemoteAttempts {
  private static final SiteMethod<StringValue, Empty> CANCEL =
      new SiteMethod<>("CancelAttempt", StringValue.parser(), Empty.parser());

  /** The attempt of another site whose handler the current thread runs. */
  private static final ScopedValue<Attempt> SERVED_ATTEMPT = ScopedValue.newInstance();

  private final LocalSite site;
  private final Links links;
  private final SiteCalls calls;

  public RemoteAttempts(LocalSite site, Links links, SiteCalls calls) {
    this.site = site;
    this.links = links;
    this.calls = calls;
    calls.register(CANCEL, (_, projectId, attemptId) -> serveCancellation(projectId, attemptId));
  }

  /**
   * Runs {@code call} as the only outstanding attempt of {@code request}, unless that has a result.
   *
   * @param call returns once this site has applied the callee's record, or throws its refusal
   * @throws RefusedException with {@code ATTEMPT_UNANSWERED} if {@link #settleAttempt} is due
   */
  public CommandResult runAttempt(
      Command request, String callee, Function<Attempt, CommandResult> call) {
    if (!RequestView.isRepeatable(request)) {
      return call.apply(Attempt.getDefaultInstance());
    }
    var _ = links.requireConnected(callee);
    Attempt attempt =
        Attempt.newBuilder()
            .setId(UUID.randomUUID().toString())
            .setRequestId(request.getRequestId())
            .setCallee(callee)
            .build();
    CommandResult earlier = commitStep(request, RequestStep.newBuilder().setBeginAttempt(attempt));
    if (earlier.getSequence() > 0) {
      return earlier;
    }
    CommandResult result;
    try {
      result = call.apply(attempt);
    } catch (RefusedException e) {
      if (e.getCode() == Code.ATTEMPT_CANCELED) {
        throw new OutcomeUnknownException(e.getRefusal().getMessage());
      }
      endAttempt(request, attempt);
      throw e;
    }
    // Otherwise the commit that applied the record has ended the attempt.
    if (result.getSequence() == 0 || !request.getAttemptId().isEmpty()) {
      site.tasks().start("end an attempt", () -> endAttempt(request, attempt));
    }
    return result;
  }

  /**
   * Returns once no earlier attempt of {@code request} can take effect at another site, and this
   * site has applied the record of one that did.
   *
   * @throws OutcomeUnknownException if the other site does not confirm that
   */
  public void settleAttempt(Command request) {
    if (RequestView.isRepeatable(request)) {
      site.read(request.getProjectId(), view -> view.requests().findUnanswered(request))
          .ifPresent(attempt -> cancelAttempt(request, attempt));
    }
  }

  /** Throws {@link OutcomeUnknownException} if {@code refusal} cannot speak for every attempt. */
  public void requireAnswered(Command request, Refusal refusal) {
    if (!RepeatableIds.isRepeatable(request.getRequestId()) || !request.getAttemptId().isEmpty()) {
      return;
    }
    // A linearizable read would wait for an unavailable shard a second time.
    if (refusal.getCode() != Code.UNAVAILABLE) {
      settleAttempt(request);
    }
    if (site.readStale(
        request.getProjectId(),
        view ->
            view.requests().findUnanswered(request).isPresent()
                || view.requests().findPosition(request.getRequestId()).isPresent())) {
      throw createUnknownOutcome(refusal);
    }
  }

  /** Refuses all further commands of a push or of another site's attempt, here and elsewhere. */
  public void closeRequest(Command request, String reason) {
    commitStep(request, RequestStep.newBuilder().setCloseWithReason(reason));
    settleAttempt(request);
  }

  /** At the callee: runs {@code handler}, whose commands belong to {@code attempt}. */
  static <T> T serveAttempt(Attempt attempt, Supplier<T> handler) {
    return ScopedValue.where(SERVED_ATTEMPT, attempt).call(handler::get);
  }

  /** Sets the attempt ID if {@code command} belongs to the attempt that this thread serves. */
  static void stampAttempt(Command.Builder command) {
    if (SERVED_ATTEMPT.isBound()
        && SERVED_ATTEMPT.get().getRequestId().equals(command.getRequestId())) {
      command.setAttemptId(SERVED_ATTEMPT.get().getId());
    }
  }

  private void cancelAttempt(Command request, Attempt attempt) {
    try {
      // A retired site cannot answer, and its late records are only rescued.
      if (!site.topology().listRetiredSites().contains(attempt.getCallee())) {
        calls.call(
            attempt.getCallee(), request.getProjectId(), CANCEL, StringValue.of(attempt.getId()));
      }
      endAttempt(request, attempt);
    } catch (RefusedException e) {
      throw createUnknownOutcome(e.getRefusal());
    }
  }

  private Empty serveCancellation(long projectId, StringValue attemptId) {
    // A restored site may have yet to receive back the record that it wrote for the attempt.
    site.requireReadable();
    closeRequest(
        Command.newBuilder().setProjectId(projectId).setAttemptId(attemptId.getValue()).build(),
        "a repeat of this request has canceled this attempt");
    return Empty.getDefaultInstance();
  }

  private void endAttempt(Command request, Attempt attempt) {
    commitStep(request, RequestStep.newBuilder().setEndAttemptId(attempt.getId()));
  }

  @CanIgnoreReturnValue
  private CommandResult commitStep(Command request, RequestStep.Builder step) {
    Command.Builder command = request.toBuilder().clearObjects().setRequestStep(step);
    return requireAccepted(
        site.cluster().submit(command.setTimeMillis(site.clock().millis()).build()));
  }

  private static OutcomeUnknownException createUnknownOutcome(Refusal refusal) {
    return new OutcomeUnknownException(
        "an earlier attempt of this request may still take effect: " + refusal.getMessage());
  }
}

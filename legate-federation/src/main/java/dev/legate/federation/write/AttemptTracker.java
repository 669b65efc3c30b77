package dev.legate.federation.write;

import static dev.legate.core.RefusedException.requireAccepted;

import dev.legate.cluster.ProjectHandle;
import dev.legate.core.Attempts;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.RepeatableIds;
import dev.legate.federation.proto.Attempt;
import dev.legate.federation.site.LocalSite;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps a repeated request from being refused while an earlier attempt may still take effect at
 * another site. The caller stores each attempt before it sends it, and deletes it once answered.
 * The callee stores the attempts that a repeat supersedes before it evaluates the repeat, so each
 * of them either precedes the repeat in the log or is refused by the state machine.
 */
public final class AttemptTracker {
  /** The attempt of another site whose handler the current thread runs. */
  private static final ScopedValue<Attempt> SERVED_ATTEMPT = ScopedValue.newInstance();

  /** Precedes the peer in an attempt ID. IDs of format version 2 name no peer. */
  private static final String PEER_SEPARATOR = "@";

  private final LocalSite site;

  public AttemptTracker(LocalSite site) {
    this.site = site;
  }

  /** Throws {@link OutcomeUnknownException} if {@code refusal} cannot speak for every attempt. */
  public void requireAnswered(long projectId, String requestId, Refusal refusal) {
    if (!RepeatableIds.isRepeatable(requestId)) {
      return;
    }
    Function<ProjectView, Boolean> query =
        view ->
            !new Attempts(view).listUnanswered(requestId).isEmpty()
                || view.log().findResult(requestId).isPresent();
    // A linearizable read would wait for an unavailable shard a second time.
    boolean mayTakeEffect =
        refusal.getCode() == Code.UNAVAILABLE
            ? site.readStale(projectId, query)
            : site.read(projectId, query);
    if (mayTakeEffect) {
      throw new OutcomeUnknownException(
          "an earlier attempt of this request may still take effect: " + refusal.getMessage());
    }
  }

  /**
   * Stores a new attempt that goes to {@code peer}.
   *
   * @param parentId the attempt that the new one passes on, or empty. Refuses if it is superseded.
   */
  Attempt beginAttempt(long projectId, String requestId, String peer, String parentId) {
    String attemptId = UUID.randomUUID() + PEER_SEPARATOR + peer;
    // A peer cannot stop an attempt that went to another one.
    List<String> earlierIds =
        site.read(projectId, view -> new Attempts(view).listUnanswered(requestId)).stream()
            .filter(id -> id.endsWith(PEER_SEPARATOR + peer) || !id.contains(PEER_SEPARATOR))
            .toList();
    LocalWrite start =
        site.readStale(
            projectId,
            view -> new Attempts(view).planStart(requestId, attemptId, site.clock().millis()));
    commitWrite(projectId, start, parentId);
    return Attempt.newBuilder()
        .setRequestId(requestId)
        .setId(attemptId)
        .addAllSupersededIds(earlierIds)
        .build();
  }

  /** Deletes the attempt, and with {@code answered} also the attempts that it superseded. */
  void endAttempt(long projectId, Attempt attempt, boolean answered) {
    List<String> attemptIds = new ArrayList<>(List.of(attempt.getId()));
    if (answered) {
      attemptIds.addAll(attempt.getSupersededIdsList());
    }
    commitWrite(
        projectId, Attempts.planEnd(attempt.getRequestId(), attemptIds), /* attemptId= */ "");
  }

  /**
   * At the callee: supersedes the earlier attempts, and runs {@code handler} as {@code attempt}.
   */
  <T> T serveAttempt(long projectId, Attempt attempt, Supplier<T> handler) {
    if (attempt.getId().isEmpty()) {
      return handler.get();
    }
    LocalWrite supersession;
    try (ProjectHandle project = site.cluster().readStale(projectId)) {
      Attempts attempts = new Attempts(project.view());
      // The state machine decides. This only saves the handler's preparations, such as a recall.
      attempts.requireNotSuperseded(attempt.getId());
      supersession =
          attempts.planSupersession(attempt.getSupersededIdsList(), site.clock().millis());
    }
    if (supersession.getMutationsCount() > 0) {
      commitWrite(projectId, supersession, attempt.getId());
    }
    try {
      return ScopedValue.where(SERVED_ATTEMPT, attempt).call(handler::get);
    } catch (RefusedException e) {
      // The primary may have relayed an earlier attempt to a third site.
      requireAnswered(projectId, attempt.getRequestId(), e.getRefusal());
      throw e;
    }
  }

  /** Sets the attempt ID if {@code command} belongs to the attempt that this thread serves. */
  static void stampAttempt(Command.Builder command) {
    if (SERVED_ATTEMPT.isBound()
        && SERVED_ATTEMPT.get().getRequestId().equals(command.getRequestId())) {
      command.setAttemptId(SERVED_ATTEMPT.get().getId());
    }
  }

  private void commitWrite(long projectId, LocalWrite write, String attemptId) {
    Command command =
        Command.newBuilder()
            .setProjectId(projectId)
            .setAttemptId(attemptId)
            .setLocalWrite(write)
            .build();
    requireAccepted(site.cluster().submit(command));
  }
}

package dev.legate.server.git;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Lists;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Turns the checked updates of one push into commands. A command is all-or-nothing and has one
 * owner, so a non-atomic push is split by owner and repeated without the refs that were refused.
 */
final class PushOperation {
  /** Keeps a command far below the size limit of a log entry, even with the longest ref names. */
  private static final int MAX_UPDATES_PER_COMMAND = 1000;

  /** Bounds how often a push is split while leases keep moving. */
  private static final int MAX_SPLIT_DEPTH = 8;

  /** Receives the final outcome of every update. */
  interface Listener {
    void onAccepted(List<RefUpdate> updates, CommandResult result);

    void onRefused(RefUpdate update, Refusal refusal);

    void onOutcomeUnknown(List<RefUpdate> updates, OutcomeUnknownException exception);
  }

  private final Function<Command, CommandResult> executor;
  private final UnaryOperator<Command> payloadReducer;

  private final boolean atomic;
  private final Listener listener;
  private final Command template;
  private int commandCount;
  private boolean hasAcceptedCommand;

  /**
   * {@code template} has the project, the actor, the objects, the flags of the push and the prefix
   * of the request IDs.
   */
  PushOperation(
      Function<Command, CommandResult> executor,
      UnaryOperator<Command> payloadReducer,
      Command template,
      Listener listener) {
    this.executor = executor;
    this.payloadReducer = payloadReducer;

    this.template = template;
    this.atomic = template.getPush().getAtomic();
    this.listener = listener;
  }

  void submitAll(List<RefUpdate> updates) {
    for (List<RefUpdate> group :
        Lists.partition(updates, atomic ? updates.size() : MAX_UPDATES_PER_COMMAND)) {
      submitCommand(group, 1);
    }
  }

  private void submitCommand(List<RefUpdate> updates, int depth) {
    Command command =
        template.toBuilder()
            .setRequestId(template.getRequestId() + "." + commandCount++)
            .setPush(template.getPush().toBuilder().addAllUpdates(updates))
            .build();
    CommandResult result;
    try {
      result =
          RefusedException.requireAccepted(
              executor.apply(hasAcceptedCommand ? payloadReducer.apply(command) : command));
    } catch (OutcomeUnknownException e) {
      listener.onOutcomeUnknown(updates, e);
      return;
    } catch (RefusedException e) {
      handleRefusal(updates, e.getRefusal(), depth);
      return;
    }
    hasAcceptedCommand = true;
    listener.onAccepted(updates, result);
  }

  private void handleRefusal(List<RefUpdate> updates, Refusal refusal, int depth) {
    Map<String, Refusal> causesByName =
        refusal.getCausesList().stream()
            .collect(toMap(Refusal::getSubject, cause -> cause, (first, _) -> first));
    boolean maySplit = depth < MAX_SPLIT_DEPTH && !atomic;
    if (refusal.getCode() == Refusal.Code.MIXED_OWNERS) {
      if (maySplit) {
        submitByOwner(updates, causesByName, depth + 1);
      } else {
        refuseAll(updates, refusal);
      }
      return;
    }
    List<RefUpdate> remaining = new ArrayList<>();
    for (RefUpdate update : updates) {
      Refusal cause = causesByName.get(update.getName());
      if (cause == null) {
        remaining.add(update);
      } else {
        listener.onRefused(update, cause);
      }
    }
    if (maySplit && !remaining.isEmpty() && remaining.size() < updates.size()) {
      submitCommand(remaining, depth + 1);
    } else {
      refuseAll(remaining, refusal);
    }
  }

  private void submitByOwner(
      List<RefUpdate> updates, Map<String, Refusal> causesByName, int depth) {
    Map<String, List<RefUpdate>> updatesByOwner =
        updates.stream()
            .collect(
                groupingBy(
                    update ->
                        causesByName
                            .getOrDefault(update.getName(), Refusal.getDefaultInstance())
                            .getOwner(),
                    LinkedHashMap::new,
                    Collectors.toList()));
    for (List<RefUpdate> group : updatesByOwner.values()) {
      submitCommand(group, depth);
    }
  }

  private void refuseAll(List<RefUpdate> updates, Refusal refusal) {
    updates.forEach(update -> listener.onRefused(update, refusal));
  }
}

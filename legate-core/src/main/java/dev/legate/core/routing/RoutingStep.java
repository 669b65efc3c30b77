package dev.legate.core.routing;

import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** What a {@link Routing} does next. */
public sealed interface RoutingStep {
  /** The request is acknowledged or refused. */
  record Answer(CommandResult result) implements RoutingStep {}

  /** The request may or may not take effect. */
  record Unknown(String reason, Optional<Refusal> cause) implements RoutingStep {
    Unknown(String reason) {
      this(reason, Optional.empty());
    }
  }

  /**
   * The driver performs {@code action} and passes its result or refusal to {@code next}. If the
   * action's outcome is unknown, so is that of the request.
   */
  record Perform(Action action, Function<CommandResult, RoutingStep> next) implements RoutingStep {}

  /** An operation that needs I/O. */
  sealed interface Action {}

  /** Commits {@code command} at this site. */
  record Submit(Command command) implements Action {}

  /**
   * Removes the cause of {@code refusal}, such as a missing lease. It refuses only without effect.
   */
  record Prepare(Refusal refusal) implements Action {}

  /** Ends the loans of {@code scopes}, and refuses unless their owners confirm that. */
  record ReturnLeases(List<String> scopes) implements Action {}

  /** Refuses unless this site is connected to the owner that {@code notOwner} names. */
  record RequireLink(Refusal notOwner) implements Action {}

  /**
   * Sends the request once to the attempt's callee, and applies the records that its reply names.
   */
  record Send(Attempt attempt, Refusal notOwner) implements Action {}

  /** Has {@code callee} close the attempt, and applies the records that its reply names. */
  record Cancel(String callee, String attemptId) implements Action {}

  /** Reads {@link dev.legate.core.request.RequestTable#getProgress}. */
  record ReadProgress(boolean linearizable) implements Action {}
}

package dev.legate.federation.write;

import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.routing.RoutingStep;
import java.util.function.Function;

/** The loop in which a request follows its owner, and is sent again after a failure. */
final class RoutingLoop {
  private RoutingLoop() {}

  /** Has {@code performer} run each action from {@code first} on. It may throw a refusal. */
  static CommandResult runSteps(
      String site, RoutingStep first, Function<RoutingStep.Action, CommandResult> performer) {
    RoutingStep step = first;
    while (true) {
      switch (step) {
        case RoutingStep.Answer answer -> {
          return answer.result();
        }
        case RoutingStep.Unknown unknown ->
            throw unknown
                .cause()
                .map(cause ->
                    new OutcomeUnknownException(unknown.reason(), new RefusedException(cause)))
                .orElseGet(() -> new OutcomeUnknownException(unknown.reason()));
        case RoutingStep.Perform perform -> {
          CommandResult result;
          try {
            result = performer.apply(perform.action());
          } catch (RefusedException e) {
            result = e.toResult(site);
          }
          step = perform.next().apply(result);
        }
      }
    }
  }
}

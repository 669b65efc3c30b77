package dev.legate.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Command.KindCase;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.request.RepeatableIds;
import dev.legate.federation.Federation;
import java.lang.reflect.InvocationHandler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DefaultBranchesTest {
  private final List<KindCase> executedKinds = new ArrayList<>();

  @Test
  void refusedAttemptStopsItsRepeatsBeforeItRemovesTheRule() {
    removeAddedRule(CommandResult.getDefaultInstance());

    assertThat(executedKinds).containsExactly(KindCase.REQUEST_STEP, KindCase.UNPROTECT_PATTERN);
  }

  @Test
  void refusedAttemptKeepsTheRuleOfASuccessfulRepeat() {
    CommandResult refusal =
        new RefusedException(Code.CONFLICT, "the request has an effect").toResult("frankfurt");

    assertThatThrownBy(() -> removeAddedRule(refusal)).isInstanceOf(OutcomeUnknownException.class);

    assertThat(executedKinds).doesNotContain(KindCase.UNPROTECT_PATTERN);
  }

  /** {@code closeResult} answers the command that stores the request's refusal. */
  private void removeAddedRule(CommandResult closeResult) {
    Federation federation =
        Reflection.newProxy(
            Federation.class,
            (proxy, method, arguments) -> {
              if (method.isDefault()) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
              }
              Command command = (Command) arguments[0];
              executedKinds.add(command.getKindCase());
              return command.hasRequestStep() ? closeResult : CommandResult.getDefaultInstance();
            });
    DefaultBranches.removeAddedRule(
        federation,
        Command.newBuilder().setProjectId(1).setUnprotectPattern("trunk").build(),
        RepeatableIds.deriveId("key"),
        new RefusedException(Code.ALREADY_EXISTS, "the name is taken"));
  }
}

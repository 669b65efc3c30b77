package dev.legate.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Forwarding;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Refusal.Detail;
import dev.legate.core.request.RepeatableIds;
import dev.legate.core.request.RequestTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Forwards a push from the replica, over a link whose faults each test lists. */
class RoutingTest extends TwoSiteFixture {
  private final Command push =
      bangalore.buildPush("main", 2).setRequestId(RepeatableIds.deriveId("push")).build();
  private final Queue<Function<Command.Builder, CommandResult>> faultySends = new ArrayDeque<>();
  private final List<Command.Builder> sentCommands = new ArrayList<>();
  private final List<Class<?>> actions = new ArrayList<>();

  @Test
  void forwardsAfterOneLocalCommit() {
    assertThat(getAnswer().getSite()).isEqualTo("frankfurt");
    assertThat(actions).containsExactly(RoutingStep.Submit.class, RoutingStep.Send.class);
  }

  @Test
  void resendAfterLostReplyReturnsTheFirstResult() {
    faultySends.add(command -> {
      frankfurt.accept(command);
      return refuse(Code.UNAVAILABLE, Detail.REPLY_LOST);
    });

    assertThat(getAnswer().hasRefusal()).isFalse();
    assertThat(bangalore.view().refs().listHistory("refs/heads/main", 1, 10)).hasSize(2);
  }

  @Test
  void cutAfterUndeliveredSendIsARefusal() {
    faultySends.add(_ -> refuse(Code.UNAVAILABLE, Detail.NOT_EXECUTED));
    faultySends.add(_ -> refuse(Code.SITE_DISCONNECTED, Detail.NO_DETAIL));

    assertThat(getAnswer().getRefusal().getCode()).isEqualTo(Code.SITE_DISCONNECTED);
  }

  @Test
  void cutAfterAnyLostReplyLeavesTheOutcomeUnknown() {
    faultySends.add(_ -> refuse(Code.UNAVAILABLE, Detail.REPLY_LOST));
    faultySends.add(_ -> refuse(Code.UNAVAILABLE, Detail.NOT_EXECUTED));
    faultySends.add(_ -> refuse(Code.SITE_DISCONNECTED, Detail.NO_DETAIL));

    assertThat(runRouting()).isInstanceOf(RoutingStep.Unknown.class);
  }

  @Test
  void refusalAfterLostReplyAlsoStopsTheFirstSend() {
    frankfurt.accept(frankfurt.buildPush("main", 3));
    faultySends.add(_ -> refuse(Code.UNAVAILABLE, Detail.REPLY_LOST));

    assertThat(getAnswer().getRefusal().getCode()).isEqualTo(Code.CONFLICT);

    frankfurt.accept(frankfurt.buildPush("main", 1));
    frankfurt.expectRefusal(sentCommands.getFirst(), Code.ATTEMPT_CANCELED);
  }

  private CommandResult getAnswer() {
    return ((RoutingStep.Answer) runRouting()).result();
  }

  private RoutingStep runRouting() {
    RoutingStep step = new Routing(new ReplicaEnvironment(), push).executeCommand();
    while (step instanceof RoutingStep.Perform perform) {
      actions.add(perform.action().getClass());
      CommandResult result = performAction(perform.action());
      frankfurt.deliverTo(bangalore);
      step = perform.next().apply(result);
    }
    return step;
  }

  private CommandResult performAction(RoutingStep.Action action) {
    return switch (action) {
      case RoutingStep.Submit submit -> bangalore.apply(submit.command().toBuilder());
      case RoutingStep.Send send -> {
        Command.Builder command =
            push.toBuilder()
                .setAttemptId(send.attempt().getId())
                .setForwarding(Forwarding.newBuilder().setSite("bangalore"));
        sentCommands.add(command);
        yield faultySends.isEmpty()
            ? frankfurt.apply(command)
            : faultySends.remove().apply(command);
      }
      case RoutingStep.Cancel cancel -> {
        Command.Builder command = Command.newBuilder().setAttemptId(cancel.attemptId());
        command.getRequestStepBuilder().setCloseWithReason("canceled");
        yield frankfurt.apply(command);
      }
      case RoutingStep.ReadProgress _ -> RequestTable.getProgress(bangalore.view(), push);
      default -> throw new AssertionError("Unexpected action: " + action);
    };
  }

  private static CommandResult refuse(Code code, Detail detail) {
    return CommandResult.newBuilder()
        .setRefusal(Refusal.newBuilder().setCode(code).setDetail(detail))
        .build();
  }

  private static final class ReplicaEnvironment implements Routing.Environment {
    private int attemptCount;

    @Override
    public String getSite() {
      return "bangalore";
    }

    @Override
    public String getPrimary() {
      return "frankfurt";
    }

    @Override
    public String createAttemptId() {
      return "attempt-" + attemptCount++;
    }

    @Override
    public List<String> listUnreachablePeers() {
      return List.of();
    }
  }
}

package dev.legate.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestFailovers;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Forwarding;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Refusal.Detail;
import dev.legate.core.request.RepeatableIds;
import dev.legate.core.request.RequestTable;
import dev.legate.core.site.Incarnations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Forwards a request from the replica, over a link whose faults each test lists. */
class RoutingTest extends TwoSiteFixture {
  private Command request =
      bangalore.buildPush("main", 2).setRequestId(RepeatableIds.deriveId("push")).build();
  private final Queue<Function<Command.Builder, CommandResult>> faultySends = new ArrayDeque<>();
  private final List<Command.Builder> sentCommands = new ArrayList<>();
  private final List<Class<?>> actions = new ArrayList<>();
  private final Routing.Environment environment = new ReplicaEnvironment();
  private boolean linkUp = true;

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

  @Test
  void repeatIsNotRefusedWhileARescueCanReplayItsFirstAttempt() {
    loseReplyAndPromoteBangalore();
    bangalore.accept(bangalore.buildPush("main", 3));

    assertThat(runRouting()).isInstanceOf(RoutingStep.Unknown.class);
    assertThat(runRouting()).as("second repeat").isInstanceOf(RoutingStep.Unknown.class);
  }

  @Test
  void repeatIsNotRefusedAfterTheCalleeHasRejoined() {
    loseReplyAndPromoteBangalore();
    bangalore.accept(bangalore.buildPush("main", 3));
    TestFailovers.rejoinSite(frankfurt, bangalore);

    assertThat(runRouting()).isInstanceOf(RoutingStep.Unknown.class);
  }

  @Test
  void repeatSucceedsWithoutTheSealedCallee() {
    loseReplyAndPromoteBangalore();

    assertThat(getAnswer().hasRefusal()).isFalse();
    assertThat(actions).doesNotContain(RoutingStep.Cancel.class);
  }

  @Test
  void repeatedCreationWaitsForTheRescueOfItsFirstAttempt() {
    frankfurt.accept(frankfurt.buildPush("topic", 2));
    frankfurt.deliverTo(bangalore);
    request = buildReviewCreation("topic");
    loseReplyAndPromoteBangalore();

    assertThat(runRouting()).isInstanceOf(RoutingStep.Unknown.class);
    assertThat(runRouting()).as("second repeat").isInstanceOf(RoutingStep.Unknown.class);

    CommandResult firstResult =
        frankfurt.view().log().findResult(request.getRequestId()).orElseThrow();
    TestFailovers.rejoinSite(frankfurt, bangalore);
    assertThat(getAnswer().getReviewsList()).hasSize(1).isEqualTo(firstResult.getReviewsList());
  }

  @Test
  void repeatedCreationRunsOnceTheRescueHasFoundNoFirstAttempt() {
    frankfurt.accept(frankfurt.buildPush("topic", 2));
    frankfurt.deliverTo(bangalore);
    request = buildReviewCreation("topic");
    faultySends.add(_ -> refuse(Code.UNAVAILABLE, Detail.REPLY_LOST));
    faultySends.add(_ -> refuse(Code.SITE_DISCONNECTED, Detail.NO_DETAIL));
    assertThat(runRouting()).isInstanceOf(RoutingStep.Unknown.class);
    linkUp = false;
    TestFailovers.promoteSite(bangalore, Incarnations.FIRST);
    assertThat(runRouting()).isInstanceOf(RoutingStep.Unknown.class);

    TestFailovers.rejoinSite(frankfurt, bangalore);

    assertThat(getAnswer().getReviewsList()).hasSize(1);
  }

  @Test
  void repeatProceedsButIsNotRefusedIfThePrimaryRelayedItToASealedSite() {
    faultySends.add(_ -> refuse(Code.UNAVAILABLE, Detail.REPLY_LOST));
    faultySends.add(_ -> refuse(Code.SITE_DISCONNECTED, Detail.NO_DETAIL));
    assertThat(runRouting()).isInstanceOf(RoutingStep.Unknown.class);
    Command.Builder relayed = sentCommands.getFirst().clone().clearKind();
    relayed.getRequestStepBuilder().getBeginAttemptBuilder().setId("relayed").setCallee("austin");
    frankfurt.accept(
        Command.newBuilder()
            .setJoinSites(
                JoinSites.newBuilder().addAllSites(List.of("frankfurt", "bangalore", "austin"))));
    frankfurt.accept(relayed);
    frankfurt.accept(Command.newBuilder().setRetireSite("austin"));
    frankfurt.accept(frankfurt.buildPush("main", 3));

    assertThat(runRouting()).isInstanceOf(RoutingStep.Unknown.class);
    frankfurt.accept(frankfurt.buildPush("main", 1));
    assertThat(getAnswer().hasRefusal()).isFalse();
  }

  private Command buildReviewCreation(String sourceBranch) {
    Command.Builder command = request.toBuilder();
    command
        .getReviewBuilder()
        .getCreateBuilder()
        .setSourceBranch(sourceBranch)
        .getPropertiesBuilder()
        .setTargetBranch("main")
        .setTitle("Title");
    return command.build();
  }

  private void loseReplyAndPromoteBangalore() {
    linkUp = false;
    faultySends.add(command -> {
      frankfurt.accept(command);
      return refuse(Code.UNAVAILABLE, Detail.REPLY_LOST);
    });
    faultySends.add(_ -> refuse(Code.SITE_DISCONNECTED, Detail.NO_DETAIL));
    assertThat(runRouting()).isInstanceOf(RoutingStep.Unknown.class);
    TestFailovers.promoteSite(bangalore, Incarnations.FIRST);
  }

  private CommandResult getAnswer() {
    return ((RoutingStep.Answer) runRouting()).result();
  }

  private RoutingStep runRouting() {
    RoutingStep step = new Routing(environment, request).executeCommand();
    while (step instanceof RoutingStep.Perform perform) {
      actions.add(perform.action().getClass());
      CommandResult result = performAction(perform.action());
      if (linkUp) {
        frankfurt.deliverTo(bangalore);
      }
      step = perform.next().apply(result);
    }
    return step;
  }

  private CommandResult performAction(RoutingStep.Action action) {
    return switch (action) {
      case RoutingStep.Submit submit -> bangalore.apply(submit.command().toBuilder());
      case RoutingStep.Send send -> {
        Command.Builder command =
            request.toBuilder()
                .setAttemptId(send.attempt().getId())
                .setForwarding(Forwarding.newBuilder().setSite("bangalore"));
        sentCommands.add(command);
        yield faultySends.isEmpty()
            ? frankfurt.apply(command)
            : faultySends.remove().apply(command);
      }
      case RoutingStep.Cancel cancel -> cancelAtFrankfurt(cancel.attemptId());
      case RoutingStep.ReadProgress _ -> RequestTable.getProgress(bangalore.view(), request);
      default -> throw new AssertionError("Unexpected action: " + action);
    };
  }

  private CommandResult cancelAtFrankfurt(String attemptId) {
    Command attempt = Command.newBuilder().setAttemptId(attemptId).build();
    RoutingStep step = new Routing(environment, attempt).closeRequest("canceled");
    while (step instanceof RoutingStep.Perform perform) {
      step =
          perform
              .next()
              .apply(
                  switch (perform.action()) {
                    case RoutingStep.Submit submit -> frankfurt.apply(submit.command().toBuilder());
                    case RoutingStep.ReadProgress _ ->
                        RequestTable.getProgress(frankfurt.view(), attempt);
                    default -> throw new AssertionError("Unexpected action: " + perform.action());
                  });
    }
    return ((RoutingStep.Answer) step).result();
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
    public String createAttemptId() {
      return "attempt-" + attemptCount++;
    }

    @Override
    public List<String> listUnreachablePeers() {
      return List.of();
    }
  }
}

package dev.legate.federation.write;

import com.google.common.base.Stopwatch;
import dev.legate.cluster.SiteLog;
import dev.legate.core.Messages;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Forwarding;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Refusal.Detail;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.routing.RoutingStep;
import dev.legate.core.stream.Streams;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.proto.CallRequest;
import dev.legate.federation.proto.CallResponse;
import dev.legate.federation.proto.ForwardResult;
import dev.legate.federation.proto.MissingContent;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.stream.Payloads;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** One attempt to run a command at the site that owns what it writes, in one round trip. */
final class Forward {
  static final SiteMethod<Command, ForwardResult> METHOD =
      new SiteMethod<>("Forward", Command.parser(), ForwardResult.parser());

  /** Ahead of the backlog, behind it, with the missing objects, and after a node failure. */
  private static final int MAX_MISSING_REPLY_COUNT = 4;

  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private final SiteLog cluster;
  private final Command.Builder command;
  private final Supplier<CallRequest> request;
  private final OutgoingCall call;
  private int missingReplyCount;

  Forward(
      LocalSite site, SiteLog cluster, SiteCalls calls, Command original, RoutingStep.Send send) {
    this.cluster = cluster;
    command = original.toBuilder().clearAttemptId();
    if (!command.hasForwarding()) {
      command.setForwarding(Forwarding.newBuilder().setSite(site.name()));
    }
    Attempt attempt = send.attempt();
    request =
        () -> calls.createRequest(attempt.getCallee(), attempt, METHOD, command.build(), List.of());
    call =
        calls.openCall(
            command.getProjectId(),
            request.get().toBuilder().setOrderedByCommand(true).build(),
            readLog(command.getProjectId(), send.notOwner().getLogPosition()));
  }

  /**
   * Returns the accepted result once this site has applied its record. See {@link
   * OutgoingCall#sendRequest}.
   */
  CommandResult sendCommand() {
    CallResponse response =
        call.sendRequest(
            command.getObjects().getFilesList(),
            refusal -> command.hasPush() && refusal.getCode() == Code.CONFLICT);
    ForwardResult result = Messages.parse(ForwardResult.parser(), response.getBody());
    if (!result.hasAccepted()) {
      supplyContent(result.getMissing());
      throw OutgoingCall.requestResend(Detail.NOT_EXECUTED);
    }
    call.awaitRecords(selectRecords(result.getAccepted(), response.getApplied()));
    return result.getAccepted();
  }

  Duration getElapsed() {
    return stopwatch.elapsed();
  }

  private void supplyContent(MissingContent missing) {
    if (++missingReplyCount == MAX_MISSING_REPLY_COUNT) {
      throw new RefusedException(
          Code.UNAVAILABLE, "the owner did not receive the objects; try again");
    }
    // Objects that the first request lacked may be in the records that it overtook.
    if (missingReplyCount > 1) {
      command.setObjects(
          Payloads.addClosure(
              cluster.getObjects(command.getProjectId()),
              command.getObjects(),
              missing,
              /* laterTips= */ List.of()));
    }
    call.replaceRequest(request.get());
  }

  /** The commit that evaluated the command serves as a read barrier, once this node has its log. */
  private LogState readLog(long projectId, long evaluatedPosition) {
    LogState log = cluster.readStale(projectId, view -> view.log().state());
    return log.getPosition() >= evaluatedPosition
        ? log
        : cluster.read(projectId, view -> view.log().state());
  }

  /** Selects the command's own record, unless it wrote none or that record was delivered early. */
  private static VersionVector selectRecords(CommandResult result, VersionVector ownerApplied) {
    return result.getSequence() == 0
            || !VersionVectors.covers(ownerApplied, result.getSite(), result.getSequence())
        ? ownerApplied
        : VersionVector.newBuilder()
            .putHeads(
                Streams.getName(result.getSite(), result.getSequence()),
                StreamHead.newBuilder().setSequence(result.getSequence()).build())
            .build();
  }
}

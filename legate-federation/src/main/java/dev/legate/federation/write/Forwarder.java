package dev.legate.federation.write;

import dev.legate.core.Messages;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Forwarding;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.proto.CallResponse;
import dev.legate.federation.proto.ForwardResult;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.stream.Payloads;
import java.util.List;

/** Sends a command to the site that owns what it writes, in one round trip. */
final class Forwarder {
  static final SiteMethod<Command, ForwardResult> FORWARD =
      new SiteMethod<>("Forward", Command.parser(), ForwardResult.parser());

  /** Ahead of the backlog, behind it, with the missing objects, and after a node failure. */
  private static final int MAX_SEND_COUNT = 4;

  private final LocalSite site;
  private final SiteCalls calls;
  private final RemoteAttempts attempts;

  Forwarder(LocalSite site, SiteCalls calls, RemoteAttempts attempts) {
    this.site = site;
    this.calls = calls;
    this.attempts = attempts;
  }

  /** Returns the accepted result once this site has applied its record, or throws. */
  CommandResult forward(Command command, String owner) {
    String peer = site.topology().getNextHop(owner);
    return attempts.runAttempt(command, peer, attempt -> sendCommand(command, peer, attempt));
  }

  private CommandResult sendCommand(Command command, String peer, Attempt attempt) {
    long projectId = command.getProjectId();
    Command.Builder forwarded = command.toBuilder().clearAttemptId();
    if (!command.hasForwarding()) {
      forwarded.setForwarding(Forwarding.newBuilder().setSite(site.name()));
    }
    OutgoingCall call = calls.openCall(peer, projectId);
    for (int sendCount = 0; sendCount < MAX_SEND_COUNT; sendCount++) {
      CallResponse response =
          call.send(
              calls.createRequest(peer, attempt, FORWARD, forwarded.build(), List.of()).toBuilder()
                  // Objects that the first request lacked may be in the records that it overtook.
                  .setOrderedByCommand(sendCount == 0)
                  .build(),
              forwarded.getObjects().getFilesList());
      ForwardResult result = Messages.parse(ForwardResult.parser(), response.getBody());
      if (result.hasAccepted()) {
        call.awaitRecords(selectRecords(result.getAccepted(), response.getApplied()));
        return result.getAccepted();
      }
      if (sendCount > 0) {
        forwarded.setObjects(
            Payloads.addClosure(
                site.getObjects(projectId), forwarded.getObjects(), result.getMissing()));
      }
    }
    throw call.toFailure(
        new RefusedException(
            Code.UNAVAILABLE, "%s did not receive the objects; try again".formatted(peer)));
  }

  /** Selects the command's own record, unless it wrote none or that record was delivered early. */
  private static VersionVector selectRecords(CommandResult result, VersionVector ownerApplied) {
    return result.getSequence() == 0
            || result.getSequence() > VersionVectors.getSequence(ownerApplied, result.getSite())
        ? ownerApplied
        : VersionVector.newBuilder()
            .putHeads(
                result.getSite(), StreamHead.newBuilder().setSequence(result.getSequence()).build())
            .build();
  }
}

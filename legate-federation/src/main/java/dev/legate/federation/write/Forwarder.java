package dev.legate.federation.write;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Forwarding;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.proto.CallResponse;
import dev.legate.federation.proto.ForwardResult;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Messages;
import dev.legate.federation.stream.Payloads;

/** Sends a command to the site that owns what it writes, in one round trip. */
final class Forwarder {
  static final SiteMethod<Command, ForwardResult> FORWARD =
      new SiteMethod<>("Forward", Command.parser(), ForwardResult.parser());

  /** The first attempt, one with the closure of missing objects, and one after a node failure. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final LocalSite site;
  private final SiteCalls calls;

  Forwarder(LocalSite site, SiteCalls calls) {
    this.site = site;
    this.calls = calls;
  }

  /** Returns the accepted result once this site has applied its record, or throws. */
  CommandResult forward(Command command, String owner) {
    String peer = site.topology().getNextHop(owner);
    long projectId = command.getProjectId();
    Command.Builder forwarded = command.toBuilder();
    if (!command.hasForwarding()) {
      forwarded.setForwarding(Forwarding.newBuilder().setSite(site.name()));
    }
    OutgoingCall call = calls.openCall(peer, projectId);
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      CallResponse response =
          call.send(
              calls.createRequest(peer, FORWARD, forwarded.build()),
              forwarded.getObjects().getFilesList());
      ForwardResult result = Messages.parse(ForwardResult.parser(), response.getBody());
      if (result.hasAccepted()) {
        call.awaitRecords(selectRecords(result.getAccepted(), response.getApplied()));
        return result.getAccepted();
      }
      forwarded.setObjects(
          Payloads.addClosure(
              site.getObjects(projectId), forwarded.getObjects(), result.getMissing()));
    }
    throw call.toFailure(
        new RefusedException(
            Code.UNAVAILABLE, "%s did not receive the objects; try again".formatted(peer)));
  }

  /** A command that changed nothing was satisfied by some earlier record of the owner. */
  private static VersionVector selectRecords(CommandResult result, VersionVector ownerApplied) {
    return result.getSequence() == 0
        ? ownerApplied
        : VersionVector.newBuilder()
            .putHeads(
                result.getSite(), StreamHead.newBuilder().setSequence(result.getSequence()).build())
            .build();
  }
}

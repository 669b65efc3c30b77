package dev.legate.federation.write;

import dev.legate.core.Messages;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Forwarding;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.ref.RefNames;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.proto.CallResponse;
import dev.legate.federation.proto.ForwardResult;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.stream.Payloads;
import java.util.List;
import java.util.stream.Stream;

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
    List<String> subjects = listSubjects(command);
    for (int sendCount = 0; sendCount < MAX_SEND_COUNT; sendCount++) {
      CallResponse response =
          call.send(
              calls.createRequest(peer, attempt, FORWARD, forwarded.build(), subjects),
              forwarded.getObjects().getFilesList());
      ForwardResult result = Messages.parse(ForwardResult.parser(), response.getBody());
      if (result.hasAccepted()) {
        call.awaitRecords(selectRecords(result.getAccepted(), response.getApplied()));
        return result.getAccepted();
      }
      if (subjects.isEmpty()) {
        forwarded.setObjects(
            Payloads.addClosure(
                site.getObjects(projectId), forwarded.getObjects(), result.getMissing()));
      }
      // The missing objects may be in records that the request overtook.
      subjects = List.of();
    }
    throw call.toFailure(
        new RefusedException(
            Code.UNAVAILABLE, "%s did not receive the objects; try again".formatted(peer)));
  }

  /** Returns nothing for a command whose effect depends on the whole project. */
  private static List<String> listSubjects(Command command) {
    if (command.hasGrantLease()) {
      return List.of(command.getGrantLease().getScope());
    }
    if (command.hasLendLease()) {
      return List.of(command.getLendLease().getScope());
    }
    if (command.hasPinLease()) {
      return List.of(command.getPinLease().getScope());
    }
    if (command.getReview().getNumber() > 0 && !command.getReview().getEdit().hasTargetBranch()) {
      return List.of(Scopes.ofReview(command.getReview().getNumber()));
    }
    List<RefUpdate> updates = command.getPush().getUpdatesList();
    return updates.stream().anyMatch(update -> RefNames.isUpload(update.getName()))
        ? List.of()
        : updates.stream()
            .flatMap(update ->
                update.getReviewUpload().getCreate()
                    ? Stream.of(
                        update.getName(),
                        RefNames.BRANCH_PREFIX + update.getReviewUpload().getTargetBranch())
                    : Stream.of(update.getName()))
            .toList();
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

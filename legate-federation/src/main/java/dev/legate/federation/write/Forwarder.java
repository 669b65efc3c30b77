package dev.legate.federation.write;

import com.google.protobuf.ByteString;
import dev.legate.cluster.SiteLog;
import dev.legate.core.Messages;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Forwarding;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.proto.CallRequest;
import dev.legate.federation.proto.CallResponse;
import dev.legate.federation.proto.ForwardResult;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.stream.Payloads;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Sends a command to the site that owns what it writes, in one round trip. */
final class Forwarder {
  static final SiteMethod<Command, ForwardResult> FORWARD =
      new SiteMethod<>("Forward", Command.parser(), ForwardResult.parser());

  /** Ahead of the backlog, behind it, with the missing objects, and after a node failure. */
  private static final int MAX_SEND_COUNT = 4;

  private final LocalSite site;
  private final SiteLog cluster;
  private final SiteCalls calls;

  Forwarder(LocalSite site, SiteLog cluster, SiteCalls calls) {
    this.site = site;
    this.cluster = cluster;
    this.calls = calls;
  }

  /** Returns the accepted result once this site has applied its record, or throws. */
  CommandResult forward(Command command, Attempt attempt, long evaluatedPosition) {
    String peer = attempt.getCallee();
    long projectId = command.getProjectId();
    Command.Builder forwarded = command.toBuilder().clearAttemptId();
    if (!command.hasForwarding()) {
      forwarded.setForwarding(Forwarding.newBuilder().setSite(site.name()));
    }
    OutgoingCall call = calls.openCall(peer, projectId);
    Supplier<CallRequest> request =
        () -> calls.createRequest(peer, attempt, FORWARD, forwarded.build(), List.of());
    CallResponse response =
        call.send(
            request.get().toBuilder().setOrderedByCommand(true).build(),
            readLog(projectId, evaluatedPosition),
            new ObjectSupply(forwarded, request));
    CommandResult result = Messages.parse(ForwardResult.parser(), response.getBody()).getAccepted();
    call.awaitRecords(selectRecords(result, response.getApplied()));
    return result;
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
            || result.getSequence() > VersionVectors.getSequence(ownerApplied, result.getSite())
        ? ownerApplied
        : VersionVector.newBuilder()
            .putHeads(
                result.getSite(), StreamHead.newBuilder().setSequence(result.getSequence()).build())
            .build();
  }

  /** Sends the command again when the owner lacks objects. */
  private final class ObjectSupply implements OutgoingCall.Content {
    private final Command.Builder command;
    private final Supplier<CallRequest> request;
    private int sendCount = 1;

    ObjectSupply(Command.Builder command, Supplier<CallRequest> request) {
      this.command = command;
      this.request = request;
    }

    @Override
    public List<StoredFile> listFiles() {
      return command.getObjects().getFilesList();
    }

    @Override
    public Optional<CallRequest> amendRequest(ByteString responseBody) {
      ForwardResult result = Messages.parse(ForwardResult.parser(), responseBody);
      if (result.hasAccepted()) {
        return Optional.empty();
      }
      if (sendCount == MAX_SEND_COUNT) {
        throw new RefusedException(
            Code.UNAVAILABLE, "the owner did not receive the objects; try again");
      }
      // Objects that the first request lacked may be in the records that it overtook.
      if (sendCount++ > 1) {
        command.setObjects(
            Payloads.addClosure(
                cluster.getObjects(command.getProjectId()),
                command.getObjects(),
                result.getMissing(),
                /* laterTips= */ List.of()));
      }
      return Optional.of(request.get());
    }
  }
}

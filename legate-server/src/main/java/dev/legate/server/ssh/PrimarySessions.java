package dev.legate.server.ssh;

import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.federation.failover.PrimaryRelay;
import dev.legate.server.proto.GitSession;
import dev.legate.server.proto.GitSessionPart;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;

/** Relays the Git sessions that a rejoining site cannot serve yet to the primary. */
final class PrimarySessions {
  static final RpcMethod<GitSessionPart, GitSessionPart> RELAY =
      RpcMethod.streaming(
              "legate.Ssh/RelayForReplica",
              GitSessionPart.getDefaultInstance(),
              GitSessionPart.getDefaultInstance())
          .allowOtherSites();

  private final Federation federation;
  private final Duration idleTimeout;

  PrimarySessions(Federation federation, Duration idleTimeout) {
    this.federation = federation;
    this.idleTimeout = idleTimeout;
  }

  void relaySession(long projectId, GitSession session, InputStream input, OutputStream output)
      throws IOException {
    PrimaryRelay primary = federation.primaryRelay();
    try (RpcStream<GitSessionPart, GitSessionPart> stream = primary.openStream(projectId, RELAY)) {
      stream.send(GitSessionPart.newBuilder().setSession(session).build(), idleTimeout);
      var relay = new RelayStreams(stream, idleTimeout);
      Thread.ofVirtual().start(() -> relay.sendAll(input));
      relay.receiveAll(output, _ -> {});
    } catch (RpcException e) {
      String message =
          "the link to %s failed while it served the request".formatted(federation.primary());
      throw session.getPush()
          ? new OutcomeUnknownException("outcome unknown: " + message, e)
          : new RefusedException(Code.UNAVAILABLE, message);
    }
    // Git waits for the end of the session before it exits.
    primary.catchUpIfAdmitted(projectId);
  }
}

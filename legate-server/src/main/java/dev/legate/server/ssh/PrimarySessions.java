package dev.legate.server.ssh;

import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.federation.failover.PrimaryRelay;
import dev.legate.federation.proto.RelayOutcome;
import dev.legate.server.proto.GitSession;
import dev.legate.server.proto.GitSessionPart;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Relays the Git sessions that this site cannot serve to the primary. */
final class PrimarySessions {
  static final RpcMethod<GitSessionPart, GitSessionPart> RELAY =
      RpcMethod.streaming(
              "legate.Ssh/RelayForReplica",
              GitSessionPart.getDefaultInstance(),
              GitSessionPart.getDefaultInstance())
          .allowOtherSites();

  private static final Logger logger = LoggerFactory.getLogger(PrimarySessions.class);

  private final Federation federation;
  private final Duration idleTimeout;

  PrimarySessions(Federation federation, Duration idleTimeout) {
    this.federation = federation;
    this.idleTimeout = idleTimeout;
  }

  void relaySession(long projectId, GitSession session, InputStream input, OutputStream output)
      throws IOException {
    PrimaryRelay primary = federation.primaryRelay();
    String failure =
        "the link to %s failed while it served the request".formatted(federation.primary());
    Optional<RelayOutcome> outcome = Optional.empty();
    try (RpcStream<GitSessionPart, GitSessionPart> stream =
        primary.openStream(projectId, RELAY, /* isTransfer= */ true)) {
      stream.send(GitSessionPart.newBuilder().setSession(session).build(), idleTimeout);
      var relay = new RelayStreams(stream, idleTimeout);
      Thread.ofVirtual().start(() -> relay.sendAll(input, RpcChannel.OTHER_SITE_WINDOW_BYTES));
      outcome = relay.receiveAll(output, _ -> {});
    } catch (RpcException e) {
      logger.debug("A session at the primary failed", e);
    }
    // Git waits for the end of the session before it exits.
    primary.catchUp(
        projectId,
        outcome.orElseThrow(() ->
            session.getPush()
                ? new OutcomeUnknownException("outcome unknown: " + failure)
                : new RefusedException(Code.UNAVAILABLE, failure)),
        session.getPush());
  }
}

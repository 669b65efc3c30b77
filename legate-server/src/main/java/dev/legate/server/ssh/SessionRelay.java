package dev.legate.server.ssh;

import com.google.protobuf.ByteString;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.http.NodeWatchdog;
import dev.legate.server.http.ProjectHolders;
import dev.legate.server.http.ReplayableInput;
import dev.legate.server.proto.GitSession;
import dev.legate.server.proto.GitSessionPart;
import dev.legate.server.proto.ProxyAttempt;
import dev.legate.storage.admission.Task;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Relays one Git session to a node that holds its project. Another node can take over before the
 * client has received anything, and between the advertisement and the report of a push.
 */
final class SessionRelay implements ProjectHolders.Forwarder {
  /** Silence after which the next node is tried. */
  private static final Duration ACCEPT_TIMEOUT = Duration.ofSeconds(1);

  /** The end of a line, and a flush packet. */
  private static final ByteString ADVERTISEMENT_END = ByteString.copyFromUtf8("\n0000");

  /** What the client has received. */
  private enum Progress {
    NOTHING,
    PARTIAL_ADVERTISEMENT,
    ADVERTISEMENT,
    RESPONSE
  }

  private final SiteCluster cluster;
  private final GitSession session;
  private final ReplayableInput input;
  private final OutputStream output;
  private final Supplier<Task> tasks;
  private final Duration idleTimeout;
  private volatile Progress progress = Progress.NOTHING;
  private volatile boolean hasFailedOver;
  private ByteString advertisementTail = ByteString.EMPTY;
  private ProxyAttempt attempt;

  SessionRelay(
      SiteCluster cluster,
      GitSession session,
      ReplayableInput input,
      OutputStream output,
      Supplier<Task> tasks,
      Duration idleTimeout) {
    this.cluster = cluster;
    this.session = session;
    this.input = input;
    this.output = output;
    this.tasks = tasks;
    this.idleTimeout = idleTimeout;
    attempt = session.getPush() ? ProxyAttempt.FIRST_ATTEMPT : ProxyAttempt.ONLY_ATTEMPT;
    // A replica has failed over, so its client already has the advertisement.
    if (session.getAttempt() == ProxyAttempt.SECOND_ATTEMPT) {
      attempt = ProxyAttempt.SECOND_ATTEMPT;
      progress = Progress.ADVERTISEMENT;
    }
  }

  @Override
  public boolean tryForward(String node) throws IOException {
    try (Task task = tasks.get();
        RpcStream<GitSessionPart, GitSessionPart> stream =
            cluster.getChannel(node, "ssh").openStream(GitSessions.RELAY);
        var _ = new NodeWatchdog(cluster, node, stream, this::canFailOver)) {
      if (!offerSession(stream)) {
        return false;
      }
      var relay = new RelayStreams(stream, idleTimeout);
      Thread.ofVirtual()
          .start(() -> relay.sendAll(input.openStream(), RpcChannel.SAME_SITE_WINDOW_BYTES));
      relay.receiveAll(task.watchOutput(output), this::trackProgress);
      return true;
    } catch (RpcException e) {
      if (canFailOver()) {
        hasFailedOver = true;
        if (progress == Progress.ADVERTISEMENT) {
          attempt = ProxyAttempt.SECOND_ATTEMPT;
        }
        return false;
      }
      String message = "node %s failed while it served the request".formatted(node);
      throw session.getPush()
          ? new OutcomeUnknownException("outcome unknown: " + message, e)
          : new RefusedException(Code.UNAVAILABLE, message);
    }
  }

  @Override
  public boolean hasConsumedRequest() {
    return hasFailedOver;
  }

  @Override
  public boolean hasLostAttempt() {
    return attempt == ProxyAttempt.SECOND_ATTEMPT;
  }

  private boolean offerSession(RpcStream<GitSessionPart, GitSessionPart> stream) {
    GitSession.Builder offer = session.toBuilder().setAttempt(attempt);
    try {
      stream.send(GitSessionPart.newBuilder().setSession(offer).build(), ACCEPT_TIMEOUT);
      return stream.receive(ACCEPT_TIMEOUT) != null;
    } catch (RpcException _) {
      return false;
    }
  }

  /** A client that sends before the advertisement may have written already. */
  private boolean canFailOver() {
    return !hasFailedOver
        && input.isReplayable()
        && (progress == Progress.ADVERTISEMENT
            || (progress == Progress.NOTHING && input.isEmpty()));
  }

  private void trackProgress(ByteString content) {
    if (session.getPush()
        && (progress == Progress.NOTHING || progress == Progress.PARTIAL_ADVERTISEMENT)) {
      // The end can span two parts.
      ByteString bytes = advertisementTail.concat(content);
      advertisementTail = bytes.substring(Math.max(0, bytes.size() - ADVERTISEMENT_END.size()));
      progress =
          advertisementTail.equals(ADVERTISEMENT_END)
              ? Progress.ADVERTISEMENT
              : Progress.PARTIAL_ADVERTISEMENT;
    } else if (ProjectHolders.isResponseContent(content)) {
      progress = Progress.RESPONSE;
    }
  }
}

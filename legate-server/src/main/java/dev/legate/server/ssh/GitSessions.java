package dev.legate.server.ssh;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.proto.Credential;
import dev.legate.server.catalog.CatalogModule;
import dev.legate.server.git.GitModule;
import dev.legate.server.git.ProtocolVersion;
import dev.legate.server.git.PushClient;
import dev.legate.server.git.PushOrigin;
import dev.legate.server.http.NodeWatchdog;
import dev.legate.server.http.ProjectHolders;
import dev.legate.server.proto.GitSession;
import dev.legate.server.proto.GitSessionPart;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.Task;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;

/**
 * Runs a Git session on this node if it holds the project, and otherwise relays it to one that
 * does.
 */
final class GitSessions {
  private static final RpcMethod<GitSessionPart, GitSessionPart> RELAY =
      RpcMethod.streaming(
          "legate.Ssh/Relay",
          GitSessionPart.getDefaultInstance(),
          GitSessionPart.getDefaultInstance());

  /** Silence after which the next node is tried. The client has sent nothing by then. */
  private static final Duration ACCEPT_TIMEOUT = Duration.ofSeconds(1);

  /** SSHD's window, which it buffers on the heap, or the windows of a relay. */
  private static final int TRANSPORT_BYTES = 2 << 20;

  private final SiteCluster cluster;
  private final Admission admission;
  private final CatalogModule catalog;
  private final GitModule git;
  private final String baseUrl;
  private final String sshBaseUrl;
  private final Duration idleTimeout;

  GitSessions(
      SiteCluster cluster,
      Admission admission,
      CatalogModule catalog,
      GitModule git,
      String baseUrl,
      String sshBaseUrl,
      Duration idleTimeout) {
    this.cluster = cluster;
    this.admission = admission;
    this.catalog = catalog;
    this.git = git;
    this.baseUrl = baseUrl;
    this.sshBaseUrl = sshBaseUrl;
    this.idleTimeout = idleTimeout;
    cluster.rpcServer().registerStream(RELAY, (_, stream) -> serveRelayed(stream));
  }

  Principal authenticate(Credential credential) {
    return catalog
        .authenticator()
        .authenticateCredential(credential)
        .orElseThrow(() ->
            new RefusedException(
                Code.FORBIDDEN, "the SSH key was removed or its user is suspended"));
  }

  void serve(GitSession session, InputStream input, OutputStream output) throws IOException {
    ProjectAccess access = authorize(session);
    ProjectHolders.Forwarder forwarder =
        node -> {
          try (Task task = admission.startRelay(access.principal().login(), TRANSPORT_BYTES)) {
            return tryRelay(node, session, input, task.watchOutput(output));
          }
        };
    if (!ProjectHolders.forwardUnlessLocal(cluster, access, _ -> 0, forwarder)) {
      serveLocally(access, session, input, output);
    }
  }

  private ProjectAccess authorize(GitSession session) {
    return catalog
        .authorizer()
        .authorize(
            authenticate(session.getCredential()),
            session.getOwner(),
            session.getName(),
            session.getPush() ? Permission.WRITE : Permission.READ);
  }

  private void serveLocally(
      ProjectAccess access, GitSession session, InputStream clientInput, OutputStream clientOutput)
      throws IOException {
    try (Task task = admission.startRequest(access.principal().login(), TRANSPORT_BYTES)) {
      task.getWorkingSet().assumeStreaming();
      InputStream input =
          catalog.authorizer().createRevalidator(access).wrapInput(task.watchInput(clientInput));
      OutputStream output = task.watchOutput(clientOutput);
      if (session.getPush()) {
        git.pushes().advertise(access, PushClient.NOT_REPEATING, output);
        output.flush();
        git.pushes()
            .receive(
                access,
                new PushOrigin(
                    session.getRequestId(), baseUrl, sshBaseUrl, PushClient.NOT_REPEATING),
                input,
                output);
      } else {
        git.fetches()
            .serveConnection(access, ProtocolVersion.parse(session.getProtocol()), input, output);
      }
      output.flush();
    }
  }

  /**
   * Returns false, with the client's streams untouched, if {@code node} does not take the session.
   */
  private boolean tryRelay(String node, GitSession session, InputStream input, OutputStream output)
      throws IOException {
    try (RpcStream<GitSessionPart, GitSessionPart> stream =
            cluster.getChannel(node, "ssh").openStream(RELAY);
        var _ = new NodeWatchdog(cluster, node, stream)) {
      try {
        stream.send(GitSessionPart.newBuilder().setSession(session).build(), ACCEPT_TIMEOUT);
        if (stream.receive(ACCEPT_TIMEOUT) == null) {
          return false;
        }
      } catch (RpcException _) {
        return false;
      }
      var relay = new RelayStreams(stream, idleTimeout);
      Thread.ofVirtual().start(() -> relay.sendAll(input));
      relay.receiveAll(output);
      return true;
    } catch (RpcException e) {
      String message = "node %s failed while it served the request".formatted(node);
      throw session.getPush()
          ? new OutcomeUnknownException("outcome unknown: " + message, e)
          : new RefusedException(Code.UNAVAILABLE, message);
    }
  }

  private void serveRelayed(RpcStream<GitSessionPart, GitSessionPart> stream) throws IOException {
    GitSessionPart head = stream.receive(idleTimeout);
    if (head == null) {
      return;
    }
    ProjectAccess access = authorize(head.getSession());
    if (cluster.confirmLocal(access.projectId())) {
      stream.send(GitSessionPart.getDefaultInstance(), idleTimeout);
      var relay = new RelayStreams(stream, idleTimeout);
      serveLocally(access, head.getSession(), relay.openInput(), relay.openOutput());
    }
  }
}

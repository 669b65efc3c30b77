package dev.legate.server.ssh;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.federation.proto.RelayOutcome;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.proto.Credential;
import dev.legate.server.catalog.CatalogModule;
import dev.legate.server.git.GitModule;
import dev.legate.server.git.ProtocolVersion;
import dev.legate.server.git.PushClient;
import dev.legate.server.git.PushOrigin;
import dev.legate.server.http.ProjectHolders;
import dev.legate.server.http.ReplayableInput;
import dev.legate.server.proto.GitSession;
import dev.legate.server.proto.GitSessionPart;
import dev.legate.server.proto.ProxyAttempt;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.RequestKind;
import dev.legate.storage.admission.Task;
import dev.legate.storage.io.Spool;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Runs a Git session on this node if it holds the project, and otherwise relays it to one that
 * does.
 */
final class GitSessions {
  static final RpcMethod<GitSessionPart, GitSessionPart> RELAY =
      RpcMethod.streaming(
          "legate.Ssh/Relay",
          GitSessionPart.getDefaultInstance(),
          GitSessionPart.getDefaultInstance());

  /** SSHD's window, which it buffers on the heap, or the windows of a relay. */
  private static final int TRANSPORT_BYTES = 2 << 20;

  private final SiteCluster cluster;
  private final Federation federation;
  private final Supplier<Spool> spools;
  private final Admission admission;
  private final CatalogModule catalog;
  private final GitModule git;
  private final String baseUrl;
  private final String sshBaseUrl;
  private final Duration idleTimeout;

  GitSessions(
      SiteCluster cluster,
      Federation federation,
      Supplier<Spool> spools,
      Admission admission,
      CatalogModule catalog,
      GitModule git,
      String baseUrl,
      String sshBaseUrl,
      Duration idleTimeout) {
    this.cluster = cluster;
    this.federation = federation;
    this.spools = spools;
    this.admission = admission;
    this.catalog = catalog;
    this.git = git;
    this.baseUrl = baseUrl;
    this.sshBaseUrl = sshBaseUrl;
    this.idleTimeout = idleTimeout;
    cluster.rpcServer().registerStream(RELAY, (_, stream) -> serveRelayed(stream));
    cluster.rpcServer().registerStream(PrimarySessions.RELAY, this::serveForReplica);
  }

  Principal authenticate(Credential credential) {
    return catalog
        .authenticator()
        .authenticateCredential(credential)
        .orElseThrow(() ->
            new RefusedException(
                Code.FORBIDDEN, "the SSH key was removed or its user is suspended"));
  }

  void serve(GitSession session, InputStream input, OutputStream output, OutputStream errors)
      throws IOException {
    ProjectAccess access = authorize(session);
    if (!access.fullName().equalsIgnoreCase(session.getOwner() + "/" + session.getName())) {
      errors.write(
          "This project has moved to %s/%s.git; update the URL of your remote.\n"
              .formatted(sshBaseUrl, access.fullName())
              .getBytes(UTF_8));
      errors.flush();
    }
    boolean isRelayed;
    try (var replayable = new ReplayableInput(input, spools.get())) {
      Supplier<Task> tasks =
          () -> admission.startRelay(access.principal().login(), TRANSPORT_BYTES);
      var relay = new SessionRelay(cluster, session, replayable, output, tasks, idleTimeout);
      isRelayed =
          ProjectHolders.forwardUnlessLocal(cluster, access, !session.getPush(), _ -> 0, relay);
    }
    if (!isRelayed) {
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
    try (Task task =
        admission.startRequest(
            access.principal().login(),
            session.getPush() ? RequestKind.PUSH : RequestKind.FETCH,
            /* isContinuation= */ false,
            TRANSPORT_BYTES)) {
      task.getWorkingSet().assumeStreaming();
      InputStream input =
          catalog.authorizer().createRevalidator(access).wrapInput(task.watchInput(clientInput));
      OutputStream output = task.watchOutput(clientOutput);
      long projectId = access.projectId();
      boolean isFromReplica = session.getProjectId() != 0;
      if (!(session.getPush()
          ? federation.writesProject(projectId)
          : federation.servesProject(projectId))) {
        task.releaseSlot();
        GitSession relayed =
            session.toBuilder()
                .setProjectId(projectId)
                .setBaseUrl(baseUrl)
                .setSshBaseUrl(sshBaseUrl)
                .build();
        new PrimarySessions(federation, idleTimeout)
            .relaySession(projectId, relayed, input, output);
      } else if (session.getPush()) {
        if (session.getAttempt() != ProxyAttempt.SECOND_ATTEMPT) {
          git.pushes().advertise(access, PushClient.NOT_REPEATING, System.nanoTime(), output);
          output.flush();
        }
        git.pushes()
            .receive(
                access,
                new PushOrigin(
                    session.getRequestId(),
                    isFromReplica ? session.getBaseUrl() : baseUrl,
                    isFromReplica ? session.getSshBaseUrl() : sshBaseUrl,
                    PushClient.NOT_REPEATING,
                    session.getAttempt(),
                    isFromReplica,
                    Optional.empty(),
                    System.nanoTime()),
                input,
                output);
      } else {
        if (!isFromReplica) {
          git.fetches().recordLocalUser(access);
        }
        git.fetches()
            .serveConnection(access, ProtocolVersion.parse(session.getProtocol()), input, output);
      }
      output.flush();
    }
  }

  private void serveForReplica(
      NodeIdentity caller, RpcStream<GitSessionPart, GitSessionPart> stream) throws IOException {
    GitSessionPart head = stream.receive(idleTimeout);
    if (head != null) {
      Supplier<RelayOutcome> outcome =
          federation.primaryRelay().beginRequest(caller.site(), head.getSession().getProjectId());
      var relay = new RelayStreams(stream, idleTimeout);
      // The replica has already told the client about a move.
      serve(
          head.getSession(),
          relay.openInput(),
          relay.openOutput(),
          OutputStream.nullOutputStream());
      stream.send(GitSessionPart.newBuilder().setOutcome(outcome.get()).build(), idleTimeout);
    }
  }

  private void serveRelayed(RpcStream<GitSessionPart, GitSessionPart> stream) throws IOException {
    GitSessionPart head = stream.receive(idleTimeout);
    if (head == null) {
      return;
    }
    ProjectAccess access = authorize(head.getSession());
    if (ProjectHolders.confirmLocal(cluster, access.projectId(), !head.getSession().getPush())) {
      stream.send(GitSessionPart.getDefaultInstance(), idleTimeout);
      var relay = new RelayStreams(stream, idleTimeout);
      serveLocally(access, head.getSession(), relay.openInput(), relay.openOutput());
    }
  }
}

package dev.legate.server.gerrit;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.failover.PrimaryRelay;
import dev.legate.federation.proto.RelayOutcome;
import dev.legate.server.auth.Authorizer;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.proto.Credential;
import dev.legate.server.catalog.CatalogModule;
import dev.legate.server.gerrit.proto.ProjectRequest;
import dev.legate.server.gerrit.proto.ProjectResponse;
import dev.legate.server.http.ProjectHolders;
import dev.legate.server.review.ReviewStore;
import dev.legate.storage.admission.Admission;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Supplier;

/** Runs the part of a command that needs a project on a node that holds it. */
final class ProjectCalls {
  private static final RpcMethod<ProjectRequest, ProjectResponse> CALL =
      RpcMethod.unary(
          "legate.Gerrit/CallProject",
          ProjectRequest.getDefaultInstance(),
          ProjectResponse.getDefaultInstance());

  private static final SiteMethod<ProjectRequest, ProjectResponse> CALL_AT_PRIMARY =
      new SiteMethod<>("gerrit.callProject", ProjectRequest.parser(), ProjectResponse.parser());

  /** Exceeds the time of a diff, and of a merge at another site. */
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final SiteCluster cluster;
  private final Federation federation;
  private final ReviewStore store;
  private final ChangeRenderer renderer;
  private final EventReader events;
  private final PatchSetReviewer reviewer;

  ProjectCalls(
      SiteCluster cluster,
      Federation federation,
      CatalogModule catalog,
      Admission admission,
      ReviewStore store,
      ChangeRenderer renderer,
      EventReader events,
      PatchSetReviewer reviewer) {
    this.cluster = cluster;
    this.federation = federation;
    this.store = store;
    this.renderer = renderer;
    this.events = events;
    this.reviewer = reviewer;
    cluster
        .rpcServer()
        .register(
            CALL,
            (_, request) -> {
              Principal principal = authenticate(catalog, request.getCredential());
              try (var _ = admission.startRelay(principal.login(), 0)) {
                return handle(
                    requireAccess(catalog.authorizer(), principal, request.getProjectId()),
                    request);
              }
            });
    federation.register(
        CALL_AT_PRIMARY,
        (replica, _, request) -> {
          Principal principal = authenticate(catalog, request.getCredential());
          return callForReplica(
              replica,
              requireAccess(catalog.authorizer(), principal, request.getProjectId()),
              request);
        });
  }

  static Principal authenticate(CatalogModule catalog, Credential credential) {
    return catalog
        .authenticator()
        .authenticateCredential(credential)
        .orElseThrow(() ->
            new RefusedException(
                Code.FORBIDDEN, "the SSH key was removed or its user is suspended"));
  }

  static ProjectAccess requireAccess(Authorizer authorizer, Principal principal, long projectId) {
    return authorizer
        .findAccess(principal, projectId)
        .orElseThrow(() -> new RefusedException(Code.NOT_FOUND, "the project was not found"));
  }

  /** Sends the request even to this node, so that each call has its own reservation of memory. */
  @CanIgnoreReturnValue
  ProjectResponse call(ProjectAccess access, ProjectRequest.Builder builder) throws IOException {
    var attempts =
        new Attempts(
            builder
                .setCredential(access.principal().credential())
                .setProjectId(access.projectId())
                .build());
    ProjectHolders.forwardUnlessLocal(
        cluster, access, node -> node.equals(cluster.nodeName()) ? 0 : 1, attempts);
    return attempts.response;
  }

  private ProjectResponse handle(ProjectAccess access, ProjectRequest request) throws IOException {
    long projectId = access.projectId();
    if (!(request.hasReview()
        ? federation.writesProject(projectId)
        : federation.servesProject(projectId))) {
      return callPrimary(request);
    }
    return switch (request.getKindCase()) {
      case DESCRIBE ->
          ProjectResponse.newBuilder()
              .setChangeJson(
                  store.read(
                      access.projectId(),
                      snapshot ->
                          renderer
                              .describeChange(snapshot, access, request.getDescribe())
                              .toString()))
              .build();
      case REVIEW -> {
        reviewer.reviewPatchSet(access, request.getReview());
        yield ProjectResponse.getDefaultInstance();
      }
      case FIRST_POSITION -> events.readEvents(access, request.getFirstPosition());
      case KIND_NOT_SET -> throw new RefusedException(Code.INVALID, "the request has no kind");
    };
  }

  private ProjectResponse callPrimary(ProjectRequest request) {
    PrimaryRelay relay = federation.primaryRelay();
    // The positions of events differ between sites.
    if (request.hasFirstPosition() || federation.isPrimary()) {
      throw new RefusedException(Code.UNAVAILABLE, relay.describeReason(request.getProjectId()));
    }
    if (!federation.isConnected(federation.primary())) {
      throw relay.refuseDisconnected(request.getProjectId());
    }
    ProjectResponse response =
        federation.call(federation.primary(), CATALOG_ID, CALL_AT_PRIMARY, request);
    relay.catchUp(request.getProjectId(), response.getOutcome(), request.hasReview());
    return response;
  }

  private ProjectResponse callForReplica(
      String replica, ProjectAccess access, ProjectRequest request) {
    Supplier<RelayOutcome> outcome =
        federation.primaryRelay().beginRequest(replica, access.projectId());
    try {
      return call(access, request.toBuilder()).toBuilder().setOutcome(outcome.get()).build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The attempts of one request. A write is idempotent, so any holder can repeat it. */
  private final class Attempts implements ProjectHolders.Forwarder {
    private final ProjectRequest request;
    private ProjectResponse response = ProjectResponse.getDefaultInstance();
    private boolean hasLostAttempt;

    Attempts(ProjectRequest request) {
      this.request = request;
    }

    @Override
    public boolean tryForward(String node) {
      try {
        response = cluster.getChannel(node, "query").call(CALL, request, TIMEOUT);
        return true;
      } catch (RpcException e) {
        hasLostAttempt |= request.hasReview() && e.isPossiblyDelivered();
        return false;
      }
    }

    @Override
    public boolean hasConsumedRequest() {
      return true;
    }

    @Override
    public boolean hasLostAttempt() {
      return hasLostAttempt;
    }
  }
}

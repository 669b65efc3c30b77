package dev.legate.federation.verify;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.Streams;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.ProjectView;
import dev.legate.core.catalog.SubscriptionView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.admin.ShardQueries;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.monitor.SiteMonitor;
import dev.legate.federation.proto.DigestList;
import dev.legate.federation.proto.DigestRequest;
import dev.legate.federation.proto.ProjectDigest;
import dev.legate.federation.site.LocalSite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Compares the position and hash of each stream with a peer, for many projects in one round trip.
 * Each site stops the projects in which the other's digest proves a rollback.
 */
public final class DigestExchange {
  static final int PROJECTS_PER_PAGE = 256;

  private static final SiteMethod<DigestRequest, DigestList> EXCHANGE =
      new SiteMethod<>("ExchangeDigests", DigestRequest.parser(), DigestList.parser());

  private static final RpcMethod<DigestRequest, DigestList> DIGEST =
      RpcMethod.unary(
          "Federation/Digest", DigestRequest.getDefaultInstance(), DigestList.getDefaultInstance());

  private final LocalSite site;
  private final SiteCluster cluster;
  private final SiteTransport transport;
  private final ShardQueries<DigestRequest, DigestList> queries;

  public DigestExchange(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      SiteTransport transport,
      SiteMonitor monitor) {
    this.site = site;
    this.cluster = cluster;
    this.transport = transport;
    this.queries =
        new ShardQueries<>(
            site, cluster, DIGEST, config.progressTimeout(), this::digestHeldProjects);

    transport.register(
        EXCHANGE,
        SiteTransport.Callers.PEERS,
        (sender, _, request) -> {
          return digestProjects(request.toBuilder().setPeer(sender).build()).toBuilder()
              .putAllStalls(request.getScanRefs() ? monitor.listStalls(sender) : Map.of())
              .build();
        });
  }

  /** Returns the IDs above {@code afterId} of the catalog and of the projects at both sites. */
  LongStream streamProjectIds(String peer, long afterId) {
    SubscriptionView subscriptions = site.catalog().subscriptions();
    return LongStream.concat(
        LongStream.of(CATALOG_ID).filter(id -> id > afterId),
        site.catalog()
            .streamProjectsById(Math.max(afterId, CATALOG_ID))
            .filter(project -> !project.getPurged())
            .filter(project ->
                Stream.of(site.name(), peer)
                    .noneMatch(name ->
                        subscriptions.getMode(name, project) == SubscriptionMode.UNSUBSCRIBED))
            .mapToLong(Project::getId));
  }

  /** Exchanges the digests of at most {@link #PROJECTS_PER_PAGE} projects. */
  List<DigestPair> compare(String peer, List<Long> projectIds, boolean scanRefs) {
    DigestRequest.Builder request = DigestRequest.newBuilder().setScanRefs(scanRefs);
    projectIds.forEach(projectId -> request.addDigestsBuilder().setProjectId(projectId));
    List<ProjectDigest> sent = digestProjects(request.build()).getDigestsList();
    DigestList response =
        transport
            .openRoute(peer, CATALOG_ID)
            .sendBulk(
                EXCHANGE,
                DigestRequest.newBuilder().setScanRefs(scanRefs).addAllDigests(sent).build());
    List<ProjectDigest> remote = response.getDigestsList();
    List<ProjectDigest> local =
        digestProjects(request.setPeer(peer).clearDigests().addAllDigests(remote).build())
            .getDigestsList();
    return Streams.zip(
            local.stream(),
            remote.stream(),
            (ours, theirs) ->
                new DigestPair(
                    ours,
                    theirs,
                    Optional.ofNullable(response.getStallsMap().get(ours.getProjectId()))))
        .toList();
  }

  /** Returns this site's digests in the order of their project IDs. */
  private DigestList digestProjects(DigestRequest request) {
    List<DigestList> responses =
        queries.queryProjects(
            request.getDigestsList(),
            ProjectDigest::getProjectId,
            part -> request.toBuilder().clearDigests().addAllDigests(part).build());
    return DigestList.newBuilder()
        .addAllDigests(
            responses.stream()
                .flatMap(response -> response.getDigestsList().stream())
                .sorted(Comparator.comparingLong(ProjectDigest::getProjectId))
                .toList())
        .build();
  }

  private DigestList digestHeldProjects(DigestRequest request) {
    int incarnation = site.getWritingIncarnation();
    if (!request.getPeer().isEmpty()) {
      checkPeerDigests(request, incarnation);
    }
    DigestList.Builder response = DigestList.newBuilder();
    readProjects(
        request, (_, view) -> response.addDigests(computeDigest(view, incarnation, request)));
    return response.build();
  }

  /** A site that joined after the deletion of a project never receives it. */
  private ProjectDigest computeDigest(ProjectView view, int incarnation, DigestRequest request) {
    return view.exists()
            && !request.getPeer().isEmpty()
            && view.findSite(request.getPeer()).isEmpty()
            && site.isDeleted(view.projectId())
        ? ProjectDigest.newBuilder().setProjectId(view.projectId()).build()
        : Handshake.computeDigest(view, incarnation, request);
  }

  private void checkPeerDigests(DigestRequest request, int incarnation) {
    List<Command> commands = new ArrayList<>();
    readProjects(
        request,
        (digest, view) -> {
          Handshake.planCheck(view, incarnation, request.getPeer(), digest)
              .filter(_ -> !site.isPurged(view.projectId()))
              .ifPresent(acknowledge ->
                  commands.add(
                      site.newCommand(view.projectId()).setAcknowledge(acknowledge).build()));
        });
    if (!commands.isEmpty()) {
      cluster.submitAll(commands);
    }
  }

  private void readProjects(DigestRequest request, BiConsumer<ProjectDigest, ProjectView> action) {
    queries.readProjects(request.getDigestsList(), ProjectDigest::getProjectId, action);
  }
}

package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.core.policy.NumberReservations;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.site.Retirement;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.DigestList;
import dev.legate.federation.proto.DigestRequest;
import dev.legate.federation.proto.ProjectDigest;
import dev.legate.federation.site.LocalSite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;

/**
 * Compares the position and hash of each stream with a peer, for many projects in one round trip.
 * Each site stops the projects in which the other's digest proves a rollback.
 */
public final class DigestExchange {
  static final int PROJECTS_PER_PAGE = 256;

  private static final SiteMethod<DigestRequest, DigestList> EXCHANGE =
      new SiteMethod<>("ExchangeDigests", DigestRequest.parser(), DigestList.parser());
  private static final SiteMethod<DigestRequest, DigestList> LIST_RESCUE_POSITIONS =
      new SiteMethod<>("ListRescuePositions", DigestRequest.parser(), DigestList.parser());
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
    transport.setDeliveryCheck(this::requireConfirmedPeer);
    transport.register(
        LIST_RESCUE_POSITIONS,
        SiteTransport.Callers.PEERS_AND_RETIRED_SITES,
        (sender, _, request) ->
            digestProjects(
                DigestRequest.newBuilder()
                    .addAllDigests(request.getDigestsList())
                    .setRetiredSite(sender)
                    .build()));
    transport.register(
        EXCHANGE,
        SiteTransport.Callers.PEERS,
        (sender, _, request) -> {
          requireFenced(request);
          return digestProjects(request.toBuilder().setPeer(sender).build()).toBuilder()
              .putAllStalls(request.getScanRefs() ? monitor.listStalls(sender) : Map.of())
              .build();
        });
  }

  /** Returns the IDs above {@code afterId} of the catalog and of projects that hold data. */
  LongStream streamProjectIds(long afterId) {
    return LongStream.concat(
        LongStream.of(CATALOG_ID).filter(id -> id > afterId),
        site.catalog()
            .streamProjectsById(Math.max(afterId, CATALOG_ID))
            .filter(project -> !project.getPurged())
            .mapToLong(Project::getId));
  }

  /** Exchanges the digests of at most {@link #PROJECTS_PER_PAGE} projects. */
  List<DigestPair> compare(String peer, List<Long> projectIds, boolean scanRefs) {
    return exchange(peer, projectIds, DigestRequest.newBuilder().setScanRefs(scanRefs).build());
  }

  /** Makes the peer send every record that this site lacks. */
  void rewindStreams(String peer, List<Long> projectIds) {
    var _ = exchange(peer, projectIds, Handshake.requestRewind(site.getIncarnation(site.name())));
  }

  /** At a retired site, requeues the delivered records that the primary has lost in a restore. */
  void rewindForRescue(String primary, List<Long> projectIds) {
    DigestRequest.Builder request = DigestRequest.newBuilder();
    projectIds.forEach(projectId -> request.addDigestsBuilder().setProjectId(projectId));
    List<ProjectDigest> local = digestProjects(request.build()).getDigestsList();
    DigestList positions =
        transport
            .openRoute(primary, CATALOG_ID)
            .sendBulk(LIST_RESCUE_POSITIONS, request.clearDigests().addAllDigests(local).build());
    var _ =
        digestProjects(
            request
                .setPeer(primary)
                .setRewind(true)
                .clearDigests()
                .addAllDigests(positions.getDigestsList())
                .build());
  }

  /** Like {@link #compare}, with the options of the request to the peer. */
  List<DigestPair> exchange(String peer, List<Long> projectIds, DigestRequest peerOptions) {
    DigestRequest.Builder request =
        DigestRequest.newBuilder().setScanRefs(peerOptions.getScanRefs());
    projectIds.forEach(projectId -> request.addDigestsBuilder().setProjectId(projectId));
    List<ProjectDigest> sent = digestProjects(request.build()).getDigestsList();
    DigestList response =
        transport
            .openRoute(peer, CATALOG_ID)
            .sendBulk(EXCHANGE, peerOptions.toBuilder().addAllDigests(sent).build());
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

  /**
   * Until all peers have answered a restored primary, one may yet report the sender's retirement.
   */
  private void requireConfirmedPeer(String sender) {
    if (site.topology().isPrimary()
        && site.isRecovering()
        && (RestoreMarker.read(cluster.catalog()).needsIncarnation()
            || site.hasLostRetirement(sender))) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s is recovering, and accepts no records from %s yet".formatted(site.name(), sender));
    }
  }

  private void requireFenced(DigestRequest request) {
    if (site.isRecovering()
        && Handshake.awaitsFence(
            request,
            RestoreMarker.read(cluster.catalog()).needsIncarnation(),
            site.getIncarnation(site.name()))) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%1$s is recovering and has not announced its incarnation; if the sites were restored together, run `legate site recover` with a restore count at %1$s too"
              .formatted(site.name()));
    }
  }

  /** Returns this site's digests in the order of their project IDs. */
  private DigestList digestProjects(DigestRequest request) {
    Map<Integer, ShardLocation> shards = new HashMap<>();
    ListMultimap<Integer, ProjectDigest> digestsByShard = ArrayListMultimap.create();
    for (ProjectDigest digest : request.getDigestsList()) {
      ShardLocation shard = cluster.locate(digest.getProjectId());
      shards.put(shard.shardId(), shard);
      digestsByShard.put(shard.shardId(), digest);
    }
    List<DigestList> responses =
        queries.queryShards(
            shards.values(),
            shardIds -> {
              DigestRequest.Builder part = request.toBuilder().clearDigests();
              shardIds.forEach(shardId -> part.addAllDigests(digestsByShard.get(shardId)));
              return part.build();
            });
    return DigestList.newBuilder()
        .addAllDigests(
            responses.stream()
                .flatMap(response -> response.getDigestsList().stream())
                .sorted(Comparator.comparingLong(ProjectDigest::getProjectId))
                .toList())
        .build();
  }

  private DigestList digestHeldProjects(DigestRequest request) {
    DigestList.Builder response = DigestList.newBuilder();
    if (!request.getRetiredSite().isEmpty()) {
      readProjects(
          request,
          (digest, view) ->
              response.addDigests(computeRescuePosition(view, digest, request.getRetiredSite())));
      return response.build();
    }
    if (!request.getPeer().isEmpty()) {
      checkPeerDigests(request);
    }
    if (request.getNewIncarnation() > 0 && site.topology().isPrimary()) {
      grantNumbers(request);
    }
    readProjects(
        request,
        (peerDigest, view) -> {
          ProjectDigest digest = computeDigest(view, request);
          // Another replica may have stopped the project, while this one has the same history.
          response.addDigests(
              digest.toBuilder()
                  .setRolledBack(
                      digest.getRolledBack() && Handshake.provesRollback(view, peerDigest)));
        });
    return response.build();
  }

  /** A site that joined after the deletion of a project never receives it. */
  private ProjectDigest computeDigest(ProjectView view, DigestRequest request) {
    return view.exists()
            && !request.getPeer().isEmpty()
            && view.findSite(request.getPeer()).isEmpty()
            && site.isDeleted(view.projectId())
        ? ProjectDigest.newBuilder().setProjectId(view.projectId()).build()
        : Handshake.computeDigest(view, request);
  }

  /**
   * Only its own stream is owed by a retired site, so the other heads are those of {@code digest}.
   */
  private ProjectDigest computeRescuePosition(
      ProjectView view, ProjectDigest digest, String retiredSite) {
    ProjectDigest.Builder position = digest.toBuilder();
    if (!site.isPurged(view.projectId())) {
      position
          .getAppliedBuilder()
          .putHeads(retiredSite, VersionVectors.getHead(Retirement.getReceived(view), retiredSite));
    }
    return position.build();
  }

  private void checkPeerDigests(DigestRequest request) {
    boolean recovering = site.isRecovering();
    List<Command> commands = new ArrayList<>();
    readProjects(
        request,
        (digest, view) -> {
          Handshake.planCheck(view, request, digest, recovering)
              .filter(_ -> !site.isPurged(view.projectId()))
              .ifPresent(acknowledge ->
                  commands.add(
                      site.newCommand(view.projectId()).setAcknowledge(acknowledge).build()));
        });
    if (!commands.isEmpty()) {
      cluster.submitAll(commands);
    }
  }

  /** Lets a restored replica open reviews through a cut from the moment that it has recovered. */
  private void grantNumbers(DigestRequest request) {
    // A recovering primary may still lack records of the replica that a third site holds.
    site.requireWritable();
    List<Command> commands = new ArrayList<>();
    readProjects(
        request,
        (_, view) -> {
          if (view.projectId() != CATALOG_ID && !site.isDeleted(view.projectId())) {
            NumberReservations.planRestore(view, request.getPeer(), request.getNewIncarnation())
                .ifPresent(reserve ->
                    commands.add(
                        site.newCommand(view.projectId()).setReserveNumbers(reserve).build()));
          }
        });
    site.evaluateAll(commands);
  }

  /** Reads each shard once. A project that is moving is read separately, after its handover. */
  private void readProjects(DigestRequest request, BiConsumer<ProjectDigest, ProjectView> action) {
    ListMultimap<Integer, ProjectDigest> digestsByShard =
        Multimaps.index(
            request.getDigestsList(), digest -> cluster.locate(digest.getProjectId()).shardId());
    for (int shardId : digestsByShard.keySet()) {
      try (ShardHandle shard = cluster.readShard(shardId)) {
        for (ProjectDigest digest : digestsByShard.get(shardId)) {
          if (ProjectPlacements.isActive(shard.reader(), digest.getProjectId())) {
            action.accept(digest, shard.project(digest.getProjectId()));
          } else {
            try (ProjectHandle project = cluster.read(digest.getProjectId())) {
              action.accept(digest, project.view());
            }
          }
        }
      }
    }
  }
}

package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.ProjectView;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.core.policy.NumberReservations;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.RefState;
import dev.legate.core.ref.RefView;
import dev.legate.core.stream.Divergence;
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
import java.util.function.Predicate;
import java.util.stream.LongStream;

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

  /** One project as a peer had it, and as this site had it afterwards. */
  record DigestPair(ProjectDigest local, ProjectDigest remote, Optional<String> remoteStall) {
    long getProjectId() {
      return local.getProjectId();
    }

    /** Returns whether this site lacks records that it had acknowledged to the peer. */
    boolean hasLostRecords() {
      return !VersionVectors.covers(local.getApplied(), remote.getAcknowledged());
    }

    String getStreamFault() {
      return local.getStreamFault().isEmpty() ? remote.getStreamFault() : local.getStreamFault();
    }
  }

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
        (sender, _, request) ->
            digestProjects(request.toBuilder().setPeer(sender).build()).toBuilder()
                .putAllStalls(request.getScanRefs() ? monitor.listStalls(sender) : Map.of())
                .build());
  }

  /** Returns the IDs above {@code afterId} of the catalog and of projects that hold data. */
  LongStream streamProjectIds(long afterId) {
    return LongStream.concat(
        LongStream.of(CATALOG_ID).filter(id -> id > afterId),
        site.catalog()
            .streamProjectsById(Math.max(afterId, CATALOG_ID))
            .filter(project -> project.getLifecycle() != Project.Lifecycle.DELETED)
            .mapToLong(Project::getId));
  }

  /** Exchanges the digests of at most {@link #PROJECTS_PER_PAGE} projects. */
  List<DigestPair> compare(String peer, List<Long> projectIds, boolean scanRefs) {
    return exchange(peer, projectIds, DigestRequest.newBuilder().setScanRefs(scanRefs).build());
  }

  /**
   * Like {@link #compare}, and makes the peer send every record that this site lacks. The primary's
   * digests include a grant of number blocks to this site's incarnation.
   */
  @CanIgnoreReturnValue
  List<DigestPair> requestLostRecords(String peer, List<Long> projectIds) {
    return exchange(
        peer,
        projectIds,
        DigestRequest.newBuilder()
            .setRewind(true)
            .setNewIncarnation(site.getIncarnation(site.name()))
            .build());
  }

  private List<DigestPair> exchange(String peer, List<Long> projectIds, DigestRequest peerOptions) {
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
    if (!request.getPeer().isEmpty()) {
      checkPeerDigests(request);
    }
    if (request.getNewIncarnation() > 0 && site.topology().isPrimary()) {
      grantNumbers(request);
    }
    readProjects(request, (_, view) -> response.addDigests(computeDigest(view, request)));
    return response.build();
  }

  /** Stops projects whose histories diverge, and requeues records that the peer has lost. */
  private void checkPeerDigests(DigestRequest request) {
    String peer = request.getPeer();
    boolean recovering = site.isRecovering();
    List<Command> commands = new ArrayList<>();
    readProjects(
        request,
        (digest, view) -> {
          Acknowledge acknowledge =
              Acknowledge.newBuilder()
                  .setPeer(peer)
                  .setApplied(digest.getApplied())
                  .setRecovering(recovering)
                  .setRewind(
                      request.getRewind()
                          && !VersionVectors.covers(
                              digest.getApplied(), view.log().getOutbox(peer).getAcknowledged()))
                  .build();
          if ((acknowledge.getRewind() || Divergence.find(view, acknowledge).isPresent())
              && !site.isDeleted(view.projectId())) {
            commands.add(site.newCommand(view.projectId()).setAcknowledge(acknowledge).build());
          }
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

  private static ProjectDigest computeDigest(ProjectView view, DigestRequest request) {
    LogState log = view.log().state();
    return ProjectDigest.newBuilder()
        .setProjectId(view.projectId())
        .setApplied(log.getApplied())
        .setAcknowledged(view.log().getOutbox(request.getPeer()).getAcknowledged())
        .setStreamFault(log.getStreamFault())
        .setSnapshotIncomplete(log.getNextSnapshotChunk() > 0)
        .setRefChecksum(
            request.getScanRefs() ? hashRefs(view.refs()) : view.state().getRefChecksum())
        .build();
  }

  private static ByteString hashRefs(RefView refs) {
    Hasher hasher = Hashing.sha256().newHasher();
    Predicate<RefState> addRef =
        ref -> {
          hasher
              .putString(ref.getName() + " " + ref.getObjectId(), UTF_8)
              .putLong(ref.getVersion());
          return true;
        };
    refs.scan("", addRef);
    refs.scanReviewRefs("", addRef);
    return ByteString.copyFrom(hasher.hash().asBytes());
  }
}

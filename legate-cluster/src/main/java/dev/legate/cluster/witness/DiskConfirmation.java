package dev.legate.cluster.witness;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.BoolValue;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.proto.DiskIdentity;
import dev.legate.cluster.proto.DiskReport;
import dev.legate.cluster.proto.ShardPositions;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.cluster.shard.ShardRegistry;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.cluster.witness.DiskStatus.State;
import dev.legate.core.RefusedException;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects what {@link DiskCheck} needs, once after each start of a node. */
final class DiskConfirmation {
  private static final Logger logger = LoggerFactory.getLogger(DiskConfirmation.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  /** After this, a shard that does not recover makes the disks {@link State#UNCONFIRMED}. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  /** The request says whether an operator has confirmed the disks. */
  private static final RpcMethod<BoolValue, DiskReport> GET_REPORT =
      RpcMethod.unary(
          "legate.Cluster/GetDiskReport",
          BoolValue.getDefaultInstance(),
          DiskReport.getDefaultInstance());

  private record Evidence(int admittedOrdinal, Map<String, ShardPositions> positionsByNode) {}

  private final SiteCluster cluster;
  private final ShardRegistry shards;
  private final WitnessClient client;
  private final PositionRecorder recorder;
  private final @Nullable StartPositions startPositions;
  private final Deadline recoveryDeadline = Deadline.after(RECOVERY_TIMEOUT);
  private volatile DiskStatus status = DiskStatus.CHECKING;
  private volatile boolean confirmedByOperator;

  /**
   * Set before this node first writes the witness. That write is ahead of every node's start
   * positions, so a peer that reads it and finds no confirmed holder would conclude a rollback.
   */
  private volatile boolean confirmed;

  DiskConfirmation(
      SiteCluster cluster,
      NodeContext context,
      ShardRegistry shards,
      WitnessClient client,
      PositionRecorder recorder)
      throws IOException {
    this.cluster = cluster;
    this.shards = shards;
    this.client = client;
    this.recorder = recorder;
    startPositions =
        client.isConfigured()
            ? new StartPositions(context.settings().dataDirectory(), context.store())
            : null;
    cluster.rpcServer().register(GET_REPORT, (_, request) -> createReport(request.getValue()));
  }

  static String describeSeal(int admittedOrdinal) {
    return "incarnation %d has replaced these disks".formatted(admittedOrdinal);
  }

  /** Is never {@link State#OUTDATED}, which the catalog stores for all nodes. */
  DiskStatus getStatus() {
    return status;
  }

  void confirmOnAllNodes() {
    var _ = fetchReports(/* isConfirmation= */ true);
  }

  DiskStatus check(DiskIdentity identity) throws IOException {
    DiskStatus result = client.isConfigured() ? compareWithWitness(identity) : DiskStatus.CURRENT;
    if (result.state() == State.CHECKING
        && !result.equals(DiskStatus.CHECKING)
        && (recoveryDeadline.isExpired() || confirmedByOperator)) {
      result = new DiskStatus(State.UNCONFIRMED, result.reason());
    }
    if (result.state() == State.UNCONFIRMED && confirmedByOperator) {
      logger.warn("An operator has confirmed the disks, although {}", result.reason());
      result = DiskStatus.CURRENT;
    }
    if (result.isCurrent()) {
      confirmed = true;
    }
    if (result.isCurrent() && startPositions != null) {
      startPositions.deleteFile();
      recordStart(identity);
    }
    if (result.state() == State.UNCONFIRMED && !result.equals(status)) {
      logger.warn("Site {} serves no users yet, because {}", cluster.site(), result.reason());
    }
    if (result.isCurrent() || result.state() == State.UNCONFIRMED) {
      status = result;
    }
    return result;
  }

  /** Makes every copy from before this start differ from the witness, before any user's write. */
  private void recordStart(DiskIdentity identity) {
    try {
      recorder.recordPositions(identity);
    } catch (RefusedException e) {
      logger.debug("The witness did not record this start", e);
    }
  }

  private DiskStatus compareWithWitness(DiskIdentity identity) throws IOException {
    Evidence evidence;
    try {
      evidence = client.query(witness -> readEvidence(witness, identity));
    } catch (RefusedException e) {
      return createCheck().isConfirmedByOtherNodes()
          ? DiskStatus.CURRENT
          : new DiskStatus(
              State.UNCONFIRMED,
              "most nodes of a shard have restarted or do not answer, and " + e.getMessage());
    }
    return evidence.admittedOrdinal() > identity.getOrdinal()
        ? new DiskStatus(State.OUTDATED, describeSeal(evidence.admittedOrdinal()))
        : createCheck().compare(evidence.positionsByNode());
  }

  private static Evidence readEvidence(WitnessDirectory witness, DiskIdentity identity)
      throws IOException {
    if (!identity.getWitnessed()) {
      witness.initialize(identity.getOrdinal());
    }
    return new Evidence(
        witness.readAdmittedOrdinal(), witness.readPositions(identity.getOrdinal()));
  }

  private DiskCheck createCheck() throws IOException {
    Topology topology = SiteTopology.read(cluster.syncCatalog());
    Map<String, DiskReport> reports = fetchReports(/* isConfirmation= */ false);
    ShardPositions.Builder floors = ShardPositions.newBuilder();
    shards
        .listRecoveryFloors()
        .forEach((id, floor) -> floors.putShards(id, Positions.encode(floor)));
    return new DiskCheck(
        cluster.nodeName(),
        topology,
        reports,
        requireNonNull(startPositions).updateFloors(floors.build()));
  }

  private Map<String, DiskReport> fetchReports(boolean isConfirmation) {
    Map<String, DiskReport> reports = new ConcurrentHashMap<>();
    Parallel.runAll(
        cluster.listNodes().stream().map(NodeAddress::name).toList(),
        node -> fetchReport(node, isConfirmation).ifPresent(report -> reports.put(node, report)));
    return reports;
  }

  private Optional<DiskReport> fetchReport(String node, boolean isConfirmation) {
    if (node.equals(cluster.nodeName())) {
      return Optional.of(createReport(isConfirmation));
    }
    try {
      return Optional.of(
          cluster
              .getChannel(node, NodeContext.CONTROL_CHANNEL)
              .call(GET_REPORT, BoolValue.of(isConfirmation), CALL_TIMEOUT));
    } catch (RpcException | RefusedException e) {
      logger.debug("Node {} sent no report of its disk", node, e);
      return Optional.empty();
    }
  }

  private DiskReport createReport(boolean isConfirmation) {
    if (isConfirmation) {
      confirmedByOperator = true;
    }
    DiskReport.Builder report = DiskReport.newBuilder().setConfirmed(confirmed);
    if (startPositions != null) {
      report.setStartPositions(startPositions.get());
    }
    return report.build();
  }
}

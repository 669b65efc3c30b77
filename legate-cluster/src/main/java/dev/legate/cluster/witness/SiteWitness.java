package dev.legate.cluster.witness;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.DiskIdentity;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.cluster.shard.ShardRegistry;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.cluster.witness.DiskStatus.State;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Refusal;
import dev.legate.storage.LogPosition;
import dev.legate.storage.scheduler.PeriodicTask;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's witness, as one node sees it: it allocates the ordinals of incarnations, and tells
 * whether the site's disks may continue their streams. Only an entry that issues a review number,
 * or the first ID of a block, waits for it.
 */
public final class SiteWitness implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(SiteWitness.class);

  /** A rollback of less than this before a crash of the whole site can remain undetected. */
  private static final Duration MIN_INTERVAL = Duration.ofMillis(200);

  /** Bounds the delay for a seal, and for commits that append no record. */
  private static final Duration MAX_INTERVAL = Duration.ofSeconds(1);

  /** Bounds the time for which a hanging witness stops a shard. */
  private static final Duration ISSUE_TIMEOUT = Duration.ofSeconds(1);

  private final SiteCluster cluster;
  private final WitnessClient client;
  private final PositionRecorder recorder;
  private final DiskConfirmation confirmation;
  private final PeriodicTask worker;
  private final PeriodicTask ticker;
  private final CountDownLatch firstResult = new CountDownLatch(1);
  private final Counter unwitnessedIssues;
  private volatile String failure = "";

  /** Set from a failed wait until the worker's next write succeeds. No shard waits meanwhile. */
  private volatile boolean isBypassed;

  /** Must run before the node opens its logs. */
  public SiteWitness(SiteCluster cluster, NodeContext context, ShardRegistry shards)
      throws IOException {
    this.cluster = cluster;
    client =
        new WitnessClient(
            Optional.ofNullable(context.config().witnessDirectory())
                .map(path -> new WitnessDirectory(path, context.settings().site())));
    recorder = new PositionRecorder(context, shards, client);
    confirmation = new DiskConfirmation(cluster, context, shards, client, recorder);
    worker = context.scheduler().createWorker("witness", MIN_INTERVAL, this::advance);
    ticker = context.scheduler().createTask("witness-tick", MAX_INTERVAL, worker::signal);
    cluster.addRecordListener((_, _, _) -> worker.signal());
    unwitnessedIssues = context.meters().counter("legate.witness.bypasses");
    context.listeners().addIssueListener(this::recordIssue);
    Gauge.builder("legate.witness.failing", () -> failure.isEmpty() ? 0 : 1)
        .register(context.meters());
    for (State state : State.values()) {
      Gauge.builder("legate.site.disks", () -> getDiskStatus().state() == state ? 1 : 0)
          .tag("state", state.name().toLowerCase(Locale.ROOT))
          .register(context.meters());
    }
  }

  public void start() {
    worker.start();
    ticker.start();
  }

  @Override
  public void close() {
    ticker.close();
    worker.close();
    client.close();
  }

  public boolean isConfigured() {
    return client.isConfigured();
  }

  /** Keeps {@code key} for the day that the site has lost its disks, or refuses. Idempotent. */
  public void storeKey(long keyId, byte[] key) {
    client.update(witness -> witness.writeKey(HexFormat.of().toHexDigits(keyId), key));
  }

  /** Returns a key of {@link #storeKey}, or refuses. */
  public byte[] loadKey(long keyId) {
    return client.query(witness -> witness.readKey(HexFormat.of().toHexDigits(keyId)));
  }

  /** Returns why this node's last access to the witness failed, if it did. */
  public Optional<String> findFailure() {
    return Optional.of(failure).filter(message -> !message.isEmpty());
  }

  /** Reads this node's copy of the catalog, and never blocks. */
  public DiskStatus getDiskStatus() {
    // The check stores an outdated result in the catalog, so the catalog is read second.
    DiskStatus checked = confirmation.getStatus();
    String reason = readIdentity().getOutdatedReason();
    return reason.isEmpty() ? checked : new DiskStatus(State.OUTDATED, reason);
  }

  /** Like {@link #getDiskStatus}, after waiting up to {@code timeout} for the first result. */
  @CanIgnoreReturnValue
  public DiskStatus awaitDiskStatus(Duration timeout) {
    DiskStatus status = getDiskStatus();
    if (status.state() != State.CHECKING) {
      return status;
    }
    var _ = Uninterruptibles.awaitUninterruptibly(firstResult, timeout);
    return getDiskStatus();
  }

  /** Returns the last result of {@link #beginIncarnation} that these disks have stored. */
  public OptionalInt getOrdinal() {
    DiskIdentity identity = readIdentity();
    return identity.hasOrdinal() ? OptionalInt.of(identity.getOrdinal()) : OptionalInt.empty();
  }

  /**
   * Gives these disks an unused ordinal above {@code above}, which ends {@link State#OUTDATED}. The
   * earlier incarnation keeps running until {@link #sealEarlierIncarnations}.
   *
   * @param otherMutations returns, for the ordinal, what the same commit writes to the catalog. It
   *     runs again if the disks are marked as outdated before the commit.
   */
  public int beginIncarnation(int above, IntFunction<List<LocalMutation>> otherMutations) {
    DiskIdentity identity = DiskIdentities.read(cluster.syncCatalog());
    if (SiteTopology.read(cluster.staleCatalog()).getPlacementsUnverified()) {
      throw new RefusedException(
          Refusal.Code.UNAVAILABLE,
          cluster.site() + " is still locating the projects of its salvaged backup; try again");
    }
    int ordinal =
        client.query(witness ->
            witness.allocateOrdinal(
                Math.max(above, identity.getOrdinal()), /* mayBeNew= */ !identity.getWitnessed()));
    storeOrdinal(identity, ordinal, otherMutations);
    cluster.syncCatalog();
    logger.info("Site {} has taken the ordinal {}", cluster.site(), ordinal);
    worker.signal();
    return ordinal;
  }

  /**
   * A sealed site detaches itself when its link returns, which is also when a waiting rejoin
   * arrives. A second ordinal would leave a gap, which means that other disks may have rejoined.
   */
  private void storeOrdinal(
      DiskIdentity expected, int ordinal, IntFunction<List<LocalMutation>> otherMutations) {
    Command.Builder update =
        DiskIdentities.createUpdate(
            expected, DiskIdentity.newBuilder().setOrdinal(ordinal).setWitnessed(true))
            .toBuilder();
    update.getLocalWriteBuilder().addAllMutations(otherMutations.apply(ordinal));
    var result = cluster.submit(update.build());
    if (result.getRefusal().getCode() == Refusal.Code.CONFLICT) {
      DiskIdentity current = DiskIdentities.read(cluster.syncCatalog());
      if (!current.equals(expected) && current.getOrdinal() == expected.getOrdinal()) {
        storeOrdinal(current, ordinal, otherMutations);
        return;
      }
    }
    requireAccepted(result);
  }

  /** Stops the nodes of all earlier incarnations that reach the witness, now or later. */
  public void sealEarlierIncarnations() {
    int ordinal = DiskIdentities.read(cluster.syncCatalog()).getOrdinal();
    client.update(witness -> witness.sealBelow(ordinal));
  }

  /** Stores that these disks must not continue their streams. The first reason stays. */
  public void markOutdated(String reason) {
    markOutdatedIf(_ -> true, reason);
  }

  /**
   * Like {@link #markOutdated(String)}, if {@code condition} holds for the catalog. An incarnation
   * that begins after that test causes a refusal, and is not marked.
   */
  public void markOutdatedIf(Predicate<ProjectView> condition, String reason) {
    DiskIdentity identity = DiskIdentities.read(cluster.syncCatalog());
    if (condition.test(cluster.staleCatalog())) {
      markOutdated(identity, reason);
    }
  }

  /**
   * Accepts an operator's statement that the disks of the running nodes are current, and starts
   * using a witness that lacks this site's files. Outdated disks stay so, and only adopt a new
   * witness, from which they can then take an incarnation.
   */
  public void confirmDisks() {
    DiskIdentity identity = DiskIdentities.read(cluster.syncCatalog());
    if (!identity.getOutdatedReason().isEmpty()) {
      if (!isConfigured() || client.query(WitnessDirectory::isInitialized)) {
        throw new RefusedException(
            Refusal.Code.CONFLICT,
            "the disks of %s are not current: %s"
                .formatted(cluster.site(), identity.getOutdatedReason()));
      }
      client.update(witness -> witness.initialize(identity.getOrdinal()));
      return;
    }
    confirmation.confirmOnAllNodes();
    try {
      client.update(witness -> witness.initialize(identity.getOrdinal()));
    } catch (RefusedException e) {
      logger.warn("The disks are confirmed, but {}", e.getMessage());
    }
    worker.signal();
  }

  private boolean advance() throws IOException {
    if (!confirmation.getStatus().isCurrent()) {
      checkDisks();
      return true;
    }
    if (isConfigured() && readIdentity().getOutdatedReason().isEmpty()) {
      // A full or read-only witness still has the seal, and a write that hangs blocks later reads.
      OptionalInt admittedOrdinal = findAdmittedOrdinal();
      admittedOrdinal.ifPresent(this::followSeal);
      if (admittedOrdinal.isPresent() || !readIdentity().getWitnessed()) {
        recordPositions();
      }
    }
    return false;
  }

  /** Makes every copy of the disks that lacks the entry at {@code position} count as outdated. */
  private void recordIssue(LogPosition position, int shardId) {
    if (!isConfigured() || !confirmation.getStatus().isCurrent()) {
      return;
    }
    DiskIdentity identity = readIdentity();
    if (!identity.getOutdatedReason().isEmpty()) {
      return;
    }
    if (!isBypassed && failure.isEmpty()) {
      try {
        recorder.recordEntry(identity, shardId, position, ISSUE_TIMEOUT);
        return;
      } catch (RefusedException e) {
        logger.warn("Shard {} issues numbers without the witness: {}", shardId, e.getMessage());
        isBypassed = true;
      }
    }
    unwitnessedIssues.increment();
  }

  private OptionalInt findAdmittedOrdinal() {
    try {
      return OptionalInt.of(client.query(WitnessDirectory::readAdmittedOrdinal));
    } catch (RefusedException e) {
      setFailure(e.getRefusal().getMessage());
      return OptionalInt.empty();
    }
  }

  private void recordPositions() {
    DiskIdentity identity = readIdentity();
    try {
      recorder.recordPositions(identity);
      setFailure("");
      isBypassed = false;
    } catch (RefusedException e) {
      setFailure(e.getRefusal().getMessage());
      return;
    }
    if (!identity.getWitnessed()) {
      tryUpdate(identity, identity.toBuilder().setWitnessed(true));
    }
  }

  /** A refusal means that another node has changed the identity first. */
  private void tryUpdate(DiskIdentity expected, DiskIdentity.Builder updated) {
    var _ = cluster.submit(DiskIdentities.createUpdate(expected, updated));
  }

  private void checkDisks() throws IOException {
    DiskIdentity identity = DiskIdentities.read(cluster.syncCatalog());
    if (identity.getOutdatedReason().isEmpty()) {
      DiskStatus result = confirmation.check(identity);
      if (result.state() == State.OUTDATED) {
        markOutdated(identity, result.reason());
      }
    } else if (identity.getOutdatedReason().equals(DiskStatus.RESTORED.reason())) {
      findAdmittedOrdinal().ifPresent(admitted -> followSealAfterRestore(identity, admitted));
    }
    if (getDiskStatus().state() != State.CHECKING) {
      firstResult.countDown();
    }
  }

  /** Restored disks can serve reads, until other disks continue the site. */
  private void followSealAfterRestore(DiskIdentity identity, int admittedOrdinal) {
    if (!identity.hasAdmittedOrdinalAtRestore()) {
      tryUpdate(identity, identity.toBuilder().setAdmittedOrdinalAtRestore(admittedOrdinal));
    } else if (admittedOrdinal > identity.getAdmittedOrdinalAtRestore()) {
      tryUpdate(
          identity,
          identity.toBuilder().setOutdatedReason(DiskConfirmation.describeSeal(admittedOrdinal)));
    }
  }

  private void followSeal(int admittedOrdinal) {
    if (readIdentity().getOrdinal() >= admittedOrdinal) {
      return;
    }
    // This node's copy may lack the commit in which the site took that ordinal.
    DiskIdentity identity = DiskIdentities.read(cluster.syncCatalog());
    if (identity.getOrdinal() < admittedOrdinal) {
      markOutdated(identity, DiskConfirmation.describeSeal(admittedOrdinal));
    }
  }

  private void markOutdated(DiskIdentity identity, String reason) {
    if (identity.getOutdatedReason().isEmpty()) {
      var result =
          cluster.submit(
              DiskIdentities.createUpdate(
                  identity, identity.toBuilder().setOutdatedReason(reason)));
      // All nodes of a site can find the same rollback at once.
      if (DiskIdentities.read(cluster.syncCatalog()).getOutdatedReason().isEmpty()) {
        requireAccepted(result);
      }
      logger.error("Site {} serves no users, because {}", cluster.site(), reason);
    }
  }

  private void setFailure(String message) {
    if (failure.isEmpty() && !message.isEmpty()) {
      logger.warn("A rollback to this time could remain undetected, because {}", message);
    }
    failure = message;
  }

  private DiskIdentity readIdentity() {
    return DiskIdentities.read(cluster.staleCatalog());
  }
}

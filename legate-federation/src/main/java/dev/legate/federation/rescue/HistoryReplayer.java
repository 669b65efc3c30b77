package dev.legate.federation.rescue;

import dev.legate.cluster.SiteLog;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.rescue.SharedHistory;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.stream.Payloads;
import dev.legate.storage.ProjectObjects;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the {@link SharedHistory} of a copy that was set aside to the empty one that replaces it.
 * The primary's stream skips what the copy has, and sends whatever an interrupted replay has left.
 */
public final class HistoryReplayer {
  private static final SiteMethod<VersionVector, VersionVector> FIND_COMMON_HEADS =
      new SiteMethod<>("FindCommonHeads", VersionVector.parser(), VersionVector.parser());

  private static final Logger logger = LoggerFactory.getLogger(HistoryReplayer.class);

  // These bound the time for which one commit delays the shard's users.
  private static final int MAX_RECORDS_PER_COMMIT = 64;
  private static final int MAX_BYTES_PER_COMMIT = 256 << 10;

  private final SiteLog cluster;
  private final SiteTransport transport;

  public HistoryReplayer(SiteLog cluster, SiteTransport transport) {
    this.cluster = cluster;
    this.transport = transport;
    transport.register(
        FIND_COMMON_HEADS,
        Callers.PEERS,
        (_, projectId, applied) ->
            cluster.read(projectId, view -> SharedHistory.findCommonHeads(view.log(), applied)));
  }

  /** Returns the records of {@code log} that may be replayed, which can be none. */
  public VersionVector findSharedRecords(long projectId, LogView log, String primary) {
    if (!SharedHistory.isComplete(log)) {
      return VersionVector.getDefaultInstance();
    }
    VersionVector heads =
        transport.openRoute(primary, projectId).send(FIND_COMMON_HEADS, log.getApplied());
    return SharedHistory.matchesPrimary(log, heads) ? heads : VersionVector.getDefaultInstance();
  }

  /**
   * Applies the records of {@code formerLog} that {@code shared} covers, until one is refused or
   * lacks objects.
   *
   * @param templates returns a command with the project, the time and the rejoin's incarnation
   */
  public void replayRecords(
      LogView formerLog, VersionVector shared, String primary, Supplier<Command> templates) {
    long projectId = templates.get().getProjectId();
    long pruneEpoch = cluster.read(projectId, view -> view.log().state().getPruneEpoch());
    long recordCount = 0;
    List<LoggedRecord> batch = readBatch(formerLog, shared, /* firstPosition= */ 1);
    while (!batch.isEmpty() && applyBatch(batch, primary, pruneEpoch, templates.get())) {
      recordCount += batch.size();
      batch = readBatch(formerLog, shared, batch.getLast().position() + 1);
    }
    logger.info(
        "Project {} has applied {} of {} shared records from its former copy",
        projectId,
        recordCount,
        VersionVectors.countUncovered(VersionVector.getDefaultInstance(), shared));
  }

  private static List<LoggedRecord> readBatch(
      LogView log, VersionVector shared, long firstPosition) {
    List<LoggedRecord> batch = new ArrayList<>();
    AtomicLong byteCount = new AtomicLong();
    log.scan(
        firstPosition,
        logged ->
            !VersionVectors.covers(shared, logged.record())
                || (batch.add(logged)
                    && batch.size() < MAX_RECORDS_PER_COMMIT
                    && byteCount.addAndGet(logged.encoded().size()) < MAX_BYTES_PER_COMMIT));
    return batch;
  }

  private boolean applyBatch(
      List<LoggedRecord> batch, String primary, long pruneEpoch, Command template) {
    List<Command> commands =
        batch.stream()
            .flatMap(logged -> SharedHistory.planDelivery(logged, primary, pruneEpoch).stream())
            .map(
                step -> step.mergeFrom(template).setArrivalMillis(template.getTimeMillis()).build())
            .toList();
    ProjectObjects objects = cluster.getObjects(template.getProjectId());
    return commands.stream()
            .allMatch(step -> Payloads.findMissing(objects, step.getObjects(), Set.of()).isEmpty())
        && cluster.submitAll(commands).stream().noneMatch(CommandResult::hasRefusal);
  }
}

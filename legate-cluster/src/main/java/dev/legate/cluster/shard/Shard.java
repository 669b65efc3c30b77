package dev.legate.cluster.shard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.DownloadRequest;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.raft.ConsensusGroup;
import dev.legate.cluster.raft.GroupClient;
import dev.legate.cluster.topology.Placements;
import dev.legate.core.Formats;
import dev.legate.core.RefusedException;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.FormatLevels;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.StoredFile;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One shard as seen from this node, which may or may not hold a copy of it. */
public final class Shard {
  private static final String BACKUP_CHANNEL = "backups";
  private static final int ROUNDS_PER_EXPECTED_REFRESH = 10;

  /** {@code leader} had committed every write that was acknowledged before {@code startNanos}. */
  private record Barrier(long startNanos, MemberStatus leader) {}

  private final int id;
  private final NodeContext context;
  private final GroupClient client;
  private final CommandBatcher batcher;
  private final FileReplicator fileReplicator;
  private final Timer readTimer;
  private final LongAdder fetchCount = new LongAdder();
  private final AtomicReference<@Nullable Barrier> lastBarrier = new AtomicReference<>();
  private volatile @Nullable ShardCopy copy;
  private volatile @Nullable ReadCopy readCopy;
  private int refreshCount;

  Shard(int id, NodeContext context) {
    this.id = id;
    this.context = context;
    client = new GroupClient(context.consensus(), id);
    batcher =
        new CommandBatcher(
            id,
            context,
            client,
            () -> findCopy().map(local -> local.applier().getAppliedPosition()));
    fileReplicator =
        new FileReplicator(
            id,
            context,
            () -> findCopy().flatMap(ShardCopy::findGroup).map(ConsensusGroup::getStatus));
    readTimer = context.meters().timer("legate.cluster.read");
  }

  public int id() {
    return id;
  }

  public GroupClient client() {
    return client;
  }

  /** Commits {@code commands} in order. */
  public List<CommandResult> submit(List<Command> commands) {
    FormatLevels levels = context.topology().getFormatLevels();
    return batcher.submit(
        commands.stream().map(command -> Formats.stampCommand(command, levels)).toList());
  }

  public void replicateFiles(long projectId, ObjectPayload payload) {
    payload.getFilesList().forEach(file -> replicateFile(projectId, file));
  }

  public boolean isFileLost(long projectId, StoredFile file) throws IOException {
    ShardCopy local = getCopy();
    if (!local.store().objects(projectId).files().isMissing(file)
        || !local.downloads().isLost(projectId, file)) {
      return false;
    }
    // The files of a project that has moved to another shard are absent too.
    try (ShardHandle handle = read()) {
      ProjectPlacements.requireActive(handle.reader(), projectId);
    }
    return true;
  }

  /** Returns the members on a majority of which {@link #replicateFiles} stores a file. */
  Set<String> listFileMembers() {
    return fileReplicator.listMembers();
  }

  FileReplicator getFileReplicator() {
    return fileReplicator;
  }

  void replicateFile(long projectId, StoredFile file) {
    ShardCopy local = copy;
    if (local != null) {
      try {
        local.store().objects(projectId).files().linkFromOtherShard(file);
      } catch (IOException e) {
        throw new RefusedException(Refusal.Code.UNAVAILABLE, "cannot store the upload: " + e);
      }
    }
    fileReplicator.replicate(projectId, file, /* copiesByNode= */ Map.of());
  }

  /** Returns a snapshot with every write that was acknowledged before the call. */
  public ShardHandle read() {
    LocalCopy local = getLocalCopy();
    MemberStatus leader = sync();
    ShardHandle handle = new ShardHandle(context.settings().site(), local.store());
    if (!local.applier().covers(handle.position(), leader)) {
      handle.close();
      throw createNotHeldRefusal();
    }
    return handle;
  }

  /**
   * Like {@link #read}, for the writes before {@code sinceNanos}, which the last lag check may
   * cover.
   */
  public ShardHandle readSince(long sinceNanos) {
    Barrier barrier = lastBarrier.get();
    ShardCopy local = copy;
    if (barrier != null && local != null && barrier.startNanos() - sinceNanos > 0) {
      ShardHandle handle = new ShardHandle(context.settings().site(), local.store());
      if (local.applier().covers(handle.position(), barrier.leader())) {
        return handle;
      }
      handle.close();
    }
    return read();
  }

  /** Returns whatever this node has applied, once it has caught up after its start. */
  public ShardHandle readStale() {
    LocalCopy local = getLocalCopy();
    // A leader's record listeners call this, and a linearizable read would wait for their thread.
    return local.hasCaughtUp() || isLeader()
        ? new ShardHandle(context.settings().site(), local.store())
        : read();
  }

  /** Waits until the local copy has every acknowledged write, and returns the leader's status. */
  @CanIgnoreReturnValue
  public MemberStatus sync() {
    LocalCopy local = getLocalCopy();
    Timer.Sample sample = Timer.start();
    Deadline deadline = Deadline.after(context.config().requestTimeout());
    MemberStatus leader = confirmLeader(deadline);
    if (!local.waitUntilCaughtUp(leader, deadline)) {
      throw new RefusedException(
          Refusal.Code.UNAVAILABLE,
          "node %s is catching up with shard %d; try again".formatted(context.nodeName(), id));
    }
    sample.stop(readTimer);
    return leader;
  }

  /** Returns whether requests that read this shard should run on this node. */
  public boolean isServing() {
    ShardCopy local = copy;
    return local != null
        && local.isServing()
        && isSettledMember(context.topology().getPlacement(id), context.nodeName());
  }

  /**
   * Returns whether the shard could continue with this node and one other member. A restarted copy
   * of an idle shard serves reads earlier, while it cannot vote and the leader may still exclude
   * it.
   */
  public boolean hasJoinedGroup() {
    return findCopy()
        .flatMap(ShardCopy::findGroup)
        .map(ConsensusGroup::getStatus)
        .filter(status -> status.getRecovered() && !status.getLeader().isEmpty())
        .isPresent();
  }

  /** Like {@link #isServing}, after measuring the lag of the local copy. */
  public boolean confirmServing() {
    if (isServing()) {
      long startNanos = System.nanoTime();
      findCopy()
          .flatMap(ShardCopy::measureLag)
          .ifPresent(leader -> recordBarrier(new Barrier(startNanos, leader)));
    }
    return isServing();
  }

  /** Concurrent requests finish in any order, and the barrier that started last covers them all. */
  private void recordBarrier(Barrier barrier) {
    lastBarrier.updateAndGet(
        last -> last == null || barrier.startNanos() - last.startNanos() > 0 ? barrier : last);
  }

  public boolean hasServingReadCopy() {
    ReadCopy local = readCopy;
    return local != null
        && local.isServing()
        && Placements.listReaders(context.topology().getPlacement(id)).contains(context.nodeName());
  }

  /** Returns the nodes whose read copies serve fetches, as far as this node knows. */
  public List<String> listServingReaders() {
    return Placements.listReaders(context.topology().getPlacement(id)).stream()
        .filter(node -> context.consensus().health().canServeShard(node, id))
        .toList();
  }

  public void countFetch() {
    fetchCount.increment();
  }

  public boolean isLeader() {
    ShardCopy local = copy;
    return local != null && local.isLeading();
  }

  /**
   * Keeps the known leader current. Every node does this for every shard, so a leader that the
   * topology names and the pings confirm is seldom asked.
   */
  public void refreshLeader() {
    boolean isExpected =
        client
            .findLeader()
            .filter(context.topology().getPlacement(id).getPreferredLeader()::equals)
            .filter(context.consensus().health()::isResponsive)
            .isPresent();
    if (copy != null || !isExpected || ++refreshCount % ROUNDS_PER_EXPECTED_REFRESH == 0) {
      client.refreshLeader();
    }
  }

  public ShardLocation locate() {
    Optional<String> leader = client.findLeader();
    ShardPlacement placement = context.topology().getPlacement(id);
    List<String> nodes = new ArrayList<>(Placements.listHolders(placement));
    nodes.sort(
        Comparator.comparing((String node) -> !isSettledMember(placement, node))
            .thenComparing(node -> !leader.equals(Optional.of(node))));
    context.sortByHealth(nodes);
    boolean sharesPushes =
        placement.getSharesPushes()
            && placement.getTargetMembersCount() == 0
            && nodes.stream().allMatch(context.consensus().health()::isHealthy);
    return new ShardLocation(id, List.copyOf(nodes), leader, sharesPushes);
  }

  /** Streams a snapshot without file content, with every write acknowledged before the call. */
  public InputStream downloadState(String node, ByteString knownChunks) {
    MemberStatus leader = confirmLeader(Deadline.after(context.config().requestTimeout()));
    return new DownloadStream(
        context.getChannel(node, BACKUP_CHANNEL),
        DownloadRequest.newBuilder()
            .setShardId(id)
            .setState(true)
            .setKnownChunks(knownChunks)
            .setMinimumIndex(leader.getCommitIndex())
            .setLineage(leader.getLineage())
            .build());
  }

  public InputStream downloadFile(String node, long projectId, StoredFile file) {
    return new DownloadStream(
        context.getChannel(node, BACKUP_CHANNEL),
        ShardDownloads.createFileRequest(id, projectId, file));
  }

  long getQueuedBytes() {
    return batcher.getQueuedBytes();
  }

  Optional<ShardCopy> findCopy() {
    return Optional.ofNullable(copy);
  }

  ShardCopy getCopy() {
    return findCopy().orElseThrow(this::createNotHeldRefusal);
  }

  long getFetchCount() {
    return fetchCount.sum();
  }

  Optional<ReadCopy> findReadCopy() {
    return Optional.ofNullable(readCopy);
  }

  void setReadCopy(@Nullable ReadCopy readCopy) {
    this.readCopy = readCopy;
  }

  Optional<LocalCopy> findLocalCopy() {
    ShardCopy member = copy;
    return Optional.ofNullable(member != null ? member : readCopy);
  }

  LocalCopy getLocalCopy() {
    return findLocalCopy().orElseThrow(this::createNotHeldRefusal);
  }

  void setCopy(@Nullable ShardCopy copy) {
    this.copy = copy;
  }

  /**
   * A member that is being replaced stops receiving entries at a moment that it cannot know, so it
   * serves only if no staying member does.
   */
  private boolean isSettledMember(ShardPlacement placement, String node) {
    if (placement.getTargetMembersCount() == 0
        || placement.getMembersList().stream()
            .filter(placement.getTargetMembersList()::contains)
            .noneMatch(member -> context.consensus().health().canServeShard(member, id))) {
      return Placements.listHolders(placement).contains(node);
    }
    return placement.getMembersList().contains(node)
        && placement.getTargetMembersList().contains(node);
  }

  private MemberStatus confirmLeader(Deadline deadline) {
    return client.confirmLeader(deadline).orElseThrow(() -> context.createOutageRefusal(id));
  }

  private RefusedException createNotHeldRefusal() {
    return new RefusedException(
        Refusal.Code.UNAVAILABLE,
        "node %s does not hold shard %d; try again".formatted(context.nodeName(), id));
  }
}

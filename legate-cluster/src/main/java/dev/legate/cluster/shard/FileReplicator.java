package dev.legate.cluster.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Empty;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.DownloadRequest;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.raft.Quorums;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.cluster.topology.Placements;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.scheduler.BackgroundWork;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Makes a large file durable on a majority of a shard before a log entry names it. */
final class FileReplicator {
  private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofMillis(100);

  // Nodes send keepalives even while their disks hang, so the size bounds the wait.
  private static final long MIN_BYTES_PER_SECOND = 1 << 20;

  private static final int MAX_PULL_ATTEMPTS = 3;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private record Answer(String node, Optional<String> failure) {}

  private final int shardId;
  private final NodeContext context;
  private final Supplier<Optional<MemberStatus>> localStatus;

  private final Semaphore uploadPermits = new Semaphore(UploadCopier.MAX_STREAMS_PER_SHARD);

  private final Cache<DownloadRequest, Set<String>> recentlyReplicated =
      Caffeine.newBuilder().maximumSize(1024).expireAfterWrite(Duration.ofSeconds(10)).build();

  FileReplicator(int shardId, NodeContext context, Supplier<Optional<MemberStatus>> localStatus) {
    this.localStatus = localStatus;
    this.shardId = shardId;
    this.context = context;
  }

  int getShardId() {
    return shardId;
  }

  Semaphore getUploadPermits() {
    return uploadPermits;
  }

  /**
   * Asks every holder to fetch the file. Those that are not needed finish in the background.
   *
   * @param copiesByNode transfers of the file in progress, before whose end a node is not asked
   */
  void replicate(
      long projectId, StoredFile file, Map<String, CompletableFuture<Void>> copiesByNode) {
    DownloadRequest request = ShardDownloads.createFileRequest(shardId, projectId, file);
    if (Quorums.listAllMembers(describeGroup()).equals(recentlyReplicated.getIfPresent(request))) {
      return;
    }
    while (true) {
      MemberStatus group = describeGroup();
      try {
        replicateTo(
            group,
            request.toBuilder()
                .setLineage(group.getLineage())
                .setBackground(BackgroundWork.isThreadMarked())
                .build(),
            copiesByNode);
        // A majority of the previous members need not be one of the present members.
        if (Quorums.listAllMembers(describeGroup()).equals(Quorums.listAllMembers(group))) {
          recentlyReplicated.put(request, Quorums.listAllMembers(group));
          return;
        }
      } catch (RefusedException e) {
        // Nodes that have left the shard meanwhile refuse the file.
        context.topology().reload();
        if (Quorums.listAllMembers(describeGroup()).equals(Quorums.listAllMembers(group))) {
          throw e;
        }
      }
    }
  }

  Set<String> listMembers() {
    return Quorums.listAllMembers(describeGroup());
  }

  /** Prefers Raft's members, because after a forced recovery the topology lists lost nodes. */
  private MemberStatus describeGroup() {
    return localStatus
        .get()
        .filter(MemberStatus::getRecovered)
        .orElseGet(() ->
            MemberStatus.newBuilder()
                .addAllMembers(context.topology().getPlacement(shardId).getMembersList())
                .build());
  }

  Set<String> listHolders() {
    return listHolders(describeGroup());
  }

  private Set<String> listHolders(MemberStatus group) {
    Set<String> holders = Placements.listHolders(context.topology().getPlacement(shardId));
    holders.addAll(Quorums.listAllMembers(group));
    return holders;
  }

  private void replicateTo(
      MemberStatus group,
      DownloadRequest request,
      Map<String, CompletableFuture<Void>> copiesByNode) {
    Set<String> holders = listHolders(group);
    BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    for (String node : holders) {
      var _ =
          copiesByNode
              .getOrDefault(node, CompletableFuture.completedFuture(null))
              .thenRunAsync(
                  () -> answers.add(requestPullWithRetries(node, request)),
                  Thread::startVirtualThread);
    }
    try {
      waitForMajority(
          group,
          holders,
          answers,
          Deadline.after(
              TransferService.DISK_WORK_TIMEOUT.plusSeconds(
                  request.getFile().getSize() / MIN_BYTES_PER_SECOND)));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RefusedException(Refusal.Code.UNAVAILABLE, "the upload was interrupted");
    }
  }

  private void waitForMajority(
      MemberStatus group, Set<String> holders, BlockingQueue<Answer> answers, Deadline deadline)
      throws InterruptedException {
    Set<String> pending = new HashSet<>(holders);
    Map<String, String> failures = new TreeMap<>();
    Stopwatch transfer = Stopwatch.createStarted();
    while (!Quorums.isQuorum(
        group, node -> !pending.contains(node) && !failures.containsKey(node))) {
      Answer answer =
          pending.isEmpty() ? null : answers.poll(deadline.getRemaining().toMillis(), MILLISECONDS);
      if (answer == null) {
        pending.forEach(node -> failures.put(node, "timed out"));
        throw new RefusedException(
            Refusal.Code.UNAVAILABLE,
            "cannot store the upload on a majority of nodes: " + failures);
      }
      pending.remove(answer.node());
      answer.failure().ifPresent(failure -> failures.put(answer.node(), failure));
    }
    // A node serves no reads of the shard while it fetches a file that an entry names, and a leader
    // delays the whole shard. Waiting for it also slows the uploads to its rate, without which it
    // would fall ever further behind.
    Deadline lastDeadline =
        Deadline.after(transfer.elapsed().plus(context.config().requestTimeout()));
    while (pending.stream().anyMatch(context.consensus().health()::isHealthy)
        && !lastDeadline.isExpired()) {
      Answer answer = answers.poll(HEALTH_CHECK_INTERVAL.toMillis(), MILLISECONDS);
      if (answer != null) {
        pending.remove(answer.node());
      }
    }
  }

  /** A connection that an earlier outage or restart has broken fails only when it is next used. */
  private Answer requestPullWithRetries(String node, DownloadRequest request) {
    Answer answer = requestPull(node, request);
    for (int attemptCount = 1;
        attemptCount < MAX_PULL_ATTEMPTS
            && answer.failure().isPresent()
            && context.consensus().health().isConnected(node);
        attemptCount++) {
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      answer = requestPull(node, request);
    }
    return answer;
  }

  private Answer requestPull(String node, DownloadRequest request) {
    try (RpcStream<DownloadRequest, Empty> stream =
        context
            .getChannel(node, NodeContext.CONTROL_CHANNEL)
            .openStream(TransferService.PULL_FILE)) {
      stream.send(request, TransferService.SILENCE_TIMEOUT);
      stream.finishSending();
      Empty keepalive;
      do {
        keepalive = stream.receive(TransferService.SILENCE_TIMEOUT);
      } while (keepalive != null);
      return new Answer(node, Optional.empty());
    } catch (RuntimeException e) {
      return new Answer(node, Optional.of(String.valueOf(e.getMessage())));
    }
  }
}

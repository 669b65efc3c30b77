package dev.legate.testing.benchmark;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.cluster.ClusterConfig;
import dev.legate.cluster.ClusterNode;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteBootstrap;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.tls.CertificateAuthority;
import dev.legate.cluster.tls.TlsFiles;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LocalWrite;
import dev.legate.storage.NodeStore;
import dev.legate.storage.StorageConfig;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.AdmissionConfig;
import dev.legate.storage.io.Disk;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;

/**
 * Measures commits and linearizable reads alone, without Git or HTTP. Three nodes run in this JVM
 * with real sockets, TLS and fsync, so the process's CPU time is that of the whole site.
 */
@CommandLine.Command(
    name = "consensus",
    description = "Commits and reads inside a site, without Git.")
final class ConsensusBenchmark implements Callable<Integer> {
  private static final String SITE = "benchmark";
  private static final int PROJECT_COUNT = 48;
  private static final int VALUE_BYTES = 4096;
  private static final Duration PHASE_DURATION = Duration.ofSeconds(5);

  @CommandLine.Option(names = "--base-port", description = "The first of six free ports.")
  private int firstPort = 9700;

  @CommandLine.Option(names = "--shards", description = "Project shards.")
  private int shardCount = SiteBootstrap.getDefaultShardCount(3);

  private final List<ClusterNode> nodes = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    try (Closer closer = Closer.create()) {
      startSite(closer);
      System.out.println(
          "operation clients  per second  p50 (us)  p99 (us)  p99.9 (us)  CPU (us)  wake-ups");
      for (int round = 0; round < 3; round++) {
        measure("warm-up", 16, ConsensusBenchmark::writeAndVerify);
      }
      for (int clientCount : List.of(1, 8, 64, 512)) {
        measure("write", clientCount, (node, projectId) -> writeValue(node, projectId, "value"));
      }
      for (int clientCount : List.of(1, 64)) {
        measure("read", clientCount, (node, projectId) -> node.read(projectId).close());
      }
      measure("both", 16, ConsensusBenchmark::writeAndVerify);
    }
    return 0;
  }

  private void startSite(Closer closer) throws IOException {
    Path directory = Files.createTempDirectory("consensus-benchmark");
    closer.register(() -> Disk.deleteRecursively(directory));
    CertificateAuthority authority = CertificateAuthority.create(directory);
    List<NodeAddress> addresses =
        IntStream.range(0, 3)
            .mapToObj(index ->
                new NodeAddress(
                    "node-" + index, "127.0.0.1", firstPort + 2 * index, firstPort + 2 * index + 1))
            .toList();
    for (NodeAddress address : addresses) {
      Path dataDirectory = directory.resolve(address.name());
      TlsFiles tls = authority.issue(SITE, address.name(), dataDirectory);
      NodeSettings settings =
          new NodeSettings(SITE, address, address.host(), dataDirectory, tls, addresses);
      SiteBootstrap.prepare(dataDirectory, SITE, addresses, shardCount);
      MeterRegistry meters = new SimpleMeterRegistry();
      NodeStore store =
          NodeStore.open(
              settings.storeDirectory(),
              StorageConfig.defaults(),
              new Admission(AdmissionConfig.defaults(), meters),
              Scheduler.withSystemClock(),
              meters);
      closer.register(store::close);
      ClusterNode node =
          ClusterNode.open(
              settings, ClusterConfig.defaults(), store, Scheduler.withSystemClock(), meters);
      closer.register(node::close);
      node.start();
      nodes.add(node);
    }
    while (!nodes.stream().allMatch(ClusterNode::isReady)) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
    LongStream.rangeClosed(1, PROJECT_COUNT).forEach(nodes.getFirst()::locate);
  }

  private void measure(String name, int clientCount, ObjLongConsumer<SiteCluster> operation) {
    Histogram micros = new ConcurrentHistogram(3);
    Deadline end = Deadline.after(PHASE_DURATION);
    Duration cpuBefore = getProcessCpuTime();
    Map<Path, Long> wakeUpsBefore = countWakeUpsByThread();
    Runnable client =
        () -> {
          ThreadLocalRandom random = ThreadLocalRandom.current();
          while (!end.isExpired()) {
            // The square of a uniform number makes a few projects far busier than the rest.
            long projectId = 1 + (long) (Math.pow(random.nextDouble(), 2) * PROJECT_COUNT);
            long startNanos = System.nanoTime();
            operation.accept(nodes.get(random.nextInt(nodes.size())), projectId);
            micros.recordValue((System.nanoTime() - startNanos) / 1000);
          }
        };
    Stream.generate(() -> CompletableFuture.runAsync(client, Thread::startVirtualThread))
        .limit(clientCount)
        .toList()
        .forEach(CompletableFuture::join);
    long wakeUpCount =
        countWakeUpsByThread().entrySet().stream()
            .mapToLong(entry -> entry.getValue() - wakeUpsBefore.getOrDefault(entry.getKey(), 0L))
            .sum();
    System.out.printf(
        "%-9s %7d %11d %9d %9d %11d %9d %9.1f%n",
        name,
        clientCount,
        micros.getTotalCount() / PHASE_DURATION.toSeconds(),
        micros.getValueAtPercentile(50),
        micros.getValueAtPercentile(99),
        micros.getValueAtPercentile(99.9),
        getProcessCpuTime().minus(cpuBefore).toNanos() / 1000 / micros.getTotalCount(),
        (double) wakeUpCount / micros.getTotalCount());
  }

  @CanIgnoreReturnValue
  private static ByteString writeValue(SiteCluster node, long projectId, String key) {
    byte[] content = new byte[VALUE_BYTES];
    ThreadLocalRandom.current().nextBytes(content);
    LocalMutation mutation =
        LocalMutation.newBuilder().setKey(key).setValue(ByteString.copyFrom(content)).build();
    RefusedException.requireAccepted(
        node.submit(
            Command.newBuilder()
                .setProjectId(projectId)
                .setLocalWrite(LocalWrite.newBuilder().addMutations(mutation))
                .build()));
    return mutation.getValue();
  }

  private static void writeAndVerify(SiteCluster node, long projectId) {
    String key = "client-" + Thread.currentThread().threadId();
    ByteString expected = writeValue(node, projectId, key);
    try (ProjectHandle project = node.read(projectId)) {
      checkState(
          project.view().local().find(key).equals(Optional.of(expected)),
          "Stale read: projectId=%s",
          projectId);
    }
  }

  /** Returns the voluntary context switches of each live thread, or nothing outside Linux. */
  private static Map<Path, Long> countWakeUpsByThread() {
    String prefix = "voluntary_ctxt_switches:";
    Map<Path, Long> counts = new HashMap<>();
    for (File thread :
        Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
      try (Stream<String> lines = Files.lines(thread.toPath().resolve("status"))) {
        lines
            .filter(line -> line.startsWith(prefix))
            .forEach(line ->
                counts.put(thread.toPath(), Long.valueOf(line.substring(prefix.length()).strip())));
      } catch (IOException | UncheckedIOException e) {
        // The thread has just exited.
      }
    }
    return counts;
  }

  private static Duration getProcessCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}

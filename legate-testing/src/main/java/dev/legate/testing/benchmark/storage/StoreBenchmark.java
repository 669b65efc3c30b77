package dev.legate.testing.benchmark.storage;

import com.google.common.base.Stopwatch;
import com.google.common.io.CountingOutputStream;
import com.google.common.util.concurrent.RateLimiter;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.workload.SourceCommit;
import dev.legate.testing.benchmark.workload.Zipf;
import dev.legate.testing.client.PackBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.eclipse.jgit.internal.storage.pack.PackWriter;
import org.eclipse.jgit.lib.NullProgressMonitor;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.storage.pack.PackConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures what sustained small pushes cost one node's store, background work included. */
@Command(
    name = "store",
    description =
        "CPU time and disk writes for each push, with repacking, in process. Needs Linux.")
public final class StoreBenchmark implements Callable<Integer> {
  private static final int MONOREPO_FILE_COUNT = 5000;
  private static final int MONOREPO_BRANCH_COUNT = 200;
  private static final int CLONE_ROUND_COUNT = 3;

  private record Project(long id, List<SourceCommit> tips, Zipf branchPopularity) {}

  @Option(names = "--projects", description = "Projects, with Zipf-distributed traffic.")
  private int projectCount = 200;

  @Option(names = "--pushes", description = "Pushes in each of two rounds.")
  private int pushCount = 20_000;

  @Option(names = "--rate", description = "Pushes a second.")
  private int rate = 500;

  @Option(names = "--binary-bytes", description = "Random bytes in each push; 0 edits a text file.")
  private int binaryBytes;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Project> projects = new ArrayList<>();
  private long ingestNanos;
  private long applyNanos;

  @Override
  public Integer call() throws IOException {
    try (var shard = new LocalShard()) {
      for (int rank = 1; rank <= projectCount; rank++) {
        projects.add(createProject(shard, rank));
      }
      runRound("first round", shard);
      runRound("second round", shard);
      for (int round = 1; round <= CLONE_ROUND_COUNT; round++) {
        measureClones("clone " + round + " of each project", shard);
      }
    }
    return 0;
  }

  private Project createProject(LocalShard shard, int rank) throws IOException {
    shard.createProject(rank);
    int fileCount = Math.max(20, MONOREPO_FILE_COUNT / rank);
    var pack = new PackBuilder();
    SourceCommit tip = SourceCommit.generateHistory(pack, fileCount, fileCount / 10, random);
    ObjectPayload payload =
        shard.ingestPack(rank, new ByteArrayInputStream(pack.build()), tip.id());
    List<SourceCommit> tips = new ArrayList<>();
    for (int index = 0; index < Math.max(4, MONOREPO_BRANCH_COUNT / rank); index++) {
      tips.add(tip);
      shard.updateRef(rank, "refs/heads/topic-" + index, "", tip.id(), payload);
      payload = ObjectPayload.getDefaultInstance();
    }
    return new Project(rank, tips, new Zipf(tips.size()));
  }

  private void runRound(String name, LocalShard shard) throws IOException {
    ingestNanos = 0;
    applyNanos = 0;
    long repackNanosBefore = LocalShard.readRepackCpuNanos();
    long databaseNanosBefore = LocalShard.readCompactionCpuNanos();
    long writtenBytesBefore = readWrittenBytes();
    var applyLatencies = new Latencies();
    var popularity = new Zipf(projectCount);
    RateLimiter limiter = RateLimiter.create(rate);
    for (int count = 0; count < pushCount; count++) {
      limiter.acquire();
      pushCommit(shard, projects.get(popularity.drawIndex()), applyLatencies);
    }
    // Otherwise deferred work would count as saved.
    shard.waitUntilRepacked();
    System.out.printf(
        "%s: CPU us/push: ingest=%d apply=%d repack=%d compaction=%d; written=%d bytes/push%n",
        name,
        ingestNanos / 1000 / pushCount,
        applyNanos / 1000 / pushCount,
        (LocalShard.readRepackCpuNanos() - repackNanosBefore) / 1000 / pushCount,
        (LocalShard.readCompactionCpuNanos() - databaseNanosBefore) / 1000 / pushCount,
        (readWrittenBytes() - writtenBytesBefore) / pushCount);
    System.out.printf(
        "%s: apply: %s, max=%.1f ms%n", name, applyLatencies, applyLatencies.getMillis(100));
  }

  private void pushCommit(LocalShard shard, Project project, Latencies applyLatencies)
      throws IOException {
    int index = project.branchPopularity().drawIndex();
    SourceCommit parent = project.tips().get(index);
    var builder = new PackBuilder();
    SourceCommit commit = parent.createChild(builder, binaryBytes, "Change a file", random);
    var pack = new ByteArrayInputStream(builder.build());
    long startNanos = threads.getCurrentThreadCpuTime();
    ObjectPayload payload = shard.ingestPack(project.id(), pack, commit.id());
    long ingestedNanos = threads.getCurrentThreadCpuTime();
    applyLatencies.measureFrom(
        System.nanoTime(),
        () ->
            shard.updateRef(
                project.id(),
                "refs/heads/topic-" + index,
                parent.id().name(),
                commit.id(),
                payload));
    applyNanos += threads.getCurrentThreadCpuTime() - ingestedNanos;
    ingestNanos += ingestedNanos - startNanos;
    project.tips().set(index, commit);
  }

  private void measureClones(String name, LocalShard shard) throws IOException {
    long fileBytes = shard.sumFileBytes();
    long repackNanosBefore = LocalShard.readRepackCpuNanos();
    var output = new CountingOutputStream(OutputStream.nullOutputStream());
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (Project project : projects) {
      writeClone(shard, project, output);
    }
    stopwatch.stop();
    shard.waitUntilRepacked();
    System.out.printf(
        "%s: %d KiB from %d KiB of files in %d ms, then %d ms of repacking%n",
        name,
        output.getCount() >> 10,
        fileBytes >> 10,
        stopwatch.elapsed().toMillis(),
        (LocalShard.readRepackCpuNanos() - repackNanosBefore) / 1_000_000);
  }

  private static void writeClone(LocalShard shard, Project project, OutputStream output)
      throws IOException {
    Set<ObjectId> tips = project.tips().stream().map(SourceCommit::id).collect(Collectors.toSet());
    var config = new PackConfig();
    config.setDeltaCompress(false);
    try (var writer = new PackWriter(config, shard.store.objects(project.id()).newReader())) {
      writer.setUseBitmaps(true);
      writer.setUseCachedPacks(true);
      writer.setDeltaBaseAsOffset(true);
      writer.preparePack(NullProgressMonitor.INSTANCE, tips, Set.of());
      writer.writePack(NullProgressMonitor.INSTANCE, NullProgressMonitor.INSTANCE, output);
    }
  }

  private static long readWrittenBytes() throws IOException {
    String line = Files.readAllLines(Path.of("/proc/self/io")).get(1);
    return Long.parseLong(line.substring("wchar: ".length()));
  }
}

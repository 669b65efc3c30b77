package dev.legate.testing.benchmark.storage;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import dev.legate.core.proto.InlineObject;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.testing.client.StockGit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.lib.RepositoryBuilder;
import org.eclipse.jgit.util.sha1.SHA1;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Replays a repository's last commits as thin pushes into one store, in process, and compares the
 * time with the unavoidable work: inflating the pack and hashing its objects.
 */
@CommandLine.Command(
    name = "ingest",
    description = "The cost of checking and storing a push, in process.")
public final class IngestBenchmark implements Callable<Integer> {
  private static final String BRANCH = "refs/heads/topic";

  /** One push. {@code contents} holds its objects, inflated and with deltas applied. */
  private record Step(ObjectId tip, ByteString pack, List<byte[]> contents) {}

  @Parameters(paramLabel = "REPOSITORY", description = "A bare repository.")
  private Path repository = Path.of("");

  @Option(names = "--pushes")
  private int pushCount = 1000;

  @Option(names = "--rounds", description = "Each round uses a new project.")
  private int roundCount = 6;

  @Override
  public Integer call() throws IOException, DataFormatException {
    try (var shard = new LocalShard()) {
      List<Step> steps = createSteps(shard.directory.resolve("revisions"));
      System.out.println("Microseconds per push, p50/p99");
      for (int round = 1; round <= roundCount; round++) {
        System.out.println(runRound(shard, round, steps));
      }
      shard.waitUntilRepacked();
      System.out.printf(
          "Repacking took %d ms of CPU and left %d KiB of files%n",
          LocalShard.readRepackCpuNanos() / 1_000_000, shard.sumFileBytes() >> 10);
    }
    return 0;
  }

  private String runRound(LocalShard shard, long projectId, List<Step> steps)
      throws IOException, DataFormatException {
    shard.createProject(projectId);
    ListMultimap<String, Long> micros = MultimapBuilder.linkedHashKeys().arrayListValues().build();
    String oldId = "";
    try (var inflater = new Inflater()) {
      for (Step step : steps) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        Consumer<String> recordPhase =
            phase -> {
              micros.put(phase, stopwatch.elapsed(TimeUnit.MICROSECONDS));
              stopwatch.reset().start();
            };
        ObjectPayload payload = shard.ingestPack(projectId, step.pack().newInput(), step.tip());
        recordPhase.accept(oldId.isEmpty() ? "whole-history" : "ingest");
        shard.updateRef(projectId, BRANCH, oldId, step.tip(), payload);
        recordPhase.accept("apply");
        for (InlineObject object : payload.getObjectsList()) {
          inflater.reset();
          inflater.setInput(object.getDeflated().toByteArray());
          inflater.inflate(new byte[(int) object.getInflatedSize()]);
        }
        recordPhase.accept("inflate");
        step.contents().forEach(Constants.newMessageDigest()::digest);
        recordPhase.accept("sha1");
        SHA1 detecting = SHA1.newInstance();
        step.contents().forEach(detecting::update);
        recordPhase.accept("sha1-collision-detecting");
        oldId = step.tip().name();
      }
    }
    return micros.asMap().entrySet().stream()
        .map(phase ->
            "%s %.0f/%.0f"
                .formatted(
                    phase.getKey(),
                    Quantiles.median().compute(phase.getValue()),
                    Quantiles.percentiles().index(99).compute(phase.getValue())))
        .collect(Collectors.joining("  "));
  }

  /** Returns one push of the older history, then one for each of the last commits. */
  private List<Step> createSteps(Path revisionsFile) throws IOException {
    StockGit git = StockGit.inDirectory(repository);
    List<Step> steps = new ArrayList<>();
    String previous = "";
    try (Repository source = new RepositoryBuilder().setGitDir(repository.toFile()).build()) {
      for (String commit :
          git.run("rev-list", "--first-parent", "--reverse", "-" + (pushCount + 1), "HEAD")
              .stdout()
              .lines()
              .toList()) {
        List<byte[]> contents = new ArrayList<>();
        if (!previous.isEmpty()) {
          for (String id :
              git.run("rev-list", "--objects", "--no-object-names", commit, "^" + previous)
                  .stdout()
                  .lines()
                  .toList()) {
            contents.add(source.open(ObjectId.fromString(id)).getBytes());
          }
        }
        Files.writeString(
            revisionsFile, commit + (previous.isEmpty() ? "\n" : "\n^" + previous + "\n"));
        Process packer =
            new ProcessBuilder(
                    "git",
                    "pack-objects",
                    "-q",
                    "--revs",
                    "--thin",
                    "--stdout",
                    "--delta-base-offset",
                    "--no-use-bitmap-index")
                .directory(repository.toFile())
                .redirectInput(revisionsFile.toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        steps.add(
            new Step(
                ObjectId.fromString(commit),
                ByteString.readFrom(packer.getInputStream()),
                contents));
        previous = commit;
      }
    }
    return steps;
  }
}

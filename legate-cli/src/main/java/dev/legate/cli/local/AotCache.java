package dev.legate.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.legate.cli.CommandException;
import dev.legate.cli.local.LocalCluster.Lifetime;
import dev.legate.cli.local.demo.DemoInstaller;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The JVM's ahead-of-time cache of a node's loaded and linked classes (JEP 483). A JVM starts
 * without it if it was made for other jars or another JDK.
 */
public final class AotCache {
  private static final Duration RECORDING_TIMEOUT = Duration.ofMinutes(5);
  private static final String RECORDING_NAME = "training.aotconf";
  private static final String RECORDED_NODE = "training-1";

  /** The smallest cluster in which a node both leads and follows, and calls another. */
  private static final ClusterSpec TRAINING_CLUSTER =
      new ClusterSpec(
          List.of("training"),
          /* nodeCount= */ 2,
          /* shardCount= */ 0,
          /* spareNodeCount= */ 0,
          /* spareSites= */ List.of(),
          /* isPartitionable= */ false,
          /* configOverrides= */ Map.of(),
          /* jvmOptions= */ List.of());

  private final NodeRuntime runtime;
  private final Path file;

  private AotCache(NodeRuntime runtime, Path file) {
    this.runtime = runtime;
    this.file = file;
  }

  /** Returns the cache of this installation, or nothing if Legate runs from class directories. */
  public static Optional<AotCache> forCurrentJvm() {
    NodeRuntime runtime = NodeRuntime.ofCurrentJvm();
    return runtime.locateAotCache().map(file -> new AotCache(runtime, file));
  }

  public Path getFile() {
    return file;
  }

  /** Creates the cache unless the JVM accepts the existing one. Running nodes are not affected. */
  public void createIfStale() throws IOException {
    // A file lock excludes only other processes.
    synchronized (AotCache.class) {
      try (FileChannel lockFile = FileChannel.open(Path.of(file + ".lock"), CREATE, WRITE);
          var _ = lockFile.lock()) {
        if (!isCurrent()) {
          createCache();
        }
      }
    }
  }

  private boolean isCurrent() throws IOException {
    return runJvm("-XX:AOTMode=on", "-XX:AOTCache=" + file, "-version").exitCode() == 0;
  }

  private void createCache() throws IOException {
    // Outdated caches are large, and a JVM cannot record while it is given one.
    try (DirectoryStream<Path> caches = Files.newDirectoryStream(file.getParent(), "node-*.aot")) {
      caches.forEach(LocalFiles::deleteRecursively);
    }
    Path clusterDirectory = Files.createTempDirectory("legate-training-");
    try {
      assembleCache(recordTrainingRun(clusterDirectory));
    } finally {
      LocalFiles.deleteRecursively(clusterDirectory);
    }
  }

  /** Installs the sample data in a temporary cluster, and returns one node's recording. */
  private static Path recordTrainingRun(Path directory) throws IOException {
    LocalCluster cluster = LocalCluster.create(directory, TRAINING_CLUSTER, OptionalInt.empty());
    try {
      for (ManagedProcess node : cluster.listNodeProcesses()) {
        String options =
            node.getName().equals(RECORDED_NODE)
                ? "-XX:AOTMode=record -XX:AOTConfiguration=" + RECORDING_NAME
                : "-XX:TieredStopAtLevel=1";
        cluster.setNodeEnvironment(node.getName(), Map.of("JDK_JAVA_OPTIONS", options));
      }
      cluster.updateNetwork(conditions -> conditions.withRoundTripTime(Duration.ZERO));
      cluster.start(Lifetime.ATTACHED);
      new DemoInstaller(cluster.getDescriptor()).install();
      // The JVM writes its recording as it exits.
      cluster.getNodeProcess(RECORDED_NODE).stop(RECORDING_TIMEOUT);
    } finally {
      cluster.kill();
    }
    return cluster.getDirectory().nodeDirectory(RECORDED_NODE).resolve(RECORDING_NAME);
  }

  private void assembleCache(Path recording) throws IOException {
    Path partialFile = Path.of(file + ".partial");
    try {
      JvmResult result =
          runJvm(
              "-XX:AOTMode=create",
              "-XX:AOTConfiguration=" + recording,
              "-XX:AOTCache=" + partialFile,
              // Machine code would tie the cache to this processor model.
              "-XX:+UnlockDiagnosticVMOptions",
              "-XX:-AOTAdapterCaching",
              "-Xlog:aot=error");
      if (result.exitCode() != 0) {
        throw new CommandException(
            "The JVM cannot create %s:%n%s".formatted(file, result.output()));
      }
      // The JVM maps the cache without verifying a checksum.
      try (FileChannel channel = FileChannel.open(partialFile)) {
        channel.force(true);
      }
      Files.move(partialFile, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  private record JvmResult(int exitCode, String output) {}

  private JvmResult runJvm(String... options) throws IOException {
    List<String> command = new ArrayList<>(List.of(NodeRuntime.JAVA_COMMAND));
    command.addAll(runtime.listJvmOptions());
    command.addAll(List.of(options));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new JvmResult(process.onExit().join().exitValue(), output);
  }
}

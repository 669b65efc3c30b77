package dev.legate.cli;

import dev.legate.cluster.concurrent.CarrierWatchdog;
import dev.legate.server.config.ConfigException;
import dev.legate.server.config.NodeConfig;
import dev.legate.server.node.LegateNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.bridge.SLF4JBridgeHandler;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Run one node in the foreground, until SIGTERM.")
final class ServerCommand implements Callable<Integer> {
  private static final int MIN_CARRIER_THREADS = 6;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The node's YAML configuration.")
  private @Nullable Path configFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    // Virtual threads are not preempted, and CarrierWatchdog acts only while no carrier uses CPU
    // time. With two carriers, two long computations would stall every other request.
    System.getProperties()
        .putIfAbsent(
            "jdk.virtualThreadScheduler.parallelism",
            String.valueOf(
                Math.max(MIN_CARRIER_THREADS, Runtime.getRuntime().availableProcessors())));
    CarrierWatchdog.startWatching();
    // gRPC and Lucene log through java.util.logging.
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    NodeConfig config = loadConfig();
    while (true) {
      LegateNode node = LegateNode.start(config);
      Thread shutdownHook = new Thread(node::close, "shutdown");
      Runtime.getRuntime().addShutdownHook(shutdownHook);
      node.waitUntilRestartIsNeeded();
      node.close();
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }

  private NodeConfig loadConfig() {
    try {
      return NodeConfig.load(Objects.requireNonNull(configFile));
    } catch (ConfigException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
  }
}

package dev.legate.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.legate.cli.CommandException;
import dev.legate.server.config.ConfigException;
import dev.legate.server.config.NodeConfig;
import dev.legate.storage.NodeStore;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.AdmissionConfig;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of commands that work on a node's files. */
final class ConfigOption {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's configuration file.")
  private @Nullable Path file;

  NodeConfig load() {
    try {
      return NodeConfig.load(requireNonNull(file));
    } catch (ConfigException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
  }

  static NodeStore openStore(NodeConfig config) {
    try {
      return NodeStore.open(
          config.toNodeSettings().storeDirectory(),
          config.storage(),
          new Admission(AdmissionConfig.defaults(), new SimpleMeterRegistry()),
          Scheduler.withSystemClock(),
          new SimpleMeterRegistry());
    } catch (IOException | UncheckedIOException e) {
      throw new CommandException(
          "Cannot open %s; node %s must be stopped first: %s"
              .formatted(config.dataDirectory(), config.node(), e.getMessage()),
          e);
    }
  }
}

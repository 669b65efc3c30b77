package dev.legate.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.legate.cli.CommandException;
import dev.legate.cluster.SiteBootstrap;
import dev.legate.cluster.witness.WitnessDirectory;
import dev.legate.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code legate node bootstrap} command. */
@Command(
    name = "bootstrap",
    description = {
      "Prepare a founding node of a new site.",
      "Run it once on each node that the configuration lists, before their first start, also if the whole site returns with empty disks. Never run it for a node that joins a running site."
    })
final class BootstrapCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private final ConfigOption configOption = new ConfigOption();

  @Option(
      names = "--shards",
      paramLabel = "COUNT",
      description =
          "Initial project shards, the same on every node. The default, two for each node and at least 6, suits any size, because a growing site splits them.")
  private @Nullable Integer shardCount;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = configOption.load();
    Path witness = config.cluster().witnessDirectory();
    if (witness != null) {
      new WitnessDirectory(witness, config.site()).requireWritable();
    }
    int count =
        Objects.requireNonNullElse(
            shardCount, SiteBootstrap.getDefaultShardCount(config.nodes().size()));
    try {
      if (!SiteBootstrap.prepare(config.dataDirectory(), config.site(), config.nodes(), count)) {
        throw new CommandException(config.dataDirectory() + " already belongs to a site");
      }
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .printf(
            "Prepared %s as a founding node of site %s, with %d shards.%n",
            config.node(), config.site(), count);
    return 0;
  }
}

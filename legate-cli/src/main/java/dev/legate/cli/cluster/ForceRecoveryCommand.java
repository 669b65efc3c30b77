package dev.legate.cli.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.legate.cli.CommandException;
import dev.legate.cluster.admin.ForcedRecovery;
import dev.legate.cluster.admin.ForcedRecovery.Outcome;
import dev.legate.core.RefusedException;
import dev.legate.server.config.NodeConfig;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code legate node force-recovery} command. */
@Command(
    name = "force-recovery",
    description = {
      "Stop shards that keep a majority from waiting for nodes that are lost for good.",
      "Run it on each surviving node while that node is stopped. A lost node may return only with an empty data directory."
    })
final class ForceRecoveryCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private final ConfigOption configOption = new ConfigOption();

  @Option(
      names = "--lost",
      split = ",",
      paramLabel = "NODE",
      description = "The nodes whose data is gone.")
  private Set<String> lostNodes = new TreeSet<>();

  @Override
  public Integer call() throws IOException {
    NodeConfig config = configOption.load();
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    Map<Integer, Outcome> outcomes;
    try (NodeStore store = ConfigOption.openStore(config)) {
      outcomes = ForcedRecovery.skipLostNodes(config.toNodeSettings(), store, lostNodes);
    } catch (RefusedException e) {
      throw new CommandException(e.getRefusal().getMessage(), e);
    }
    if (outcomes.isEmpty()) {
      throw new CommandException(
          "Losing the nodes %s requires no change on %s".formatted(lostNodes, config.node()));
    }
    Set<Integer> lostIds = Maps.filterValues(outcomes, Outcome.MAJORITY_LOST::equals).keySet();
    for (int shardId : Sets.difference(outcomes.keySet(), lostIds)) {
      out.printf("Shard %d: a majority survives; no write is lost%n", shardId);
    }
    if (!lostIds.isEmpty()) {
      throw new CommandException(
          "Shards %s have no majority among the members that %s knows. Unless the command reports a majority for them on other nodes, run `legate backup salvage` on the survivors and restore that backup"
              .formatted(lostIds, config.node()));
    }
    out.println(
        "Start the node. Then start each lost node with an empty data directory, or replace it.");
    return 0;
  }
}

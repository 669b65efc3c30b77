package dev.legate.cli.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.legate.cli.CommandException;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.admin.ForcedRecovery;
import dev.legate.cluster.admin.ForcedRecovery.Outcome;
import dev.legate.cluster.admin.ForcedRecoveryService;
import dev.legate.cluster.proto.ForcedRecoveryResult;
import dev.legate.cluster.proto.LostNodes;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.RefusedException;
import dev.legate.server.config.NodeConfig;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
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
      "Run it on one running node, which tells the others, or on each survivor while it is stopped.",
      "A lost node may return only with an empty data directory."
    })
final class ForceRecoveryCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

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
    Optional<Map<Integer, Outcome>> siteOutcomes;
    Map<Integer, Outcome> outcomes;
    try {
      siteOutcomes = tryRecoverRunningSite(config.toNodeSettings());
      outcomes = siteOutcomes.isPresent() ? siteOutcomes.get() : recoverStoppedNode(config);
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
        (siteOutcomes.isPresent() ? "Start" : "Start the node. Then start")
            + " each lost node with an empty data directory, or replace it.");
    return 0;
  }

  /** Returns empty if the node does not answer. */
  private Optional<Map<Integer, Outcome>> tryRecoverRunningSite(NodeSettings node)
      throws IOException {
    try (RpcClient client = new RpcClient(node.identity().site(), node.tls())) {
      ForcedRecoveryResult result =
          client
              .getChannel(node.identity(), node.self().host(), node.self().rpcPort(), "recovery")
              .call(
                  ForcedRecoveryService.RECOVER_SITE,
                  LostNodes.newBuilder().addAllNames(lostNodes).build(),
                  TIMEOUT);
      return Optional.of(
          Maps.transformValues(
              new TreeMap<>(result.getMajoritySurvivesMap()),
              survives -> survives ? Outcome.MAJORITY_SURVIVES : Outcome.MAJORITY_LOST));
    } catch (RpcException _) {
      return Optional.empty();
    }
  }

  private Map<Integer, Outcome> recoverStoppedNode(NodeConfig config) throws IOException {
    try (NodeStore store = ConfigOption.openStore(config)) {
      return ForcedRecovery.skipLostNodes(config.toNodeSettings(), store, lostNodes);
    }
  }
}

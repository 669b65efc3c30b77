package dev.legate.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.legate.cli.CommandException;
import dev.legate.cluster.admin.ForcedRecovery;
import dev.legate.cluster.admin.SurvivorReports;
import dev.legate.cluster.proto.SurvivorReport;
import dev.legate.core.RefusedException;
import dev.legate.server.config.NodeConfig;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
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
      "Stop shards from waiting for nodes that are lost for good.",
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

  @Option(
      names = "--accept-data-loss",
      description = "Continue from the newest surviving copy where no majority survives.")
  private boolean acceptDataLoss;

  @Option(
      names = "--reports",
      paramLabel = "DIRECTORY",
      description = "Where to write this node's report, and to read those of the other survivors.")
  private @Nullable Path reportDirectory;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = configOption.load();
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    try (NodeStore store = ConfigOption.openStore(config)) {
      List<SurvivorReport> reports = List.of();
      if (reportDirectory != null) {
        SurvivorReports.writeReport(reportDirectory, config.toNodeSettings(), store, lostNodes);
        out.printf("Wrote the report of %s to %s%n", config.node(), reportDirectory);
        reports = SurvivorReports.readReports(reportDirectory, Instant.now());
      }
      ForcedRecovery recovery =
          new ForcedRecovery(config.toNodeSettings(), store, lostNodes, reports);
      if (recovery.getPlan().isEmpty() && reports.isEmpty()) {
        throw new CommandException(
            "Losing the nodes %s requires no change on %s".formatted(lostNodes, config.node()));
      }
      recovery
          .getPlan()
          .forEach(
              (shardId, action) -> out.printf("Shard %d: %s%n", shardId, describeAction(action)));
      if (recovery.canLoseData() && !acceptDataLoss) {
        throw new CommandException("Nothing was changed. To proceed, add --accept-data-loss");
      }
      recovery.execute();
      if (!recovery.listUnrecoverableShards().isEmpty()) {
        throw new CommandException(
            "Shards %s were not recovered, so the site cannot return to full service. The steps for the other shards were executed"
                .formatted(recovery.listUnrecoverableShards()));
      }
    } catch (RefusedException e) {
      throw new CommandException(e.getRefusal().getMessage(), e);
    }
    out.println(
        "Start the node. Then start each lost node with an empty data directory, or replace it.");
    return 0;
  }

  private static String describeAction(ForcedRecovery.Action action) {
    return switch (action) {
      case SKIP_LOST_MEMBERS -> "a majority survives; no write is lost";
      case CONTINUE_FROM_THIS_COPY -> "this is the last copy; the latest writes may be lost";
      case DISCARD_THIS_COPY -> "another survivor's copy continues; this copy is deleted";
      case KEEP_OUTDATED_COPY ->
          "stays unavailable, because the newest surviving copy is on a node that the shard has left; list that node in --lost, or restore a backup";
      case REPORT_LOST_SHARD ->
          "stays unavailable, because no survivor has a copy; restore the site from a backup";
    };
  }
}

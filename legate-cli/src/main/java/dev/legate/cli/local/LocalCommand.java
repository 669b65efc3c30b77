package dev.legate.cli.local;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.TextTable;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The {@code legate local} command. */
@Command(
    name = "local",
    description = "Run sites on this machine, joined by an emulated link.",
    subcommands = {
      UpCommand.class,
      LinkCommand.class,
      LocalNodeCommand.class,
      LocalSiteCommand.class
    })
public final class LocalCommand {
  static final Path DEFAULT_DIRECTORY = Path.of(".legate", "local");

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description = "Directory of the cluster. Default: .legate/local.")
  private Path directory = DEFAULT_DIRECTORY;

  Path getDirectory() {
    return directory;
  }

  LocalCluster openCluster() {
    return LocalCluster.open(directory);
  }

  PrintWriter getOut() {
    return requireNonNull(spec).commandLine().getOut();
  }

  @Command(name = "down", description = "Stop every process. The data stays in the directory.")
  void stopCluster() {
    if (LocalCluster.exists(directory)) {
      openCluster().stop();
      getOut().printf("Stopped. The data is in %s.%n", directory);
    } else {
      getOut().printf("There is no cluster in %s.%n", directory);
    }
  }

  @Command(name = "status", description = "Show the nodes, the link and the backlog.")
  void printStatus() {
    LocalCluster cluster = openCluster();
    if (cluster.getNetworkProcess().isRunning()) {
      cluster.updateRoles();
    }
    ClusterDescriptor descriptor = cluster.getDescriptor();
    TextTable table = new TextTable("NODE", "ROLE", "STATE", "PID", "URL", "SSH PORT");
    for (ClusterDescriptor.Site site : descriptor.sites().values()) {
      for (ClusterDescriptor.Node node : site.nodes()) {
        ManagedProcess process = cluster.getNodeProcess(node.name());
        String pid = process.findHandle().map(handle -> String.valueOf(handle.pid())).orElse("-");
        table.addRow(
            node.name(), site.role(), probeState(process, node), pid, node.url(), node.sshPort());
      }
    }
    table.print(getOut());
    if (cluster.getNetworkProcess().isRunning()) {
      getOut().printf("%n%s%n", LinkOptions.describeLink(cluster.getNetworkConditions()));
      descriptor
          .sites()
          .forEach((name, site) ->
              printPeers(name, new RestClient(site.url(), descriptor.adminToken())));
    }
  }

  private void printPeers(String site, RestClient client) {
    try {
      JsonNode status = client.withTimeout(PROBE_TIMEOUT).get("/api/legate/v1/status");
      for (JsonNode peer : status.path("peers")) {
        getOut()
            .printf(
                "%s to %s: %s, %d records (%d bytes) pending%n",
                site,
                peer.path("site").asText(),
                peer.path("connected").asBoolean() ? "connected" : "disconnected",
                peer.path("pendingRecords").asLong(),
                peer.path("pendingBytes").asLong());
      }
    } catch (CommandException e) {
      getOut().printf("%s is unavailable: %s%n", site, e.getMessage());
    }
  }

  private static String probeState(ManagedProcess process, ClusterDescriptor.Node node) {
    if (!process.isRunning()) {
      return "stopped";
    }
    if (process.isPaused()) {
      return "paused";
    }
    RestClient client = new RestClient(node.url(), null).withTimeout(PROBE_TIMEOUT);
    return client.isAvailable("/readyz") ? "ready" : "not ready";
  }
}

package dev.legate.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.Column;
import dev.legate.cli.client.RestClient;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate node} commands. */
@Command(
    name = "node",
    description = "Manage the nodes of a site.",
    subcommands = {
      BootstrapCommand.class,
      CreateCacheCommand.class,
      ForceRecoveryCommand.class,
      RecoverAdminCommand.class
    })
public final class NodeCommand {
  private static final String NODES = "/api/legate/v1/nodes";
  private static final String PROGRESS_HINT =
      " Shards move in the background; see 'legate node list'.";

  /** The address of a node that joins. */
  static final class AddressOptions {
    @Option(
        names = "--host",
        required = true,
        paramLabel = "HOST",
        description = "Where the other nodes reach the new node.")
    private String host = "";

    @Option(names = "--rpc-port", required = true, paramLabel = "PORT")
    private int rpcPort;

    @Option(names = "--raft-port", required = true, paramLabel = "PORT")
    private int raftPort;

    Map<String, Object> toBody(String name) {
      return Map.of("name", name, "host", host, "rpc_port", rpcPort, "raft_port", raftPort);
    }
  }

  @Command(name = "list", description = "List the nodes with their state and shard counts.")
  void listNodes(@Mixin ClientOptions options) {
    options.printTable(
        options.createClient().get(NODES),
        Column.of("NAME", "/name"),
        Column.of("HOST", "/host"),
        new Column(
            "STATE",
            node ->
                node.path("state").asText()
                    + (node.path("leaving").asBoolean() ? ", leaving" : "")),
        createCountColumn("SHARDS", "shards"),
        createCountColumn("LEADING", "led_shards"),
        createCountColumn("MOVING", "moving_shards"),
        new Column(
            "PROBLEMS",
            node ->
                node.path("problems")
                    .valueStream()
                    .map(JsonNode::asText)
                    .collect(Collectors.joining("; "))));
  }

  @Command(name = "add", description = "Add a node that is running with an empty data directory.")
  void addNode(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "NAME") String name,
      @Mixin AddressOptions address) {
    options.printResult(
        options.createClient().post(NODES, address.toBody(name)),
        "Added " + name + "." + PROGRESS_HINT);
  }

  @Command(
      name = "remove",
      description = "Move a node's shards away. Stop it once it is no longer listed.")
  void removeNode(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--force",
              description = "Allow a site of fewer than three nodes, which survives no failure.")
          boolean force) {
    options.printResult(
        options.createClient().delete(NODES + "/" + RestClient.encode(name) + "?force=" + force),
        "Removing " + name + "." + PROGRESS_HINT);
  }

  @Command(
      name = "replace",
      description = "Add a running node and remove another, which may be lost.")
  void replaceNode(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "OLD_NAME") String oldName,
      @Parameters(paramLabel = "NEW_NAME") String newName,
      @Mixin AddressOptions address) {
    options.printResult(
        options
            .createClient()
            .post(
                NODES + "/" + RestClient.encode(oldName) + "/replacement", address.toBody(newName)),
        "Replacing %s with %s.".formatted(oldName, newName) + PROGRESS_HINT);
  }

  private static Column createCountColumn(String heading, String field) {
    return new Column(heading, node -> Integer.toString(node.path(field).size()));
  }
}

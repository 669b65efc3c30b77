package dev.legate.cli.installation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.legate.cli.CommandException;
import dev.legate.cli.installation.Installation.Site;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives each node's configuration file from the example and the description. */
final class NodeConfigs {
  static final int RPC_PORT = 7400;

  private static final int RAFT_PORT = 7401;
  private static final YAMLMapper YAML =
      YAMLMapper.builder().disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER).build();

  /** The load balancer's and the other sites' files depend on these. */
  private static final List<String> DERIVED_KEYS =
      List.of(
          "/site",
          "/node",
          "/nodes",
          "/http/port",
          "/http/healthPort",
          "/ssh/port",
          "/federation/sites",
          "/federation/addresses");

  private NodeConfigs() {}

  static String formatConfig(Installation installation, Site site, String node) throws IOException {
    ObjectNode config = (ObjectNode) YAML.readTree(ExampleFiles.readExample("legate.yaml"));
    config.put("site", site.name()).put("node", node);
    ArrayNode nodes = config.putArray("nodes");
    site.nodes()
        .forEach((name, host) ->
            nodes
                .addObject()
                .put("name", name)
                .put("host", host)
                .put("rpcPort", RPC_PORT)
                .put("raftPort", RAFT_PORT));
    // The load balancer's relays on loopback addresses need these ports if it shares the machine.
    String host = site.nodes().get(node);
    config.withObjectProperty("http").put("host", host).put("publicUrl", "https://" + site.host());
    config
        .withObjectProperty("ssh")
        .put("host", host)
        .put("publicUrl", "ssh://git@" + site.host() + ":2022");
    config.withObjectProperty("catalog").remove("webhookAllowList");
    ArrayNode sites =
        config
            .withObjectProperty("federation")
            .putArray("sites")
            .add(installation.getPrimary().name());
    if (!site.equals(installation.getPrimary())) {
      config.withObjectProperty("catalog").remove("firstAdmin");
      sites.add(site.name());
    }
    for (Site peer : installation.sites()) {
      if (!peer.equals(site)) {
        ObjectNode addresses = config.withObject("/federation/addresses/" + peer.name());
        peer.nodes().forEach((name, peerHost) -> addresses.put(name, peerHost + ":" + RPC_PORT));
      }
    }
    mergeKeys(config, installation.config());
    mergeKeys(config, site.config());
    return YAML.writeValueAsString(config);
  }

  private static void mergeKeys(ObjectNode config, @Nullable JsonNode overrides)
      throws IOException {
    if (overrides == null) {
      return;
    }
    if (!overrides.isObject()) {
      throw new CommandException("config needs keys and values, but is " + overrides);
    }
    for (String key : DERIVED_KEYS) {
      if (!overrides.at(key).isMissingNode()) {
        throw new CommandException(
            "config cannot set %s, on which other files depend"
                .formatted(key.substring(1).replace('/', '.')));
      }
    }
    mergeObjects(config, overrides);
  }

  /** A list replaces a list, whereas Jackson's own merge would append to it. */
  private static void mergeObjects(ObjectNode target, JsonNode overrides) {
    overrides.forEachEntry((key, value) -> {
      if (value.isObject() && target.get(key) instanceof ObjectNode nested) {
        mergeObjects(nested, value);
      } else {
        target.set(key, value.deepCopy());
      }
    });
  }
}

package dev.legate.cli.local;

import static dev.legate.cli.local.ClusterLayout.LOOPBACK;
import static dev.legate.cli.local.ClusterLayout.toUrl;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Splitter;
import dev.legate.cli.local.ClusterLayout.Node;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Does for a new local cluster what an operator does for a real one before its first start. */
final class ClusterProvisioner {
  private static final YAMLMapper YAML = new YAMLMapper();
  private static final String ADMIN_USER = "admin";
  private static final int TOKEN_BYTES = 20;

  private final ClusterDirectory directory;
  private final ClusterLayout layout;

  ClusterProvisioner(ClusterDirectory directory, ClusterLayout layout) {
    this.directory = directory;
    this.layout = layout;
  }

  void provision() {
    byte[] tokenBytes = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(tokenBytes);
    String adminToken = HexFormat.of().formatHex(tokenBytes);
    LocalFiles.writeText(directory.adminTokenFile(), adminToken);
    for (Node node : layout.listNodes()) {
      writeConfig(node);
    }
    LocalFiles.writeJson(directory.descriptorFile(), createDescriptor(adminToken));
  }

  private void writeConfig(Node node) {
    ObjectNode config = YAML.createObjectNode();
    config.put("site", node.site()).put("node", node.name());
    config.put("dataDirectory", directory.dataDirectory(node.name()).toString());
    config.putObject("http").put("host", LOOPBACK).put("port", node.httpPort());
    layout
        .spec()
        .configOverrides()
        .forEach((key, value) -> applyOverride(config, node, key, value));
    try {
      LocalFiles.writeText(directory.configFile(node.name()), YAML.writeValueAsString(config));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void applyOverride(ObjectNode config, Node node, String key, Object value) {
    int colonIndex = key.indexOf(':');
    if (colonIndex >= 0
        && !List.of(node.site(), node.name()).contains(key.substring(0, colonIndex))) {
      return;
    }
    List<String> path = Splitter.on('.').splitToList(key.substring(colonIndex + 1));
    ObjectNode parent = config;
    for (String name : path.subList(0, path.size() - 1)) {
      parent = parent.withObjectProperty(name);
    }
    parent.set(path.getLast(), YAML.valueToTree(value));
  }

  private ClusterDescriptor createDescriptor(String adminToken) {
    Map<String, ClusterDescriptor.Site> sites = new LinkedHashMap<>();
    for (String site : layout.listSites()) {
      sites.put(
          site,
          new ClusterDescriptor.Site(
              site.equals(layout.primarySite()) ? "primary" : "replica",
              toUrl(layout.loadBalancerPort(site)),
              layout.listNodes(site).stream().map(this::describeNode).toList()));
    }
    return new ClusterDescriptor(ADMIN_USER, adminToken, sites);
  }

  private ClusterDescriptor.Node describeNode(Node node) {
    return new ClusterDescriptor.Node(
        node.name(),
        toUrl(node.httpPort()),
        node.sshPort(),
        directory.dataDirectory(node.name()).toString());
  }
}

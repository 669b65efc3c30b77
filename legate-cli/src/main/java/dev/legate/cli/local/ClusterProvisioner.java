package dev.legate.cli.local;

import static dev.legate.cli.local.ClusterLayout.LOOPBACK;
import static dev.legate.cli.local.ClusterLayout.toUrl;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Splitter;
import dev.legate.cli.CommandException;
import dev.legate.cli.local.ClusterLayout.Node;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.SiteBootstrap;
import dev.legate.cluster.tls.CertificateAuthority;
import dev.legate.server.config.ConfigException;
import dev.legate.server.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    try {
      // Overrides are validated first, so that a corrected command can reuse the directory.
      for (Node node : layout.listNodes()) {
        Path configFile = directory.configFile(node.name());
        LocalFiles.writeText(configFile, YAML.writeValueAsString(createConfig(node)));
        NodeConfig.load(configFile);
      }
      CertificateAuthority authority = CertificateAuthority.create(directory.authorityDirectory());
      for (Node node : layout.listNodes()) {
        provisionNode(node, authority);
      }
    } catch (ConfigException e) {
      throw new CommandException("Invalid configuration: " + e.getMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    LocalFiles.writeJson(directory.descriptorFile(), createDescriptor(adminToken));
  }

  private void provisionNode(Node node, CertificateAuthority authority) throws IOException {
    authority.issue(node.site(), node.name(), directory.certificateDirectory(node.name()));
    if (layout.spec().isPartitionable()) {
      LocalFiles.writeText(directory.hostsFile(node.name()), formatHostsFile(node));
    }
    bootstrapNode(node);
  }

  /** Gives each node of a cluster from before format 6 a witness and all sites' addresses. */
  void addMissingWitnesses() {
    try {
      for (Node node : layout.listNodes()) {
        Path configFile = directory.configFile(node.name());
        ObjectNode config = (ObjectNode) YAML.readTree(configFile.toFile());
        if (!config.path("cluster").has("witnessDirectory")) {
          configureWitness(config, node);
          addPeerAddresses(config.withObject("/federation/addresses"), node.site());
          LocalFiles.writeText(configFile, YAML.writeValueAsString(config));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Does what {@code legate node bootstrap} does, if {@code node} founds its site. */
  void bootstrapNode(Node node) throws IOException {
    int founderCount = layout.spec().nodeCount();
    if (node.index() < founderCount) {
      SiteBootstrap.prepare(
          directory.dataDirectory(node.name()),
          node.site(),
          listAddresses(node.site(), founderCount),
          layout.spec().shardCount() == 0 ? founderCount : layout.spec().shardCount());
    }
  }

  private ObjectNode createConfig(Node node) throws IOException {
    ObjectNode config = YAML.createObjectNode().put("site", node.site()).put("node", node.name());
    config.putPOJO(
        "nodes", listAddresses(node.site(), Math.max(node.index() + 1, layout.spec().nodeCount())));
    config.put("bindHost", LOOPBACK);
    config.put("dataDirectory", directory.dataDirectory(node.name()).toString());
    config.put("certificateDirectory", directory.certificateDirectory(node.name()).toString());
    config
        .putObject("http")
        .put("host", LOOPBACK)
        .put("port", node.httpPort())
        .put("drainDelay", "1s");
    config.putObject("ssh").put("host", LOOPBACK).put("port", node.sshPort());
    ObjectNode catalog = config.putObject("catalog");
    catalog.putArray("webhookAllowList").add(LOOPBACK);
    if (node.site().equals(layout.primarySite())) {
      catalog
          .putObject("firstAdmin")
          .put("login", ADMIN_USER)
          .put("tokenFile", directory.adminTokenFile().toString());
    }
    configureFederation(config.putObject("federation"), node.site());
    configureWitness(config, node);
    layout
        .spec()
        .configOverrides()
        .forEach((key, value) -> applyOverride(config, node, key, value));
    return config;
  }

  private void configureWitness(ObjectNode config, Node node) throws IOException {
    Path witness = Files.createDirectories(directory.witnessDirectory(node.site()));
    config.withObjectProperty("cluster").put("witnessDirectory", witness.toString());
  }

  private void configureFederation(ObjectNode federation, String site) {
    String primary = layout.primarySite();
    List<String> founders = layout.spec().sites();
    federation.putPOJO("sites", founders.contains(site) ? founders : List.of(primary, site));
    addPeerAddresses(federation.putObject("addresses"), site);
  }

  private void addPeerAddresses(ObjectNode addresses, String site) {
    for (Node peer : layout.listNodes()) {
      if (!peer.site().equals(site)) {
        addresses
            .withObjectProperty(peer.site())
            .put(peer.name(), toNodeAddress(peer).host() + ":" + layout.linkPort(site, peer));
      }
    }
  }

  private List<NodeAddress> listAddresses(String site, int nodeCount) {
    return layout.listNodes(site).stream().limit(nodeCount).map(this::toNodeAddress).toList();
  }

  private NodeAddress toNodeAddress(Node node) {
    String host = layout.spec().isPartitionable() ? node.name() : LOOPBACK;
    return new NodeAddress(node.name(), host, node.rpcPort(), node.raftPort());
  }

  /** Resolves the other nodes to the emulator. See {@link Node#gatewayHost}. */
  private String formatHostsFile(Node node) {
    String peerNames =
        layout.listNodes().stream()
            .filter(peer -> !peer.equals(node))
            .map(Node::name)
            .collect(joining(" "));
    return "%s localhost %s%n%s %s%n"
        .formatted(LOOPBACK, node.name(), node.gatewayHost(), peerNames);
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

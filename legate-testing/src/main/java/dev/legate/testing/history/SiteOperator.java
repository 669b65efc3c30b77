package dev.legate.testing.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestResponse;
import dev.legate.cli.local.Polling;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Follows the runbook at one site. A command that fails aborts the run. */
final class SiteOperator {
  private static final Duration LATE_RECOVERY_TIMEOUT = Duration.ofMinutes(10);

  private static final YAMLMapper YAML = new YAMLMapper();

  private final TestCluster cluster;
  private final TestSite site;
  private final Membership membership;
  private final String hooksPath;
  private final Recorder recorder;

  SiteOperator(TestCluster cluster, TestSite site, Workspace workspace, Recorder recorder) {
    this.cluster = cluster;
    this.site = site;
    membership = workspace.membership();
    hooksPath = workspace.projects().getFirst().apiPath("/hooks");
    this.recorder = recorder;
  }

  TestSite getMembers() {
    return membership.getMembers(site);
  }

  boolean hasSpareNode() {
    return membership.findSpareNode(site).isPresent();
  }

  void addSpareNode() {
    joinSpareNode("node", "add");
  }

  void removeNode(TestNode node) {
    runCommand("node", "remove", node.name());
    awaitRemoval(node);
  }

  void replaceWithSpareNode(TestNode lostNode) {
    joinSpareNode("node", "replace", lostNode.name());
    awaitRemoval(lostNode);
  }

  /** Adds an incremental backup. Those that are kept reach back before the site's last restore. */
  void createBackup() {
    runCommand("backup", "create", "--keep=3", getBackupDirectory().toString());
  }

  Path getBackupDirectory() {
    return cluster.local().getDirectory().root().resolve(site.name() + "-backups");
  }

  List<Path> listManifests() {
    try (Stream<Path> files = Files.list(getBackupDirectory())) {
      return files.filter(file -> file.toString().endsWith(".manifest")).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Creates an inactive webhook, which is a setting of this site alone, and returns its path. */
  String createHook() {
    Map<String, Object> hook = Map.of("active", false, "config", Map.of("url", site.url()));
    return hooksPath + "/" + site.api(cluster.admin()).post(hooksPath, hook).path("id").asLong();
  }

  void deleteRestoredHook(String path) {
    RestResponse response = getMembers().node(0).api(cluster.admin()).send("DELETE", path, null);
    // In a cut, the answer is 202, because no second site has the deletion.
    if (response.status() != 204 && response.status() != 202) {
      recorder.addViolation(
          Violation.of(Promise.WEBHOOKS, "A restore lost a webhook", site.name(), path, response));
    }
  }

  /** Replaces the data of all nodes with {@code backup}, and starts them. */
  void restoreBackup(Path backup) {
    runCommand("backup", "verify", getBackupDirectory().toString());
    cluster.restoreSite(getMembers(), backup);
    getMembers().nodes().forEach(cluster::startNode);
  }

  /** Waits until the site has no problem, and every shard is on the nodes that should hold it. */
  void awaitRecovery() {
    awaitCondition("recover", () -> listProblems().isEmpty());
  }

  /** Rejoins or promotes the site. */
  void awaitRestore() {
    runRecovery(
        "A restored site recovered late",
        () -> {
          cluster.recoverSite(getMembers());
          awaitRecovery();
        });
  }

  void rejoinSite() {
    runRecovery("A site rejoined late", () -> cluster.rejoinSite(getMembers()));
  }

  /** A late recovery is a violation, but the run goes on, so that its history is still checked. */
  private void runRecovery(String violation, Runnable recovery) {
    try {
      recovery.run();
    } catch (AssertionError e) {
      recorder.addViolation(Violation.of(Promise.RECOVERY, violation, e.toString()));
      if (!Polling.waitUntil(LATE_RECOVERY_TIMEOUT, () -> listProblems().isEmpty())) {
        throw e;
      }
    }
  }

  /** Waits until {@code nodes} serve all of their shards without the third member. */
  void awaitExclusion(List<TestNode> nodes) {
    awaitCondition(
        "serve with only " + nodes.stream().map(TestNode::name).toList(),
        () -> nodes.stream().allMatch(this::servesWithExcludedMember));
  }

  private boolean servesWithExcludedMember(TestNode node) {
    try {
      return node.isReady()
          && cluster.sumMetric(node, "legate_cluster_shards_recovering") == 0
          && cluster.sumMetric(node, "legate_cluster_shards_excluding")
              == cluster.sumMetric(node, "legate_cluster_shards_held");
    } catch (CommandException e) {
      return false;
    }
  }

  private void joinSpareNode(String... command) {
    TestNode node = membership.findSpareNode(site).orElseThrow();
    membership.addMember(node);
    writeMembersToConfigs();
    cluster.startNode(node);
    awaitCondition("start " + node.name(), () -> node.anonymousApi().isAvailable("/healthz"));
    JsonNode address = readAddress(node);
    List<String> arguments = new ArrayList<>(List.of(command));
    arguments.add(node.name());
    arguments.add("--host=" + address.path("host").asText());
    arguments.add("--rpc-port=" + address.path("rpcPort").asText());
    arguments.add("--raft-port=" + address.path("raftPort").asText());

    runCommand(arguments.toArray(String[]::new));
  }

  private void awaitRemoval(TestNode node) {
    awaitCondition(
        "remove " + node.name(),
        () -> {
          try {
            return !listNodes().findValuesAsText("name").contains(node.name());
          } catch (CommandException e) {
            return false;
          }
        });
    membership.removeMember(node);
    writeMembersToConfigs();
    cluster.wipeNode(node);
  }

  private void awaitCondition(String goal, BooleanSupplier condition) {
    if (!Polling.waitUntil(ClusterClient.TIMEOUT, condition)) {
      throw new AssertionError(
          "%s did not %s in %s: %s"
              .formatted(site.name(), goal, ClusterClient.TIMEOUT, listProblems()));
    }
  }

  /** Readiness alone is not enough: a node is ready while it proxies for a stuck replica. */
  private List<String> listProblems() {
    List<TestNode> nodes = getMembers().nodes();
    nodes.forEach(this::restartIfExited);
    try {
      for (TestNode node : nodes) {
        if (!node.isReady() || !isServing(node)) {
          return List.of(node.name() + " is not ready, or its site is not serving");
        }
      }
      return listNodes()
          .valueStream()
          .filter(node -> !node.path("problems").isEmpty() || !node.path("moving_shards").isEmpty())
          .map(String::valueOf)
          .toList();
    } catch (CommandException e) {
      return List.of(e.toString());
    }
  }

  private void restartIfExited(TestNode node) {
    if (!cluster.process(node).isRunning()) {
      recorder.addViolation(
          Violation.of(
              Promise.RECOVERY,
              "A node exited on its own",
              cluster.process(node).getLogFile(),
              cluster.process(node).readLogTail()));
      cluster.startNode(node);
    }
  }

  private boolean isServing(TestNode node) {
    return node.api(cluster.admin())
        .get("/api/legate/v1/status")
        .path("state")
        .asText()
        .equals("serving");
  }

  private JsonNode listNodes() {
    return site.api(cluster.admin()).get("/api/legate/v1/nodes");
  }

  /** A wiped node finds its site through {@code nodes}, and a restore takes its members from it. */
  private void writeMembersToConfigs() {
    List<TestNode> nodes = getMembers().nodes();
    List<JsonNode> addresses = nodes.stream().map(this::readAddress).toList();
    for (TestNode node : nodes) {
      try {
        YAML.writeValue(getConfigFile(node).toFile(), readConfig(node).putPOJO("nodes", addresses));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private JsonNode readAddress(TestNode node) {
    return readConfig(node)
        .path("nodes")
        .valueStream()
        .filter(address -> address.path("name").asText().equals(node.name()))
        .findFirst()
        .orElseThrow();
  }

  private ObjectNode readConfig(TestNode node) {
    try {
      return YAML.readValue(getConfigFile(node).toFile(), ObjectNode.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void runCommand(String... arguments) {
    site.runCli(cluster.admin(), arguments).requireSuccess();
  }

  private Path getConfigFile(TestNode node) {
    return cluster.local().getDirectory().configFile(node.name());
  }
}

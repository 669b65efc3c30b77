package dev.legate.testing.git;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Closer;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ContinuousPushes;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testing.overload.TransferLoad;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A site with more nodes than replicas of a shard, so that some requests are proxied. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class NodeLifecycleTest {
  private static final int HEAP_MEBIBYTES = 160;
  private static final Duration DEFAULT_QUEUE_TIMEOUT = Duration.ofSeconds(60);
  private static final String NODES_HEADER = "X-Legate-Nodes";

  @AutoClose
  private final TestCluster cluster =
      TestCluster.builder()
          .sites("frankfurt")
          .nodesPerSite(4)
          .jvmOptions("-Xmx" + HEAP_MEBIBYTES + "m")
          .start();

  private final TestUser user = cluster.createUser("jonas");

  @Test
  void everyNodeServesEveryProject(@TempDir Path directory) {
    TestProject project = cluster.createProject(user);
    StockGit git =
        StockGit.init(directory.resolve("work"), cluster.primary().remoteUrl(user, project));

    for (TestNode node : cluster.nodes()) {
      String commitId = git.commitFile("a 100%.bin", createRandomBytes(2 << 20), "Replace a file");
      git.run("push", node.remoteUrl(user, project), "main");

      assertThat(
              StockGit.clone(directory.resolve(node.name()), node.remoteUrl(user, project))
                  .resolveRevision("HEAD"))
          .isEqualTo(commitId);
      JsonNode commit = node.api(user).get(project.apiPath("/commits?path=a%20100%25.bin")).path(0);
      assertThat(commit.path("sha").asText()).isEqualTo(commitId);
      assertThat(node.api(user).get(project.apiPath("")).path("size").asInt())
          .isGreaterThan(2 << 10);
    }
  }

  @Test
  void neverRefusesOrReappliesAPushThatGitRepeated(@TempDir Path directory) throws IOException {
    TestProject project = cluster.createProject(user);
    StockGit git = StockGit.init(directory, cluster.primary().remoteUrl(user, project));

    for (TestNode node : cluster.nodes()) {
      String commitId = git.commitFile("node.txt", node.name(), "Name a node");
      String url = node.remoteUrl(user, project);
      try (var proxy = new ResponseDroppingProxy(node.url(), () -> {})) {
        git.run("push", url.replace(node.url().getAuthority(), proxy.getAuthority()), "main");

        assertThat(proxy.countPushes()).isEqualTo(2);
      }
      assertThat(git.listRemoteRefs(url)).containsEntry("refs/heads/main", commitId);
      assertThat(git.tryRun("push", url, ":main").stderr())
          .contains("remote rejected")
          .doesNotContain("outcome unknown");

      try (var proxy =
          new ResponseDroppingProxy(node.url(), () -> git.run("push", url, ":topic"))) {
        String proxyUrl = url.replace(node.url().getAuthority(), proxy.getAuthority());
        assertThat(git.tryRun("push", proxyUrl, "main:topic").stderr())
            .contains("(outcome unknown)");
      }
      assertThat(git.listRemoteRefs(url))
          .as("the repeat does not undo a later deletion")
          .doesNotContainKey("refs/heads/topic");
    }
  }

  @Test
  void nodeWithoutTheProjectNamesItsHoldersToAuthorizedClientsOnly() {
    String path =
        "/" + cluster.createProject(user).fullName() + ".git/info/refs?service=git-upload-pack";
    List<String> hints = new ArrayList<>();

    for (TestNode node : cluster.nodes()) {
      List<String> values =
          node.api(user).send("GET", path, null).headers().allValues(NODES_HEADER);
      assertThat(values).noneMatch(value -> value.contains(node.name()));
      assertThat(node.anonymousApi().send("GET", path, null).headers().allValues(NODES_HEADER))
          .isEmpty();
      hints.addAll(values);
    }

    assertThat(hints).singleElement().asString().matches("(frankfurt-\\d ?){3}");
  }

  @Test
  void everyNodeAnswersRequestsWhoseBodyTheHandlerDoesNotRead() {
    TestProject project = cluster.createProject(user);
    String path = "/" + project.fullName() + ".git/git-receive-pack";

    for (TestNode node : cluster.nodes()) {
      for (int length : new int[] {10, 200_000, 10}) {
        assertThat(
                node.api(user).send("GET", project.apiPath("/branches"), "x".repeat(length)).body())
            .isEqualTo("[]");
      }
      assertThat(node.api(user).send("POST", path, null).status()).isEqualTo(415);
      assertThat(node.api(user).send("HEAD", project.apiPath("/branches"), null).status())
          .isEqualTo(200);
    }
  }

  @Test
  void acceptsAndServesAPackLargerThanTheHeap(@TempDir Path directory) {
    String url = cluster.primary().remoteUrl(user, cluster.createProject(user));
    StockGit git = StockGit.init(directory.resolve("work"), url);
    git.run("config", "core.compression", "0");
    String commitId =
        git.commitFile(
            "large.bin", createRandomBytes((HEAP_MEBIBYTES + 16) << 20), "Add a large file");

    git.run("push", "origin", "main");

    assertThat(StockGit.clone(directory.resolve("clone"), url).resolveRevision("HEAD"))
        .isEqualTo(commitId);
  }

  @Test
  void stalledDownloadsAreEvictedExhaustNoMemoryAndLogNoError(@TempDir Path directory)
      throws IOException {
    int fileMebibytes = 16;

    int downloadCount = HEAP_MEBIBYTES / 2;
    TestUser otherUser = cluster.createUser("asha");
    TestProject project = cluster.createProject(user, otherUser);
    StockGit git = StockGit.init(directory, cluster.primary().remoteUrl(user, project));
    git.commitFile("large.bin", createRandomBytes(fileMebibytes << 20), "Add a large file");
    git.run("push", "origin", "main");
    String path = project.apiPath("/contents/large.bin");
    String request =
        """
        GET %s HTTP/1.0\r
        Accept: application/vnd.github.raw\r
        Authorization: token %s\r
        \r
        """
            .formatted(path, user.token());
    TestNode proxy = findProxyingNode(project);

    try (Closer sockets = Closer.create()) {
      List<String> statuses = new ArrayList<>();
      for (int i = 0; i < downloadCount; i++) {
        Socket socket = sockets.register(new Socket(proxy.url().getHost(), proxy.url().getPort()));
        socket.getOutputStream().write(request.getBytes(US_ASCII));
        statuses.add(new String(socket.getInputStream().readNBytes(12), US_ASCII).substring(9));
      }
      assertThat(statuses).containsOnly("200");
      assertThat(cluster.sumMetric(proxy, "legate_memory_evictions_total")).isPositive();
      assertThat(
              StockGit.clone(directory.resolve("clone"), proxy.remoteUrl(otherUser, project))
                  .resolveRevision("HEAD"))
          .isEqualTo(git.resolveRevision("HEAD"));
    }

    Path log = cluster.process(proxy).getLogFile();
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() ->
            Files.readAllLines(log).stream().filter(line -> line.contains(path)).count()
                == downloadCount);
    StockGit.clone(directory.resolve("later-clone"), proxy.remoteUrl(user, project)).run("fsck");
    for (TestNode node : cluster.nodes()) {
      assertThat(cluster.process(node).getLogFile())
          .content()
          .doesNotContain("OutOfMemoryError", "logger=Javalin", "Stream closed before write");
    }
  }

  @Test
  void proxyingNodeSurvivesManyLargeTransfersWhileAnotherUserPushes(@TempDir Path directory)
      throws IOException {
    TestUser developer = cluster.createUser("asha");
    TestProject project = cluster.createProject(user, developer);
    StockGit git =
        StockGit.init(directory.resolve("work"), cluster.primary().remoteUrl(user, project));
    String commitId = git.commitFile("large.bin", createRandomBytes(7 << 20), "Add a large file");
    git.run("push", "origin", "main");
    TestNode proxy = findProxyingNode(project);

    try (var pushes = new ContinuousPushes(List.of(proxy), developer, List.of(project))) {
      var load = new TransferLoad(proxy, user, project);
      load.fetchOverHttp(commitId);
      load.fetchOverSsh("main", directory);
      load.readContents("large.bin", /* clientCount= */ 24);
      // The heap admits these one at a time, so a busy machine cannot serve all within the timeout.
      load.readContentsUntilTimeout("large.bin", /* clientCount= */ 120, DEFAULT_QUEUE_TIMEOUT);
      assertThat(
              cluster.sumSamples(
                  proxy, line -> line.startsWith("jvm_buffer_memory_used_bytes{id=\"direct\"")))
          .as("direct memory, of which a request that waits for its reservation holds none")
          .isLessThan((HEAP_MEBIBYTES / 2) << 20);
      load.postLargeJson(HEAP_MEBIBYTES * 15_000);
      load.transferLfsObject();
      pushes.awaitProgress();
      pushes.stopAndVerify(List.of(proxy));
    }

    assertThat(cluster.nodes()).allMatch(node -> cluster.process(node).isRunning());
  }

  @Test
  void rollingRestartFailsNoRequest(@TempDir Path directory) {
    AtomicBoolean restarting = new AtomicBoolean(true);
    List<CompletableFuture<Void>> developers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      StockGit git =
          StockGit.init(
              directory.resolve("work-" + i),
              cluster.primary().remoteUrl(user, cluster.createProject(user)));
      developers.add(
          CompletableFuture.runAsync(
              () -> pushAndReadWhile(restarting, git), Thread.ofPlatform()::start));
    }

    try {
      for (TestNode node : cluster.nodes()) {
        cluster.process(node).stop();
        cluster.startNode(node);
        cluster.awaitReady(node);
      }
    } finally {
      restarting.set(false);
    }

    assertThat(developers)
        .allSatisfy(developer -> assertThat(developer).succeedsWithin(TestCluster.TIMEOUT));
  }

  @Test
  void stoppingNodeWaitsForARequestWhoseClientPauses() throws IOException, InterruptedException {
    TestNode node = cluster.primary().node(3);
    String body = "{\"name\": \"paused\"}";
    String head =
        """
        POST /api/v3/user/repos HTTP/1.1\r
        Host: localhost\r
        Authorization: token %s\r
        Expect: 100-continue\r
        Content-Length: %d\r
        \r
        """
            .formatted(user.token(), body.length());
    try (Socket socket = new Socket(node.url().getHost(), node.url().getPort())) {
      socket.getOutputStream().write(head.getBytes(US_ASCII));
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");
      var stop =
          CompletableFuture.runAsync(cluster.process(node)::stop, Thread.ofPlatform()::start);
      try {
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> !node.anonymousApi().isAvailable("/healthz"));
        Thread.sleep(Duration.ofSeconds(2));
        socket.getOutputStream().write(body.getBytes(US_ASCII));

        assertThat(socket.getInputStream()).asString(US_ASCII).contains("HTTP/1.1 201");
      } finally {
        stop.join();
        cluster.startNode(node);
        cluster.awaitReady(node);
      }
    }
  }

  @Test
  void metricsNeedAnAdministratorAndLogsHoldNoToken() {
    TestNode node = cluster.primary().node(0);

    assertThat(node.anonymousApi().send("GET", "/healthz", null).status()).isEqualTo(200);
    assertThat(node.anonymousApi().send("GET", "/metrics", null).status()).isEqualTo(401);
    RestResponse refused =
        node.api(user).send("GET", "/metrics?access_token=" + user.token(), null);
    assertThat(refused.status()).isEqualTo(403);
    assertThat(node.api(cluster.admin()).send("GET", "/metrics", null).body())
        .contains("route=\"/metrics\",status=\"403\"");
    // Request log lines are buffered.
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() ->
            assertThat(cluster.process(node).getLogFile())
                .content()
                .contains("request=" + refused.headers().firstValue("X-Request-Id").orElseThrow())
                .doesNotContain(user.token(), cluster.admin().token()));
  }

  @Test
  void logHasNoUnstructuredLibraryOutput() {
    assertThat(cluster.process(cluster.primary().node(0)).getLogFile())
        .content()
        .doesNotContainPattern("(?m)^(INFO|WARNING|SEVERE): ");
  }

  private TestNode findProxyingNode(TestProject project) {
    String path = "/" + project.fullName() + ".git/info/refs?service=git-upload-pack";
    return cluster.nodes().stream()
        .filter(node ->
            node.api(user)
                .send("GET", path, null)
                .headers()
                .firstValue(NODES_HEADER)
                // A holder also proxies while it catches up.
                .filter(holders -> !holders.contains(node.name()))
                .isPresent())
        .findFirst()
        .orElseThrow();
  }

  private static void pushAndReadWhile(AtomicBoolean condition, StockGit git) {
    for (int version = 0; condition.get(); version++) {
      String commitId = git.commitFile("file", "Version " + version, "Change the file");
      git.run("push", "origin", "main");
      assertThat(git.listRemoteRefs("origin")).containsEntry("refs/heads/main", commitId);
    }
  }

  private static byte[] createRandomBytes(int count) {
    byte[] bytes = new byte[count];
    ThreadLocalRandom.current().nextBytes(bytes);
    return bytes;
  }
}

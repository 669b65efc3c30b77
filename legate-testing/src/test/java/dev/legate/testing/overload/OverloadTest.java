package dev.legate.testing.overload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.common.primitives.Bytes;
import com.sun.net.httpserver.HttpServer;
import dev.legate.server.http.Route;
import dev.legate.storage.pack.PackFormat;
import dev.legate.testing.catalog.RouteTable;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ContinuousPushes;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testing.email.EmailScenario;
import dev.legate.testing.email.SmtpServer;
import jakarta.mail.MessagingException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Drives every route, Git service and log consumer with the largest content and many clients, on a
 * small heap. No node may stop, and no push of another user may fail.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OverloadTest {
  private static final int HEAP_MEBIBYTES = Integer.getInteger("overload.heap", 256);
  private static final int USER_COUNT = 3;
  private static final String LONG_QUEUE_TIMEOUT = "110s";

  /** Optimizes only the few loops that read the large content. */
  private static final List<String> HOT_LOOP_JVM_OPTIONS =
      List.of(
          "-XX:TieredStopAtLevel=4",
          "-XX:Tier4InvocationThreshold=200000",
          "-XX:Tier4CompileThreshold=400000",
          "-XX:Tier4BackEdgeThreshold=800000");

  @AutoClose private static TestCluster cluster;
  @AutoClose private static SmtpServer primarySmtp;
  @AutoClose private static SmtpServer replicaSmtp;
  private static HttpServer webhookReceiver;
  private static TestNode node;
  private static List<Route> routes;
  private static LargeProject large;
  private static EmailScenario email;
  private static List<TestUser> users;
  private static final Set<String> deliveredEvents = ConcurrentHashMap.newKeySet();

  private static TestUser developer;
  private static TestProject developerProject;

  private ContinuousPushes pushes;

  @BeforeAll
  static void createLargeProject(@TempDir Path directory) throws IOException {
    primarySmtp = new SmtpServer(directory.resolve("frankfurt"));
    replicaSmtp = new SmtpServer(directory.resolve("bangalore"));
    cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .jvmOptions("-Xmx%dm".formatted(HEAP_MEBIBYTES))
            .jvmOptions(HOT_LOOP_JVM_OPTIONS.toArray(String[]::new))
            .config("http.drainDelay", "0s")
            .config("git.queueTimeout", LONG_QUEUE_TIMEOUT)
            .config("email.from", "Legate <legate@example.com>")
            .config("email.security", "none")
            .config("frankfurt:email.server", primarySmtp.getAddress())
            .config("bangalore:email.server", replicaSmtp.getAddress())
            .start();
    node = cluster.primary().node(0);
    email = new EmailScenario(cluster, primarySmtp, replicaSmtp);
    routes = RouteTable.readRoutes(cluster, cluster.replica().node(0));
    webhookReceiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    webhookReceiver.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            deliveredEvents.add(exchange.getRequestHeaders().getFirst("X-GitHub-Event"));
            exchange.sendResponseHeaders(204, -1);
          }
        });
    webhookReceiver.start();
    large =
        new LargeProject(
            cluster,
            (long) HEAP_MEBIBYTES << 18,
            "http://127.0.0.1:" + webhookReceiver.getAddress().getPort());
    users = Stream.generate(() -> cluster.createUser("ci")).limit(USER_COUNT).toList();
    for (TestUser user : users) {
      node.api(cluster.admin())
          .put("/api/v3/orgs/large/memberships/" + user.login(), Map.of("role", "admin"));
    }
    developer = cluster.createUser("asha");
    developerProject = cluster.createProjectWithMain(developer);
  }

  @AfterAll
  static void stopWebhookReceiver() {
    webhookReceiver.stop(0);
  }

  @BeforeEach
  void startPushes() {
    pushes = new ContinuousPushes(List.of(node), developer, List.of(developerProject));
  }

  @AfterEach
  void verifyPushesAndNodes() throws IOException {
    try (ContinuousPushes running = pushes) {
      running.awaitProgress();
      running.stopAndVerify(List.of(node));
    }
    assertThat(cluster.nodes()).allMatch(member -> cluster.process(member).isRunning());
  }

  /** Runs here, because the shared cluster has no SMTP servers. */
  @Test
  @Order(0)
  void eachEmailArrivesOnceFromTheHomeSite() throws IOException, MessagingException {
    email.checkEachEventArrivesOnceFromTheHomeSite();
  }

  @Test
  @Order(4)
  void everyLogConsumerKeepsUp() {
    Map<String, Executable> checks =
        new LogConsumers(cluster, large, deliveredEvents, primarySmtp).listChecks();
    assertThat(checks.keySet()).isEqualTo(LogConsumers.listPackages());
    assertAll(checks.values());
  }

  @Test
  @Order(1)
  void stalledClientsBlockNoOtherUser(@TempDir Path directory) throws IOException {
    String push =
        RawConnections.encodePacket(
                "%s %s refs/heads/stalled\0report-status".formatted("0".repeat(40), "1".repeat(40)))
            + "0000";
    try (var connections = new RawConnections(node, large.project)) {
      connections.startRequest(
          users.getFirst(),
          "git-receive-pack",
          Bytes.concat(push.getBytes(UTF_8), PackFormat.encodePackHeader(1_400_000)),
          1 << 30);
      for (int index = 0; index < 40; index++) {
        connections.startRequest(
            users.get(index % USER_COUNT),
            "git-upload-pack",
            TransferLoad.encodeFetch(large.history.tips.get("binary").name(), ""),
            0);
      }
      byte[] commands =
          RawConnections.encodePacket("shallow " + "1".repeat(40)).repeat(20_000).getBytes(UTF_8);
      for (int index = 0; index < HEAP_MEBIBYTES / 32; index++) {
        connections.startRequest(users.get(1), "git-receive-pack", commands, 1);
      }
      for (int index = 0; index < HEAP_MEBIBYTES / 128; index++) {
        connections.startDownload(users.get(2), large.project.apiPath("/git/commits/messages"));
      }
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> cluster.sumMetric(node, "legate_memory_evictions_total") > 0);

      StockGit git = StockGit.init(directory, node.remoteUrl(large.owner, large.project));
      git.run("pull", "origin", "binary");
      for (int index = 0; index < 5000; index++) {
        Files.writeString(directory.resolve("file-" + index), Integer.toString(index));
      }
      git.run("add", ".");
      git.run("commit", "--quiet", "--message=Add many files");
      git.run("push", "origin", "HEAD:refs/heads/many-files");
    }
  }

  @Test
  @Order(2)
  void everyGitServiceSurvivesManyLargeRequests(@TempDir Path directory) throws IOException {
    var load = new TransferLoad(node, large.owner, large.project);
    large.history.tips.values().forEach(tip -> load.fetchOverHttp(tip.name()));
    load.listRefs();
    load.sendOversizedGitRequests(large.history.base.name());
    load.pushLargePack(/* objectCount= */ 100_000);
    load.transferLfsObject();
    load.fetchOverSsh("binary", directory);
  }

  @Test
  @Order(3)
  void largeBodiesAndFilesAreQueuedOrStreamed() {
    var load = new TransferLoad(node, large.owner, large.project);
    load.postLargeJson(HEAP_MEBIBYTES * 15_000);
    load.readContents("README.md?ref=binary", /* clientCount= */ 120);
  }

  @Test
  @Order(5)
  void everyRouteSurvivesManyRequestsForLargeContent() throws IOException {
    restartWithShortQueueTimeout();
    assertThat(new RouteLoad(cluster, large.listVariables()).loadRoutes(routes, users, large.owner))
        .isEmpty();
  }

  /** Most requests of a flood are then refused, instead of being served one after another. */
  private void restartWithShortQueueTimeout() throws IOException {
    verifyPushesAndNodes();
    Path configFile = cluster.local().getDirectory().configFile(node.name());
    Files.writeString(
        configFile, Files.readString(configFile).replace(LONG_QUEUE_TIMEOUT, "100ms"));
    cluster.process(node).kill();
    cluster.recoverFromFaults();
    startPushes();
  }
}

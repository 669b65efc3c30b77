package dev.legate.testing.overload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.sun.net.httpserver.HttpServer;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestException;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.Route;
import dev.legate.storage.pack.PackFormat;
import dev.legate.testing.catalog.RouteTable;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.ContinuousPushes;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testing.overload.RouteCases.Call;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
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
import org.junit.jupiter.api.io.TempDir;

/**
 * Drives every route, Git service and log consumer with the largest content and many clients, on a
 * small heap. No node may stop, and no push of another user may fail.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OverloadTest {
  private static final int HEAP_MEBIBYTES = Integer.getInteger("overload.heap", 256);
  private static final int CLIENT_COUNT = Integer.getInteger("overload.clients", 16);
  private static final int USER_COUNT = 3;
  private static final String LONG_QUEUE_TIMEOUT = "110s";

  @AutoClose private static TestCluster cluster;
  private static HttpServer webhookReceiver;
  private static TestNode node;
  private static List<Route> routes;
  private static LargeProject large;
  private static List<TestUser> users;
  private static final Set<String> deliveredEvents = ConcurrentHashMap.newKeySet();

  private static TestUser developer;
  private static TestProject developerProject;

  private ContinuousPushes pushes;

  @BeforeAll
  static void createLargeProject() throws IOException {
    cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .jvmOptions("-Xmx%dm".formatted(HEAP_MEBIBYTES))
            .config("http.drainDelay", "0s")
            .config("git.queueTimeout", LONG_QUEUE_TIMEOUT)
            .start();
    node = cluster.primary().node(0);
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

  @Test
  @Order(4)
  void everyLogConsumerKeepsUp() {
    RestClient api = node.api(large.owner);
    Runnable replicates = cluster::awaitConvergence;
    // These read single records for a request, which the routes cover.
    Runnable servesRequests = () -> {};
    Map<String, Runnable> checks =
        Map.ofEntries(
            Map.entry("federation.stream", replicates),
            Map.entry("federation.site", replicates),
            Map.entry("federation.placement", replicates),
            Map.entry("federation.write", replicates),
            Map.entry("federation.admin", servesRequests),
            Map.entry("server.git", servesRequests),
            Map.entry("server.catalog", servesRequests),
            Map.entry(
                "server.audit",
                () -> assertThat(api.get(large.project.legateApiPath("/audit-log"))).isNotEmpty()),
            Map.entry(
                "server.search",
                () ->
                    assertThat(api.get("/api/v3/search/issues?q=lorem").path("total_count").asInt())
                        .isEqualTo(large.reviewNumbers.size())),
            Map.entry(
                "server.webhook",
                () ->
                    assertThat(deliveredEvents)
                        .contains("push", "pull_request", "pull_request_review")));

    assertThat(checks.keySet()).containsAll(LogConsumers.listPackages());
    checks.forEach((name, check) ->
        await(name)
            .atMost(TestCluster.TIMEOUT)
            .ignoreException(RestException.class)
            .untilAsserted(check::run));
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
            users.get(index % USER_COUNT), "git-upload-pack", encodeFetch("binary", ""), 0);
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
    for (String branch : large.history.tips.keySet()) {
      floodGitService("git-upload-pack", encodeFetch(branch, ""), "packfile");
    }
    floodGitService("git-upload-pack", encodeFetch("small", "0008done".repeat(4_000_000)), "ERR");
    floodGitService(
        "git-upload-pack",
        (RawConnections.encodePacket("command=ls-refs") + "0000").getBytes(UTF_8),
        "refs/heads/");
    String deletion =
        RawConnections.encodePacket("%s %s refs/heads/a".formatted("1".repeat(40), "0".repeat(40)));
    floodGitService("git-receive-pack", (deletion.repeat(160_000) + "0000").getBytes(UTF_8), "");
    PackBuilder pack = PackBuilder.createCompressing();
    IntStream.range(0, 100_000).forEach(index -> pack.addObject(OBJ_BLOB, Ints.toByteArray(index)));
    String tip =
        SyntheticCommit.createRoot(pack, "a", new byte[50 << 20], "x".repeat(8_000_000))
            .id()
            .name();
    String creation =
        RawConnections.encodePacket(
                "%s %s refs/heads/objects\0report-status".formatted("0".repeat(40), tip))
            + "0000";
    floodGitService(
        "git-receive-pack",
        Bytes.concat(creation.getBytes(UTF_8), pack.build()),
        "ok refs/heads/objects");

    byte[] file = new byte[20 << 20];
    String filePath = "/large/project.git/info/lfs/objects/" + Hashing.sha256().hashBytes(file);
    try (var client = new LoadClient(node, large.owner)) {
      assertThat(
              runClients(() ->
                  client.sendBytes(
                      "PUT", filePath + "/" + file.length, "application/octet-stream", file)))
          .anyMatch(reply -> reply.status() == 200);
      assertThat(
              runClients(
                  () -> client.sendBytes("GET", filePath, "application/octet-stream", new byte[0])))
          .allMatch(reply -> reply.status() == 200);
    }

    OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
    ssh.register(node, large.owner);
    runClients(() ->
        ssh.configure(
                StockGit.init(
                    directory.resolve(UUID.randomUUID().toString()),
                    node.sshRemoteUrl(large.project)))
            .run("-c", "protocol.version=0", "fetch", "origin", "binary"));
  }

  @Test
  @Order(3)
  void largeBodiesAndFilesAreQueuedOrStreamed() {
    byte[] body =
        "{\"body\":\"%s\"}".formatted("x".repeat(HEAP_MEBIBYTES * 15_000)).getBytes(UTF_8);
    try (var client = new LoadClient(node, large.owner)) {
      assertThat(
              runClients(
                  () -> client.sendBytes("POST", "/api/v3/user/repos", "application/json", body)))
          .anyMatch(reply -> reply.status() == 422);
      String path = large.project.apiPath("/contents/README.md?ref=binary");
      assertThat(
              runConcurrently(
                  120, () -> client.sendBytes("GET", path, "application/json", new byte[0])))
          .allMatch(reply -> reply.status() == 200);
    }
  }

  @Test
  @Order(5)
  void everyRouteSurvivesManyRequestsForLargeContent() throws IOException {
    restartWithShortQueueTimeout();
    var cases = new RouteCases(large.listVariables());
    Queue<String> failures = new ConcurrentLinkedQueue<>();
    Queue<TestUser> readers = new ConcurrentLinkedQueue<>(users);
    Queue<Route> reads =
        new ConcurrentLinkedQueue<>(
            routes.stream().filter(route -> rankByEffect(route) == 0).toList());
    runConcurrently(
        USER_COUNT,
        () -> {
          TestUser user = readers.remove();
          Stream.generate(reads::poll)
              .takeWhile(Objects::nonNull)
              .forEach(route -> floodRoute(route, cases, user).ifPresent(failures::add));
          return user;
        });
    routes.stream()
        .filter(route -> rankByEffect(route) > 0)
        .sorted(Comparator.comparingInt(OverloadTest::rankByEffect))
        .forEach(route -> floodRoute(route, cases, large.owner).ifPresent(failures::add));
    assertThat(failures).isEmpty();
  }

  /** Returns what is wrong with the route or its cases. */
  private static Optional<String> floodRoute(Route route, RouteCases cases, TestUser user) {
    boolean needsAdministrator =
        route.rule().equals(AccessRule.SITE_ADMIN) || route.path().equals("/metrics");
    List<LoadClient.Reply> replies = new ArrayList<>();
    try (var client = new LoadClient(node, needsAdministrator ? cluster.admin() : user)) {
      for (Call call : cases.listCalls(route)) {
        replies.addAll(runClients(() -> client.sendCall(call)));
        assertThat(cluster.process(node).isRunning()).as("the node runs after %s", call).isTrue();
      }
    }
    String name = RouteCases.describeRoute(route);
    return replies.stream().anyMatch(reply -> reply.showsWork() || cases.mayFail(route))
        ? replies.stream()
            .filter(reply -> reply.status() == 500)
            .findFirst()
            .map(reply -> name + ": " + reply)
        : Optional.of(
            "%s has no case that succeeds: %s".formatted(name, replies.stream().findFirst()));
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

  /** Reads come first, and last the writes that end reviews or delete something. */
  private static int rankByEffect(Route route) {
    return route.method().name().equals("GET")
        ? 0
        : RouteCases.describeRoute(route).matches("DELETE.*|.*merge.*")
            ? 3
            : route.method().name().equals("POST") ? 1 : 2;
  }

  private static byte[] encodeFetch(String branch, String packets) {
    return (RawConnections.encodePacket("command=fetch")
            + "0001"
            + RawConnections.encodePacket("want " + large.history.tips.get(branch).name())
            + packets
            + "0008done0000")
        .getBytes(UTF_8);
  }

  private static void floodGitService(String service, byte[] body, String expectedText) {
    try (var client = new LoadClient(node, large.owner)) {
      assertThat(
              runClients(() ->
                  client.sendBytes(
                      "POST",
                      "/large/project.git/" + service,
                      "application/x-" + service + "-request",
                      body)))
          .noneMatch(reply -> reply.status() == 500)
          .anyMatch(reply -> reply.prefix().contains(expectedText));
    }
  }

  @CanIgnoreReturnValue
  private static <T> List<T> runClients(Supplier<T> client) {
    return runConcurrently(CLIENT_COUNT, client);
  }

  @CanIgnoreReturnValue
  private static <T> List<T> runConcurrently(int count, Supplier<T> client) {
    return Collections.nCopies(count, client).stream()
        .gather(Gatherers.mapConcurrent(count, Supplier::get))
        .toList();
  }
}

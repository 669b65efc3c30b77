package dev.legate.testing.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.local.ClusterDescriptor;
import dev.legate.cli.local.Polling;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SyntheticCommit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/** Sets up users and projects on any running cluster, through its public API only. */
public sealed class ClusterClient permits TestCluster {
  /** Generous, because it bounds waits on an overloaded machine and measures nothing. */
  public static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final List<String> TOKEN_SCOPES = List.of("repo", "user", "admin:org");

  private final TestUser admin;
  private final List<TestSite> sites = new ArrayList<>();

  public ClusterClient(ClusterDescriptor descriptor) {
    admin = new TestUser(descriptor.adminUser(), descriptor.adminToken());
    descriptor.sites().forEach((name, site) -> sites.add(toTestSite(name, site)));
  }

  public TestUser admin() {
    return admin;
  }

  public List<TestSite> sites() {
    return List.copyOf(sites);
  }

  /** Returns the founding primary, also after a promotion. */
  public TestSite primary() {
    return sites.getFirst();
  }

  /** Returns the first replica. */
  public TestSite replica() {
    return sites.get(1);
  }

  public TestSite site(String name) {
    return sites.stream().filter(site -> site.name().equals(name)).findFirst().orElseThrow();
  }

  public List<TestNode> nodes() {
    return sites.stream().flatMap(site -> site.nodes().stream()).toList();
  }

  /** Creates a user with a unique login, and waits until every ready node accepts its token. */
  public TestUser createUser(String loginPrefix) {
    TestUser user = createUserAtPrimary(loginPrefix);
    awaitOnReadyNodes(user, "/api/v3/user", _ -> true);
    return user;
  }

  /** Like {@link #createUser}, but does not wait for other nodes. */
  public TestUser createUserAtPrimary(String loginPrefix) {
    String login = createUniqueName(loginPrefix);
    RestClient api = primary().api(admin);
    api.post("/api/v3/admin/users", Map.of("login", login, "email", login + "@example.com"));
    JsonNode authorization =
        api.post(
            "/api/v3/admin/users/" + login + "/authorizations", Map.of("scopes", TOKEN_SCOPES));
    return new TestUser(login, authorization.path("token").asText());
  }

  /**
   * Creates an empty private project with a unique name, and waits until {@code owner}, its
   * administrator, and {@code writers} can push to it at every site.
   */
  public TestProject createProject(TestUser owner, TestUser... writers) {
    TestProject project = new TestProject(owner.login(), createUniqueName("project"));
    RestClient api = primary().api(owner);
    api.post("/api/v3/user/repos", Map.of("name", project.name()));
    for (TestUser writer : writers) {
      api.put(project.apiPath("/collaborators/" + writer.login()), Map.of("permission", "push"));
    }
    TestUser lastUser = writers.length == 0 ? owner : writers[writers.length - 1];
    awaitOnReadyNodes(lastUser, project.apiPath(""), _ -> true);
    awaitConvergence();
    return project;
  }

  /** Also pushes main, so that the next new branch does not become the protected default. */
  public TestProject createProjectWithMain(TestUser owner, TestUser... writers) {
    TestProject project = createProject(owner, writers);
    PackBuilder pack = new PackBuilder();
    SyntheticCommit root = SyntheticCommit.createRoot(pack, "README.md", new byte[0], "Start");
    try {
      primary()
          .smartHttp(owner, project)
          .push(RefCommand.create("refs/heads/main", root.id()), pack.build())
          .requireAcknowledged();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return project;
  }

  /** Waits until every site with a ready node is connected and has delivered all its records. */
  public void awaitConvergence() {
    awaitConvergence(TIMEOUT);
  }

  public void awaitConvergence(Duration timeout) {
    List<TestSite> liveSites =
        sites.stream().filter(site -> site.nodes().stream().anyMatch(TestNode::isReady)).toList();
    // The primary comes last, because it relays the records of replicas.
    for (TestSite site : liveSites.reversed()) {
      awaitResponse(
          site.api(admin),
          "/api/legate/v1/status",
          timeout,
          status -> status.path("peers").valueStream().allMatch(ClusterClient::isDrained));
    }
  }

  /** Returns the sum of a Prometheus metric over its labels and the nodes of {@code site}. */
  public double sumMetric(TestSite site, String name) {
    return site.nodes().stream().mapToDouble(node -> sumMetric(node, name)).sum();
  }

  public double sumMetric(TestNode node, String name) {
    return sumSamples(
        node, sample -> sample.startsWith(name + "{") || sample.startsWith(name + " "));
  }

  /**
   * Adds the values of the lines of one response of {@code /metrics} that {@code filter} accepts.
   */
  public double sumSamples(TestNode node, Predicate<String> filter) {
    return node.api(admin)
        .send("GET", "/metrics", null)
        .requireSuccess()
        .body()
        .lines()
        .filter(filter)
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  public void awaitReady(TestNode node) {
    awaitResponse(node.api(admin), "/api/v3/user", TIMEOUT, _ -> node.isReady());
  }

  void awaitOnReadyNodes(TestUser user, String path, Predicate<JsonNode> isExpected) {
    nodes().stream()
        .filter(TestNode::isReady)
        .forEach(node -> awaitResponse(node.api(user), path, TIMEOUT, isExpected));
  }

  static void awaitResponse(
      RestClient api, String path, Duration timeout, Predicate<JsonNode> isExpected) {
    AtomicReference<Object> lastResponse = new AtomicReference<>();
    boolean isSatisfied =
        Polling.waitUntil(
            timeout,
            () -> {
              try {
                JsonNode response = api.withTimeout(Duration.ofSeconds(15)).get(path);
                lastResponse.set(response);
                return isExpected.test(response);
              } catch (CommandException e) {
                lastResponse.set(e);
                return false;
              }
            });
    if (!isSatisfied) {
      throw new AssertionError(
          "Timed out after %s polling %s%s. Last response: %s"
              .formatted(timeout, api.baseUrl(), path, lastResponse.get()));
    }
  }

  private static boolean isDrained(JsonNode peer) {
    return peer.path("connected").asBoolean() && peer.path("pendingRecords").asLong(-1) == 0;
  }

  private static String createUniqueName(String prefix) {
    return "%s-%08x".formatted(prefix, ThreadLocalRandom.current().nextInt());
  }

  private static TestSite toTestSite(String name, ClusterDescriptor.Site site) {
    List<TestNode> nodes = new ArrayList<>();
    for (ClusterDescriptor.Node node : site.nodes()) {
      Path dataDirectory = Path.of(node.dataDirectory());
      nodes.add(new TestNode(name, node.name(), node.url(), node.sshPort(), dataDirectory));
    }
    return new TestSite(name, site.url(), List.copyOf(nodes));
  }
}

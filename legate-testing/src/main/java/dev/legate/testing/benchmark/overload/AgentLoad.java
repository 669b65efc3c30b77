package dev.legate.testing.benchmark.overload;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.ClosedLoop;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.SyntheticProject;
import dev.legate.testing.benchmark.workload.Zipf;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** Git operations of many users at the replica, each on a new connection as with stock Git. */
final class AgentLoad {
  static final int FETCHES_PER_PUSH = 5;

  private static final int USERS_PER_PROJECT = 3;
  private static final int CLOSED_LOOP_CLIENT_COUNT = 64;

  private final Dataset dataset;
  private final Zipf popularity;
  private final List<TestUser> users;
  private final LongAdder pushCount = new LongAdder();

  /** If {@code userCount} is 0, each project's owner makes its requests. */
  AgentLoad(LegateServer server, int userCount, int projectCount, int monorepoFileCount) {
    popularity = new Zipf(projectCount);
    users = Parallel.map(userCount, _ -> createAdministrator(server.cluster()));
    dataset = server.createDataset("project", projectCount, monorepoFileCount);
  }

  Dataset dataset() {
    return dataset;
  }

  /** Returns the pushes that have succeeded. */
  long getPushCount() {
    return pushCount.sum();
  }

  void pushCommit() throws IOException {
    drawProject().pushCommit(0);
    pushCount.increment();
  }

  void fetchCommit() throws IOException {
    drawProject().fetchOnNewConnection();
  }

  void pushOrFetchCommit() throws IOException {
    if (ThreadLocalRandom.current().nextInt(FETCHES_PER_PUSH + 1) == 0) {
      pushCommit();
    } else {
      fetchCommit();
    }
  }

  void cloneMonorepo() throws IOException {
    dataset.getProject(0).withUser(drawUser()).cloneHistory(dataset.getMainTip(0));
  }

  /** Returns the successes a second of a closed loop. */
  static double measureCapacity(Duration duration, Latencies.Operation operation) {
    return measureCapacity(CLOSED_LOOP_CLIENT_COUNT, duration, operation);
  }

  static double measureCapacity(int clientCount, Duration duration, Latencies.Operation operation) {
    long startNanos = System.nanoTime();
    Latencies latencies =
        ClosedLoop.start(
                clientCount, () -> System.nanoTime() - startNanos < duration.toNanos(), operation)
            .join();
    return (latencies.getCount() - latencies.getFailureCount())
        * 1e9
        / (double) (System.nanoTime() - startNanos);
  }

  /** A site administrator needs no grant for each project. */
  private static TestUser createAdministrator(TestCluster cluster) {
    String login = cluster.createUserAtPrimary("agent").login();
    RestClient api = cluster.primary().api(cluster.admin());
    api.put("/api/v3/users/" + login + "/site_admin", null);
    JsonNode authorization =
        api.post(
            "/api/v3/admin/users/" + login + "/authorizations",
            Map.of("scopes", List.of("repo", "site_admin")));
    return new TestUser(login, authorization.path("token").asText());
  }

  /** A user keeps to few projects. The first request for each moves leases across the link. */
  private SyntheticProject drawProject() {
    int index = popularity.drawIndex();
    int userIndex =
        USERS_PER_PROJECT * index + ThreadLocalRandom.current().nextInt(USERS_PER_PROJECT);
    SyntheticProject project = dataset.getProject(index);
    return users.isEmpty() ? project : project.withUser(users.get(userIndex % users.size()));
  }

  private TestUser drawUser() {
    return users.get(ThreadLocalRandom.current().nextInt(users.size()));
  }
}

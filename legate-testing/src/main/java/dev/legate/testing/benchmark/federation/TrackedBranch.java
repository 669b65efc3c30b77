package dev.legate.testing.benchmark.federation;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Pushes random commits to one branch, and checks later that a site has exactly those. */
public final class TrackedBranch {
  public static final int SMALL_PUSH_BYTES = 2048;

  /** Short, because benchmarks time the wait. */
  private static final Duration VISIBILITY_POLL_INTERVAL = Duration.ofMillis(5);

  /** A write may wait for its project's backlog. */
  static final Duration BACKLOG_TIMEOUT = Duration.ofMinutes(15);

  /** One poll at a time: otherwise lag adds waiting clients, whose polls add to the lag. */
  private static final Semaphore POLL_SLOT = new Semaphore(1, true);

  private final TestUser user;
  private final TestProject project;
  private final String ref;
  private final List<String> acknowledgedIds = new ArrayList<>();
  private @Nullable SyntheticCommit head;

  /** Tracks a branch that does not exist yet and starts with a root commit. */
  public TrackedBranch(TestUser user, TestProject project, String name) {
    this.user = user;
    this.project = project;
    this.ref = "refs/heads/" + name;
  }

  /** Returns a branch that does not exist yet and starts from this one's head. */
  public synchronized TrackedBranch fork(String name) {
    TrackedBranch branch = new TrackedBranch(user, project, name);
    branch.head = head;
    return branch;
  }

  public TestProject project() {
    return project;
  }

  public String ref() {
    return ref;
  }

  /** Pushes a small commit, which must be acknowledged. */
  @CanIgnoreReturnValue
  public PushReport push(Endpoint endpoint, String... pushOptions) {
    return tryPush(endpoint, SMALL_PUSH_BYTES, pushOptions).requireAcknowledged();
  }

  /** Pushes a commit with {@code byteCount} incompressible bytes. */
  public synchronized PushReport tryPush(Endpoint endpoint, int byteCount, String... pushOptions) {
    byte[] content = new byte[byteCount];
    ThreadLocalRandom.current().nextBytes(content);
    PackBuilder pack = new PackBuilder();
    SyntheticCommit commit =
        head == null
            ? SyntheticCommit.createRoot(pack, "data", content, "Add data")
            : head.createChild(pack, "data", content, "Replace data");
    ObjectId oldId =
        acknowledgedIds.isEmpty()
            ? ObjectId.zeroId()
            : ObjectId.fromString(acknowledgedIds.getLast());
    try {
      PushReport report =
          endpoint
              .smartHttp(user, project)
              .withTimeout(BACKLOG_TIMEOUT)
              .push(new RefCommand(ref, oldId, commit.id()), pack.build(), pushOptions);
      if (report.isAcknowledged()) {
        head = commit;
        acknowledgedIds.add(commit.id().name());
      }
      return report;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the site that owns the branch, according to {@code endpoint}. */
  public String getOwner(Endpoint endpoint) {
    return explainLease(endpoint).path("site").asText();
  }

  JsonNode explainLease(Endpoint endpoint) {
    return endpoint
        .api(user)
        .get(project.legateApiPath("/leases/explain?scope=" + RestClient.encode(ref)));
  }

  /** Waits until {@code endpoint} advertises the last acknowledged push. */
  synchronized void awaitVisible(Endpoint endpoint) {
    SmartHttpClient client = endpoint.smartHttp(user, project);
    ObjectId expectedId = ObjectId.fromString(acknowledgedIds.getLast());
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      while (!isAdvertised(client, expectedId)) {
        checkState(
            stopwatch.elapsed().compareTo(BACKLOG_TIMEOUT) < 0,
            "%s did not reach %s",
            ref,
            endpoint.name());
        Uninterruptibles.sleepUninterruptibly(
            VISIBILITY_POLL_INTERVAL.plus(stopwatch.elapsed().dividedBy(100)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Pushes at the replica, and measures the time from the answer until the primary has the push.
   */
  void measureLag(ClusterClient cluster, int byteCount, Latencies lag) {
    tryPush(cluster.replica(), byteCount).requireAcknowledged();
    lag.measure(() -> awaitVisible(cluster.primary()));
  }

  private boolean isAdvertised(SmartHttpClient client, ObjectId id) throws IOException {
    POLL_SLOT.acquireUninterruptibly();
    try {
      return id.equals(client.listRefs(ref).get(ref));
    } finally {
      POLL_SLOT.release();
    }
  }

  /** Runs {@link #verifyContent} for each branch at each site. */
  static void verifyAll(ClusterClient cluster, List<TrackedBranch> branches) {
    Parallel.map(
        branches.size(),
        index -> {
          cluster.sites().forEach(branches.get(index)::verifyContent);
          return index;
        });
  }

  /**
   * Returns the share of the pushed {@code branches} that {@code reader} finds under their names.
   */
  static double computeNamedPercent(
      Endpoint endpoint, TestUser reader, List<TrackedBranch> branches) {
    List<TrackedBranch> pushed =
        branches.stream().filter(branch -> !branch.acknowledgedIds.isEmpty()).toList();
    Map<TestProject, Map<String, ObjectId>> refsByProject = new HashMap<>();
    long namedCount = 0;
    for (TrackedBranch branch : pushed) {
      Map<String, ObjectId> refs =
          refsByProject.computeIfAbsent(
              branch.project, project -> listRefs(endpoint.smartHttp(reader, project)));
      if (ObjectId.fromString(branch.acknowledgedIds.getLast()).equals(refs.get(branch.ref))) {
        namedCount++;
      }
    }
    return 100.0 * namedCount / pushed.size();
  }

  private static Map<String, ObjectId> listRefs(SmartHttpClient client) {
    try {
      return client.listRefs();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void moveLease(Endpoint endpoint, TestSite newOwner) {
    endpoint
        .api(user)
        .post(
            project.legateApiPath("/leases/grant"), Map.of("scope", ref, "site", newOwner.name()));
  }

  public JsonNode readHistory(Endpoint endpoint) {
    return endpoint
        .api(user)
        .getAllPages(
            project.legateApiPath("/ref-history?per_page=100&ref=" + RestClient.encode(ref)));
  }

  /** Checks that the site has each acknowledged push once, in order, and no other. */
  public synchronized void verifyHistory(Endpoint endpoint) {
    List<String> actualIds = readHistory(endpoint).findValuesAsText("newId");
    checkState(
        actualIds.equals(acknowledgedIds),
        "The history of %s in %s at %s has %s updates that differ from the %s acknowledged ones",
        ref,
        project.fullName(),
        endpoint.name(),
        actualIds.size(),
        acknowledgedIds.size());
  }

  /** Like {@link #verifyHistory}, and also fetches every object of the branch. */
  public synchronized void verifyContent(Endpoint endpoint) {
    verifyHistory(endpoint);
    if (acknowledgedIds.isEmpty()) {
      return;
    }
    try {
      ObjectId headId = ObjectId.fromString(acknowledgedIds.getLast());
      Set<ObjectId> objects =
          endpoint.smartHttp(user, project).fetch(List.of(headId), List.of()).verify();
      checkState(objects.contains(headId), "%s did not send %s", endpoint.name(), headId.name());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

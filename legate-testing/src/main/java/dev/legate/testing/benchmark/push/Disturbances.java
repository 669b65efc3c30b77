package dev.legate.testing.benchmark.push;

import dev.legate.testing.benchmark.ClosedLoop;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.server.GitServer;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.benchmark.workload.SourceCommit;
import dev.legate.testing.benchmark.workload.SyntheticProject;
import dev.legate.testing.benchmark.workload.WorkingCopy;
import dev.legate.testing.cluster.TestUser;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** The heavy traffic of one account that makes no other requests. */
final class Disturbances implements Closeable {
  enum Kind {
    NONE,
    /** 64 clients clone the monorepo's main branch without pause. */
    CLONE_STORM,
    /** 200 connections push to the monorepo without pause. */
    FLOOD,
    /** Stock Git pushes random bytes to a new project, once. */
    LARGE_PUSH
  }

  private static final int CLONE_CLIENT_COUNT = 64;
  private static final int FLOOD_CLIENT_COUNT = 200;

  private final LegateServer server;
  private final TestUser user;
  private final SourceCommit mainTip;
  private final SyntheticProject monorepo;
  private final WorkingCopy largeHistory;
  private int largePushCount;

  /** Takes ownership of {@code largeHistory}, which {@link Kind#LARGE_PUSH} sends. */
  Disturbances(LegateServer server, Dataset dataset, WorkingCopy largeHistory) throws IOException {
    this.server = server;
    this.largeHistory = largeHistory;
    user = server.cluster().createUser("ci");
    mainTip = dataset.getMainTip(0);
    monorepo =
        SyntheticProject.createBranches(
            grantAccess(dataset.getProject(0).remote()),
            mainTip,
            GitServer.SITE + "/ci",
            FLOOD_CLIENT_COUNT);
  }

  CompletableFuture<Latencies> start(Kind kind, Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    BooleanSupplier isRunning = () -> System.nanoTime() - endNanos < 0;
    return switch (kind) {
      case NONE -> CompletableFuture.completedFuture(new Latencies());
      case CLONE_STORM ->
          ClosedLoop.start(CLONE_CLIENT_COUNT, isRunning, () -> monorepo.cloneHistory(mainTip));
      case FLOOD -> ClosedLoop.start(FLOOD_CLIENT_COUNT, isRunning, () -> monorepo.pushCommit(0));
      case LARGE_PUSH -> {
        Remote remote =
            grantAccess(server.createProjects("large-" + largePushCount++, 1).getFirst());
        AtomicBoolean isPending = new AtomicBoolean(true);
        yield ClosedLoop.start(
            1,
            () -> isPending.getAndSet(false),
            () -> largeHistory.push(remote, "refs/heads/" + GitServer.SITE + "/large"));
      }
    };
  }

  @Override
  public void close() {
    largeHistory.close();
  }

  private Remote grantAccess(Remote remote) {
    String path = remote.chooseUrl().getPath().replace(".git", "/collaborators/" + user.login());
    server
        .cluster()
        .primary()
        .api(remote.user())
        .put("/api/v3/repos" + path, Map.of("permission", "push"));
    // Waits until every node's catalog has the grant.
    server.cluster().createProject(user);
    return new Remote(remote.urls(), user);
  }
}

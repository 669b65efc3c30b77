package dev.legate.testing.history;

import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.local.Polling;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestProject;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Moves busy projects between the shards of one site, regardless of other faults. */
final class ProjectMover {
  /** The least number of project shards that a site is founded with. */
  private static final int SHARD_COUNT = 6;

  private static final Duration MEAN_INTERVAL = Duration.ofSeconds(8);

  private final ClientContext context;
  private final RestClient api;

  ProjectMover(ClientContext context) {
    this.context = context;
    api = context.site().api(context.workspace().cluster().admin());
  }

  /** Sends the requests of {@code legate project move}, without the cost of its process. */
  void moveProject() {
    TestProject project = context.drawProject();
    int shardId = 1 + context.random().nextInt(SHARD_COUNT);
    String target =
        "%s to shard %d of %s".formatted(project.fullName(), shardId, context.site().name());
    Recorder recorder = context.recorder();
    long startNanos = recorder.getElapsedNanos();
    try {
      Map<String, Object> move =
          Map.of("project_id", api.get(project.apiPath("")).path("id"), "shard", shardId);
      BooleanSupplier isFinished =
          () -> api.post("/api/legate/v1/project-moves", move).path("finished").asBoolean();
      if (isFinished.getAsBoolean()) {
        return;
      }
      if (Polling.waitUntil(ClusterClient.TIMEOUT, isFinished)) {
        recorder.addFault(
            new Fault(Fault.Kind.MOVE_PROJECT, target, startNanos, recorder.getElapsedNanos()));
      } else {
        recorder.addViolation(Violation.of(Promise.RECOVERY, "A project move did not end", target));
      }
      context.sleepAround(MEAN_INTERVAL);
    } catch (CommandException e) {
      // A node is down, or the shard has other nodes. A move that has begun continues by itself.
      context.sleepAround(Duration.ofSeconds(1));
    }
  }
}

package dev.legate.testing.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.local.Polling;
import dev.legate.testing.cluster.TestProject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Makes one replica leave busy projects and join them again, regardless of other faults. */
final class SubscriptionChanger {
  /** A change waits for the end of any restore or failover. */
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private static final Duration MEAN_INTERVAL = Duration.ofSeconds(8);

  private final ClientContext context;
  private final RestClient api;
  private final String path;

  SubscriptionChanger(ClientContext context) {
    this.context = context;
    api = context.site().api(context.workspace().cluster().admin());
    path = "/api/legate/v1/sites/" + context.site().name();
  }

  /** Takes a few steps away from the full subscription, and waits until that holds again. */
  void changeSubscription() {
    context.sleepAround(MEAN_INTERVAL);
    List<String> patterns = drawPatterns();
    // The restore of a site creates a webhook in the first project.
    subscribe(List.of(context.workspace().projects().getFirst().fullName()), /* readOnly= */ false);
    Recorder recorder = context.recorder();
    long startNanos = recorder.getElapsedNanos();
    do {
      if (context.drawPercent(30)) {
        subscribe(patterns, /* readOnly= */ true);
      } else {
        sendEdit("/unsubscribe", Map.of("patterns", patterns));
      }
      // Otherwise the next edit often meets the site in the middle of its steps.
      if (context.drawPercent(60)) {
        waitUntil("leave " + patterns, this::isSettled);
        context.sleepAround(MEAN_INTERVAL);
      } else {
        context.sleepAround(Duration.ofSeconds(1));
      }
    } while (context.drawPercent(30));
    subscribe(patterns, /* readOnly= */ false);
    waitUntil("join " + patterns, this::isSettled);
    recorder.addFault(
        new Fault(
            Fault.Kind.CHANGE_SUBSCRIPTION,
            Fault.formatSubscription(context.site().name(), patterns),
            startNanos,
            recorder.getElapsedNanos()));
  }

  /** The owner's pattern also covers the projects that clients create. */
  private List<String> drawPatterns() {
    Workspace workspace = context.workspace();
    List<String> patterns = new ArrayList<>();
    Stream.concat(workspace.projects().stream().skip(1), Stream.of(workspace.autoMergeProject()))
        .filter(_ -> context.drawPercent(40))
        .map(TestProject::fullName)
        .forEach(patterns::add);
    if (patterns.isEmpty() || context.drawPercent(25)) {
      patterns.add(workspace.author().login());
    }
    return patterns;
  }

  private void subscribe(List<String> patterns, boolean readOnly) {
    sendEdit("/subscribe", Map.of("patterns", patterns, "read_only", readOnly));
  }

  /** An edit is idempotent, and the site itself has it once it answers. */
  private void sendEdit(String suffix, Map<String, Object> body) {
    // A fault that pauses the clients waits for all backlog, which each edit would renew.
    Lock lock = context.workspace().requestLock().readLock();
    waitUntil(
        "accept " + body,
        () -> {
          lock.lock();
          try {
            return api.post(path + suffix, body).has("rules");
          } finally {
            lock.unlock();
          }
        });
  }

  private boolean isSettled() {
    JsonNode subscription = api.get(path + "/subscription");
    return subscription.path("pendingProjects").asLong(-1) == 0;
  }

  private void waitUntil(String goal, BooleanSupplier condition) {
    BooleanSupplier attempt =
        () -> {
          try {
            return condition.getAsBoolean();
          } catch (CommandException e) {
            // A node or a link is down.
            return false;
          }
        };
    if (!Polling.waitUntil(TIMEOUT, attempt)) {
      throw new AssertionError(
          "%s did not %s in %s".formatted(context.site().name(), goal, TIMEOUT));
    }
  }
}

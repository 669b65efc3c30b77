package dev.legate.cli.site;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestException;
import java.io.Console;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Waits for work that continues on the server, and prints its progress. */
final class SitePoller {
  static final String STATUS_PATH = "/api/legate/v1/status";
  static final String SITES_PATH = "/api/legate/v1/sites";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofSeconds(1);

  private final ClientOptions options;
  private final RestClient client;
  private String lastLine = "";

  SitePoller(ClientOptions options) {
    this.options = options;
    client = options.createClient();
  }

  static String toSitePath(String site) {
    return SITES_PATH + "/" + RestClient.encode(site);
  }

  /**
   * Returns the first response that {@code isComplete} accepts. It has no timeout and outlasts
   * elections and restarts, because the operator can interrupt it without an effect on the work.
   */
  JsonNode pollUntil(
      String path, Predicate<JsonNode> isComplete, Function<JsonNode, String> describeProgress)
      throws InterruptedException {
    while (true) {
      Optional<JsonNode> response = tryGet(path);
      if (response.filter(isComplete).isPresent()) {
        return response.get();
      }
      response.map(describeProgress).ifPresent(this::printProgress);
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Waits until every project has the catalog's list of sites. */
  JsonNode awaitProjectUpdates() throws InterruptedException {
    return pollUntil(
        SITES_PATH,
        sites -> sites.path("outdatedProjects").asLong() == 0,
        sites -> "%d projects to update".formatted(sites.path("outdatedProjects").asLong()));
  }

  /** Waits until {@code site} stores exactly the projects of its subscription, and returns that. */
  JsonNode awaitSubscription(String site) throws InterruptedException {
    return pollUntil(
        toSitePath(site) + "/subscription",
        subscription ->
            subscription.path("pendingProjects").asLong(-1) == 0
                || subscription.path("role").asText().equals("retired"),
        SiteText::describePendingProjects);
  }

  void awaitDrain(Predicate<JsonNode> peerFilter) throws InterruptedException {
    boolean terminal =
        Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    DrainProgress progress = new DrainProgress(options.getErr(), terminal);
    Set<String> reportedProjects = new HashSet<>();
    while (true) {
      JsonNode status = client.get(STATUS_PATH);
      if (progress.update(status.path("peers").valueStream().filter(peerFilter).toList())) {
        return;
      }
      if (!status.path("stoppedStreams").isEmpty()) {
        throw new CommandException(
            SiteText.describeStoppedStream(status.path("stoppedStreams").path(0)));
      }
      // Unlike a stopped stream, a stalled one keeps trying, so the wait continues.
      for (JsonNode stream : status.path("stalledStreams")) {
        if (reportedProjects.add(stream.path("project").asText())) {
          options.getErr().println((terminal ? "\n" : "") + SiteText.describeStalledStream(stream));
        }
      }
      Thread.sleep(DRAIN_POLL_INTERVAL);
    }
  }

  private Optional<JsonNode> tryGet(String path) {
    try {
      return Optional.of(client.get(path));
    } catch (CommandException e) {
      if (e instanceof RestException refused && refused.status() < 500 && refused.status() != 429) {
        throw e;
      }
      printProgress(e.getMessage() + "; retrying");
      return Optional.empty();
    }
  }

  private void printProgress(String line) {
    if (!line.equals(lastLine)) {
      options.getErr().println(line);
      lastLine = line;
    }
  }
}

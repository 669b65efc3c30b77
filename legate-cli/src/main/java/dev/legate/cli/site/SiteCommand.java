package dev.legate.cli.site;

import static dev.legate.cli.client.RestClient.encode;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.Column;
import dev.legate.cli.client.RestClient;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.site.Incarnations;
import java.io.Console;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate site} commands. */
@Command(name = "site", description = "Monitor replication, and add, verify and retire sites.")
public final class SiteCommand {
  private static final Duration TRANSIT_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration TRANSIT_POLL_INTERVAL = Duration.ofMillis(200);
  private static final String STATUS_PATH = "/api/legate/v1/status";
  private static final String SITES_PATH = "/api/legate/v1/sites";
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RECONNECTION_TIMEOUT = Duration.ofSeconds(10);

  @Command(name = "status", description = "Show this site's links and what it has yet to deliver.")
  void showStatus(
      @Mixin ClientOptions options,
      @Option(names = "--wait", description = "Show progress until the backlog is empty.")
          boolean wait)
      throws InterruptedException {
    if (wait) {
      awaitDrain(options, _ -> true);
    }
    JsonNode status = options.createClient().get(STATUS_PATH);
    options.printResult(
        status,
        "%s (%s)%s"
            .formatted(
                status.path("site").asText(),
                status.path("role").asText(),
                status.path("recovering").asBoolean()
                    ? " is unavailable until it has recovered from its peers"
                    : ""));
    if (options.isJson()) {
      return;
    }
    options.printTable(
        status.path("peers"),
        Column.of("PEER", "/site"),
        new Column(
            "LINK",
            peer ->
                peer.path("connected").asBoolean()
                    ? "up, %d ms".formatted(peer.path("roundTripMillis").asLong())
                    : "down"),
        Column.of("SINCE", "/since"),
        Column.of("RECORDS", "/pendingRecords"),
        new Column(
            "BACKLOG", peer -> DrainProgress.formatBytes(peer.path("pendingBytes").asLong())),
        new Column(
            "RATE", peer -> DrainProgress.formatBytes(peer.path("bytesPerSecond").asLong()) + "/s"),
        new Column("REMAINING", DrainProgress::formatRemaining));
    if (status.hasNonNull("replacementReason")) {
      options.getOut().println("Site " + status.path("replacementReason").asText());
    }
    describeRecoveryWait(status).ifPresent(options.getOut()::println);
    for (JsonNode stream : status.path("stoppedStreams")) {
      options.getOut().println(describeStoppedStream(stream));
    }
    for (JsonNode stream : status.path("stalledStreams")) {
      options.getOut().println(describeStalledStream(stream));
    }
  }

  @Command(name = "list", description = "List the sites of the installation.")
  void listSites(@Mixin ClientOptions options) {
    options.printTable(
        options.createClient().get(SITES_PATH).path("sites"),
        Column.of("SITE", "/site"),
        Column.of("ROLE", "/role"),
        Column.of("INCARNATION", "/incarnation"));
  }

  @Command(
      name = "add",
      description = "Add a replica, and wait until it has every project. Run at the primary.")
  void addSite(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "SITE") String site,
      @Parameters(
              paramLabel = "NODE=HOST:PORT",
              description = "The RPC address at which the primary reaches each node.")
          @Nullable Map<String, String> addresses,
      @Option(names = "--no-wait", description = "Return while the copy continues.") boolean noWait)
      throws InterruptedException {
    JsonNode sites =
        options
            .createClient()
            .put(
                SITES_PATH + "/" + encode(site),
                Map.of("addresses", requireNonNullElse(addresses, Map.of())));
    if (sites.path("recovering").asBoolean()) {
      options.printResult(
          sites,
          "The recovery now includes %s. To add a new site, repeat this command afterwards."
              .formatted(site));
      return;
    }
    if (noWait) {
      options.printResult(
          sites, "Added %s. `legate site status` shows the progress of the copy.".formatted(site));
      return;
    }
    sites = awaitProjectUpdates(options);
    awaitDrain(options, peer -> peer.path("site").asText().equals(site));
    options.printResult(sites, "Added %s, which now has every project.".formatted(site));
  }

  @Command(
      name = "retire",
      description =
          "Revoke all leases of a replica that is destroyed for good. This cannot be undone. Run at the primary.")
  void retireSite(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "SITE") String site,
      @Option(
              names = "--confirm",
              paramLabel = "SITE",
              required = true,
              description = "The site's name, again.")
          String confirmation,
      @Mixin RestoreCountOption restoreCount)
      throws InterruptedException {
    options
        .createClient()
        .post(
            SITES_PATH + "/" + encode(site) + "/retire",
            restoreCount.toBody().put("confirm", confirmation));
    // A recovering primary retires the site as the last step of its recovery.
    awaitRecovery(options);
    JsonNode sites = options.createClient().get(SITES_PATH).path("sites");
    if (sites.path(0).path("incarnation").asInt() >= Incarnations.LAST
        && sites
            .valueStream()
            .noneMatch(entry ->
                entry.path("site").asText().equals(site)
                    && entry.path("role").asText().equals("retired"))) {
      throw new CommandException(
          "the primary has recovered without %s and serves reads, but could not record the retirement; see \"Too many restores\" in the runbook"
              .formatted(site));
    }
    options.printResult(
        awaitProjectUpdates(options),
        "Retired %1$s. If it returns, its undelivered pushes go to refs/rescue/%1$s/."
            .formatted(site));
  }

  @Command(
      name = "verify",
      description =
          "Compare the refs of every project with each peer, and check the content of every copy. Exits with 1 if a project differs, is stopped or stalled, lacks content, has a copy that cannot be checked, or has records in transit for 15 s.")
  int verifyProjects(@Mixin ClientOptions options) {
    RestClient client = options.createClient();
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    ArrayNode problems = report.putArray("problems");
    Multiset<String> comparisons = HashMultiset.create();
    JsonNode status = client.get(STATUS_PATH);
    BiConsumer<String, String> runCheck =
        (site, operation) -> {
          for (ObjectNode result : listVerifications(client, site, operation)) {
            String comparison = result.path("result").asText();
            comparisons.add(comparison);
            if (!Set.of("equal", "complete").contains(comparison)) {
              problems.add(result.put("peer", site));
            }
          }
        };
    status.path("peers").forEach(peer -> runCheck.accept(peer.path("site").asText(), "verify"));
    int comparisonProblemCount = problems.size();
    runCheck.accept(status.path("site").asText(), "verify-content");
    status
        .path("peers")
        .forEach(peer -> runCheck.accept(peer.path("site").asText(), "verify-content"));
    options.printResult(
        report
            .put("equal", comparisons.count("equal"))
            .put("inTransit", comparisons.count("in_transit")),
        "%d equal, %d not compared because records are in transit, %d different, stopped or stalled."
                .formatted(
                    comparisons.count("equal"),
                    comparisons.count("in_transit"),
                    comparisonProblemCount - comparisons.count("in_transit"))
            + (problems.size() == comparisonProblemCount
                ? ""
                : " Some copies lack content or could not be checked."));
    if (!problems.isEmpty() && !options.isJson()) {
      options.printTable(
          problems,
          Column.of("PROJECT", "/project"),
          Column.of("SITE", "/peer"),
          Column.of("RESULT", "/result"),
          Column.of("REASON", "/reason"));
    }
    return problems.isEmpty() ? 0 : 1;
  }

  private static List<ObjectNode> listVerifications(
      RestClient client, String site, String operation) {
    // One page can read several large projects completely.
    RestClient slowClient = client.withTimeout(Duration.ofHours(6));
    String path = "%s/%s/%s?after=".formatted(SITES_PATH, encode(site), operation);
    List<ObjectNode> results = new ArrayList<>();
    for (JsonNode page = slowClient.post(path + "-1", null);
        !page.isEmpty();
        page = slowClient.post(path + results.getLast().path("id").asLong(), null)) {
      page.forEach(result -> results.add((ObjectNode) result));
    }
    return operation.equals("verify")
        ? repeatInTransit(results, id -> slowClient.post(path + (id - 1), null))
        : results;
  }

  /**
   * Refs are comparable only while both sites have the same records, which holds between writes.
   */
  private static List<ObjectNode> repeatInTransit(
      List<ObjectNode> results, LongFunction<JsonNode> verifyPageFrom) {
    SortedMap<Long, ObjectNode> resultsById = new TreeMap<>();
    results.forEach(result -> resultsById.put(result.path("id").asLong(), result));
    Predicate<ObjectNode> isInTransit =
        result -> result.path("result").asText().equals("in_transit");
    Deadline deadline = Deadline.after(TRANSIT_TIMEOUT);
    while (resultsById.values().stream().anyMatch(isInTransit) && !deadline.isExpired()) {
      Uninterruptibles.sleepUninterruptibly(TRANSIT_POLL_INTERVAL);
      long lastId = -1;
      for (Map.Entry<Long, ObjectNode> entry : resultsById.entrySet()) {
        if (entry.getKey() > lastId && isInTransit.test(entry.getValue())) {
          for (JsonNode result : verifyPageFrom.apply(entry.getKey())) {
            lastId = result.path("id").asLong();
            resultsById.computeIfPresent(
                lastId, (_, earlier) -> isInTransit.test(earlier) ? (ObjectNode) result : earlier);
          }
        }
      }
    }
    return List.copyOf(resultsById.values());
  }

  @Command(
      name = "recover",
      description =
          "Make this site writable after a rollback of all its disks, or after a restore that no peer outlasted.")
  void recoverSite(
      @Mixin ClientOptions options,
      @Mixin RestoreCountOption restoreCount,
      @Option(
              names = "--use-primary-catalog",
              description =
                  "At a replica whose catalog has another history, replace it with the primary's.")
          boolean usePrimaryCatalog)
      throws InterruptedException {
    ObjectNode body = restoreCount.toBody();
    JsonNode started =
        options
            .createClient()
            .post(
                "/api/legate/v1/recovery",
                usePrimaryCatalog ? body.put("usePrimaryCatalog", true) : body);
    if (usePrimaryCatalog) {
      // The site knows no token until the catalog has arrived, so the status cannot be polled.
      options.printResult(
          started,
          "The site is unavailable, and may refuse tokens, until it has the primary's catalog. Run `legate site verify` once /readyz passes.");
      return;
    }
    options.getErr().println("The site is unavailable until it has the records of all its peers.");
    Stopwatch disconnected = Stopwatch.createStarted();
    JsonNode result =
        pollUntil(
            options,
            STATUS_PATH,
            status -> {
              if (status
                  .path("peers")
                  .valueStream()
                  .allMatch(peer -> peer.path("connected").asBoolean())) {
                disconnected.reset().start();
              }
              return !status.path("recovering").asBoolean()
                  || disconnected.elapsed().compareTo(RECONNECTION_TIMEOUT) > 0;
            });
    options.printResult(
        result,
        result.path("recovering").asBoolean()
            ? "The request is stored, and the recovery continues when the link returns. `legate site status` shows its progress."
            : "The site accepts writes again. Run `legate site verify` next.");
  }

  @Command(
      name = "resume",
      description = "Retry the replication of a project that is stopped at this site.")
  void resumeProject(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "OWNER/NAME") String project,
      @Option(
              names = "--use-primary-history",
              description =
                  "At a replica whose history differs, rescue its pushes and reviews at the primary.")
          boolean usePrimaryHistory) {
    String path = LeaseCommand.toProjectPath(project) + "/outbox/resume";
    JsonNode outbox =
        options.createClient().post(usePrimaryHistory ? path + "?history=primary" : path, null);
    String outcome =
        outbox.hasNonNull("streamFault") ? "Rescued this site's work" : "Nothing needs a rescue";
    options.printResult(
        outbox,
        usePrimaryHistory
            ? "%s in %s. After the last such project, run `legate site recover` here, with --use-primary-catalog if the catalog is stopped."
                .formatted(outcome, project)
            : "Resumed %s. It stops again if the cause remains.".formatted(project));
  }

  private static void awaitDrain(ClientOptions options, Predicate<JsonNode> peerFilter)
      throws InterruptedException {
    RestClient client = options.createClient();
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
        throw new CommandException(describeStoppedStream(status.path("stoppedStreams").path(0)));
      }
      // Unlike a stopped stream, a stalled one keeps trying, so the wait continues.
      for (JsonNode stream : status.path("stalledStreams")) {
        if (reportedProjects.add(stream.path("project").asText())) {
          options.getErr().println((terminal ? "\n" : "") + describeStalledStream(stream));
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static JsonNode awaitProjectUpdates(ClientOptions options) throws InterruptedException {
    return pollUntil(options, SITES_PATH, sites -> sites.path("outdatedProjects").asLong() == 0);
  }

  @CanIgnoreReturnValue
  private static JsonNode awaitRecovery(ClientOptions options) throws InterruptedException {
    return pollUntil(options, STATUS_PATH, status -> !status.path("recovering").asBoolean());
  }

  /** Has no timeout: the work continues on the server, and the operator can interrupt the wait. */
  private static JsonNode pollUntil(
      ClientOptions options, String path, Predicate<JsonNode> condition)
      throws InterruptedException {
    RestClient client = options.createClient();
    JsonNode response = client.get(path);
    Set<String> printedReasons = new HashSet<>();
    while (!condition.test(response)) {
      describeRecoveryWait(response)
          .filter(printedReasons::add)
          .ifPresent(options.getErr()::println);
      Thread.sleep(POLL_INTERVAL);
      response = client.get(path);
    }
    return response;
  }

  private static Optional<String> describeRecoveryWait(JsonNode status) {
    return Optional.ofNullable(status.path("recoveryWaitReason").textValue())
        .map(reason -> "The recovery is waiting: " + reason);
  }

  private static String describeStalledStream(JsonNode stream) {
    return "Replication of %s to %s is stalled: %s"
        .formatted(
            stream.path("project").asText(),
            stream.path("peer").asText(),
            stream.path("reason").asText());
  }

  private static String describeStoppedStream(JsonNode stream) {
    String project = stream.path("project").asText();
    return "Replication of %s is stopped: %s%s"
        .formatted(
            project,
            stream.path("reason").asText(),
            project.equals("(catalog)")
                ? " (see \"The catalog has two histories\" in docs/sites.md)"
                : "");
  }
}

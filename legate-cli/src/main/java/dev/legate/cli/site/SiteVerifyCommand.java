package dev.legate.cli.site;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.Column;
import dev.legate.cli.client.RestClient;
import dev.legate.cluster.concurrent.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code legate site verify} command. */
@Command(
    name = "verify",
    description =
        "Compare the refs of every project with each peer, and check the content of every copy. Exits with 1 if a project differs, is stopped or stalled, lacks content, has a copy that cannot be checked, or has records in transit for 15 s.")
final class SiteVerifyCommand implements Callable<Integer> {
  private static final Duration TRANSIT_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration TRANSIT_POLL_INTERVAL = Duration.ofMillis(200);

  @Mixin private final ClientOptions options = new ClientOptions();

  @Override
  public Integer call() {
    RestClient client = options.createClient();
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    ArrayNode problems = report.putArray("problems");
    Multiset<String> comparisons = HashMultiset.create();
    JsonNode status = client.get(SitePoller.STATUS_PATH);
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
    String path = "%s/%s?after=".formatted(SitePoller.toSitePath(site), operation);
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
}

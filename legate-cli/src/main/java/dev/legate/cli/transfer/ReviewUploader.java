package dev.legate.cli.transfer;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.cli.transfer.gerrit.HiddenChanges;
import dev.legate.cli.transfer.host.BadReviewException;
import dev.legate.cli.transfer.host.ReviewSource;
import dev.legate.server.http.Json;
import dev.legate.server.transfer.SourceReview;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Sends a project those reviews of its source that it lacks, or has in another version. */
final class ReviewUploader {
  private static final int MAX_BATCH_SIZE = 200;

  /** Keeps a batch well below the server's limits for JSON tokens and for one command. */
  private static final int MAX_BATCH_CHARACTERS = 512 << 10;

  private static final int MAX_RETRY_COUNT = 5;
  private static final ImmutableSet<Integer> TRANSIENT_STATUSES =
      ImmutableSet.of(429, 502, 503, 504);
  private static final int REVIEWS_PER_PROGRESS_LINE = 2000;

  private final RestClient api;
  private final String path;
  private final Consumer<String> progress;
  private final Map<Integer, String> storedVersions = new HashMap<>();
  private final Set<Integer> openNumbers = new TreeSet<>();
  private final Set<Integer> changedNumbers = new HashSet<>();
  private final SortedMap<Integer, String> errorsByNumber = new TreeMap<>();
  private final SortedMap<Integer, String> warningsByNumber = new TreeMap<>();
  private final List<JsonNode> batch = new ArrayList<>();
  private int batchCharacters;
  private boolean loaded;

  ReviewUploader(RestClient api, ProjectName project, Consumer<String> progress) {
    this.api = api.withTimeout(Duration.ofHours(1));
    this.path = ImportApi.formatPath(project) + "/imported-reviews";
    this.progress = progress;
  }

  /** Reads the project's versions. They alone decide what is sent, so any import can resume. */
  private void loadVersions() {
    if (loaded) {
      return;
    }
    loaded = true;
    for (JsonNode stored : api.getAllPages(path)) {
      int number = stored.path("number").asInt();
      storedVersions.put(number, stored.path("version").asText());
      if (stored.path("open").asBoolean()) {
        openNumbers.add(number);
      }
    }
  }

  /** A review that has failed in this run is not pending until it changes again. */
  List<Integer> listPendingNumbers(ReviewSource source) {
    loadVersions();
    return List.copyOf(
        Maps.filterEntries(
                source.getVersions(),
                review -> !review.getValue().equals(storedVersions.get(review.getKey())))
            .keySet());
  }

  void uploadReviews(ReviewSource source) {
    List<Integer> numbers = listPendingNumbers(source);
    List<Integer> stackableNumbers = new ArrayList<>();
    int count = 0;
    for (List<Integer> group : Lists.partition(numbers, MAX_BATCH_SIZE)) {
      if (count % REVIEWS_PER_PROGRESS_LINE == 0) {
        progress.accept("importing reviews, %d of %d done".formatted(count, numbers.size()));
      }
      count += group.size();
      readReviews(
          source,
          group,
          review -> {
            // An open change may be stacked on a later one, so it is complete only when sent again.
            boolean stackable =
                review.state() == SourceReview.State.OPEN && !review.changeId().isEmpty();
            if (stackable) {
              stackableNumbers.add(review.number());
            }
            addReview(review, stackable ? "" : review.version());
          });
    }
    stackableNumbers.removeAll(errorsByNumber.keySet());
    for (List<Integer> group : Lists.partition(stackableNumbers, MAX_BATCH_SIZE)) {
      readReviews(source, group, review -> addReview(review, review.version()));
    }
    numbers.forEach(
        number -> storedVersions.put(number, requireNonNull(source.getVersions().get(number))));
  }

  /** Closes the imported reviews that are still open, and that {@code source} no longer has. */
  void closeDeletedReviews(ReviewSource source) {
    for (List<Integer> numbers :
        Iterables.partition(
            Sets.difference(openNumbers, source.getVersions().keySet()), MAX_BATCH_SIZE)) {
      api.post(path, Map.of("deleted", numbers)).forEach(this::addOutcome);
    }
  }

  /** Removes the content of those of {@code hidden} that an earlier import has stored. */
  void withholdReviews(HiddenChanges hidden) {
    if (!hidden.equals(HiddenChanges.NONE)) {
      loadVersions();
    }
    List<Integer> numbers = storedVersions.keySet().stream().filter(hidden::contains).toList();
    // A repeat for a withheld review completes an interrupted purge of its commits.
    for (List<Integer> group : Lists.partition(numbers, MAX_BATCH_SIZE)) {
      api.post(path, Map.of("withheld", group)).forEach(this::addOutcome);
    }
    for (int number : numbers) {
      errorsByNumber.computeIfPresent(
          number,
          (_, error) ->
              "it is private now, but the project's readers can see it: %s; pass --private-changes=publish, or purge its commits"
                  .formatted(error));
    }
  }

  int countChangedReviews() {
    return changedNumbers.size();
  }

  List<String> listErrors() {
    return formatMessages(errorsByNumber);
  }

  List<String> listWarnings() {
    return formatMessages(warningsByNumber);
  }

  private static List<String> formatMessages(Map<Integer, String> messagesByNumber) {
    return messagesByNumber.entrySet().stream()
        .map(error -> "review %d: %s".formatted(error.getKey(), error.getValue()))
        .toList();
  }

  private void readReviews(
      ReviewSource source, List<Integer> numbers, Consumer<SourceReview> visitor) {
    IntFunction<SourceReview> reader = source.openBatch(numbers);
    for (int number : numbers) {
      try {
        errorsByNumber.remove(number);
        visitor.accept(reader.apply(number));
      } catch (BadReviewException e) {
        errorsByNumber.put(number, String.valueOf(e.getMessage()));
      }
    }
    sendBatch();
  }

  private void addReview(SourceReview review, String version) {
    ObjectNode json = Json.MAPPER.<ObjectNode>valueToTree(review).put("version", version);
    int characters = json.toString().length();
    if (batchCharacters + characters > MAX_BATCH_CHARACTERS) {
      sendBatch();
    }
    batch.add(json);
    batchCharacters += characters;
  }

  private void sendBatch() {
    if (batch.isEmpty()) {
      return;
    }
    RestResponse response = api.send("POST", path, Map.of("reviews", batch));
    // A repeat has no further effect, and a long import should outlast an election.
    for (int retry = 0;
        retry < MAX_RETRY_COUNT && TRANSIENT_STATUSES.contains(response.status());
        retry++) {
      progress.accept("retrying: " + response.errorMessage());
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1L << retry));
      response = api.send("POST", path, Map.of("reviews", batch));
    }
    if (batch.size() == 1 && (response.status() == 400 || response.status() == 413)) {
      errorsByNumber.put(batch.getFirst().path("number").asInt(), response.errorMessage());
    } else {
      response.requireSuccess().json().forEach(this::addOutcome);
    }
    batch.clear();
    batchCharacters = 0;
  }

  private void addOutcome(JsonNode outcome) {
    int number = outcome.path("number").asInt();
    if (outcome.hasNonNull("warning")) {
      warningsByNumber.put(number, outcome.path("warning").asText());
    }
    switch (outcome.path("status").asText()) {
      case "failed" -> errorsByNumber.put(number, outcome.path("error").asText());
      case "unchanged" -> {}
      default -> changedNumbers.add(number);
    }
  }
}

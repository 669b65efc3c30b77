package dev.legate.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.legate.cli.transfer.ImportSources.Source;
import dev.legate.core.number.ReviewNumbers;
import java.io.PrintWriter;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints the progress of parallel imports and collects their outcomes. */
final class ImportReport {
  private static final String IMPORTED = "imported";
  private static final String UNCHANGED = "unchanged";
  private static final String FAILED = "failed";

  private final int sourceCount;
  private final PrintWriter progress;
  private final ArrayNode entries = JsonNodeFactory.instance.arrayNode();
  private final Multiset<String> statuses = HashMultiset.create();

  ImportReport(int sourceCount, PrintWriter progress) {
    this.sourceCount = sourceCount;
    this.progress = progress;
  }

  synchronized void printStep(Source source, String step) {
    progress.printf("[%d/%d] %s: %s%n", entries.size(), sourceCount, source.formatProject(), step);
  }

  synchronized void addResult(Source source, ProjectImporter.Result result) {
    ImportPlan plan = result.plan();
    String status = result.changed() ? IMPORTED : UNCHANGED;
    addEntry(source, status)
        .put("refs", plan.idsByName().size())
        .put("omitted_refs", plan.omittedNames().size())
        .put("skipped_lfs_objects", result.skippedLfsCount())
        .put("last_review_number", result.lastNumber());
    var text =
        new StringJoiner("; ")
            .add("%s, %d refs verified".formatted(status, plan.idsByName().size()));
    if (!plan.omittedNames().isEmpty()) {
      text.add(
          "left out %d refs of the old host, such as %s (--keep-host-refs keeps them)"
              .formatted(plan.omittedNames().size(), plan.omittedNames().getFirst()));
    }
    if (result.skippedLfsCount() > 0) {
      text.add("left out %d LFS objects".formatted(result.skippedLfsCount()));
    }
    if (ReviewNumbers.getRangeIndex(result.lastNumber()) > 0) {
      text.add("new reviews reuse none of the old host's numbers");
    } else if (result.lastNumber() > 0) {
      text.add("new reviews are numbered above " + result.lastNumber());
    }
    printStep(source, text.toString());
  }

  synchronized void addFailure(Source source, String error) {
    addEntry(source, FAILED).put("error", error);
    printStep(source, FAILED + ": " + error);
  }

  synchronized boolean isComplete() {
    return statuses.count(IMPORTED) + statuses.count(UNCHANGED) == sourceCount;
  }

  synchronized JsonNode toJson() {
    return entries;
  }

  synchronized String summarize() {
    return Stream.of(IMPORTED, UNCHANGED, FAILED)
        .map(status -> statuses.count(status) + " " + status)
        .collect(Collectors.joining(", "));
  }

  private ObjectNode addEntry(Source source, String status) {
    statuses.add(status);
    return entries
        .addObject()
        .put("project", source.formatProject())
        .put("source", GitProcess.redact(source.location()))
        .put("status", status);
  }
}

package dev.legate.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.legate.cli.transfer.ImportSources.Source;
import dev.legate.cli.transfer.host.GitProcess;
import java.io.PrintWriter;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints the progress of parallel imports and collects their outcomes. */
final class ImportReport {
  private static final String IMPORTED = "imported";
  private static final String UNCHANGED = "unchanged";
  private static final String FAILED = "failed";

  /** A step can quote a text of the source. */
  private static final CharMatcher CONTROLS =
      CharMatcher.javaIsoControl().and(CharMatcher.isNot('\n'));

  private final int sourceCount;
  private final PrintWriter progress;
  private final ArrayNode entries = JsonNodeFactory.instance.arrayNode();
  private final Multiset<String> statuses = HashMultiset.create();

  ImportReport(int sourceCount, PrintWriter progress) {
    this.sourceCount = sourceCount;
    this.progress = progress;
  }

  synchronized void printStep(Source source, String step) {
    progress.printf(
        "[%d/%d] %s: %s%n",
        entries.size(), sourceCount, source.formatProject(), CONTROLS.replaceFrom(step, '?'));
  }

  synchronized void addResult(Source source, ImportResult result) {
    String status = !result.isComplete() ? FAILED : result.isChanged() ? IMPORTED : UNCHANGED;
    ObjectNode entry = addEntry(source, status).setAll(result.getCounts());
    result.getNotes().forEach(entry.putArray("notes")::add);
    printStep(source, status + ", " + String.join("; ", result.getNotes()));
    result.getAccessGaps().forEach(entry.putArray("access_gaps")::add);
    result.getAccessGaps().forEach(gap -> printStep(source, "access: " + gap));
    if (!result.isComplete()) {
      result
          .getErrors()
          .forEach(entry.put("error", result.getErrors().getFirst()).putArray("errors")::add);
      result.getErrors().forEach(error -> printStep(source, error));
    }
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

package dev.legate.cli.transfer;

import com.google.common.base.Splitter;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.transfer.ImportSources.Source;
import dev.legate.core.number.ReviewNumbers;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the issue and review numbers of the old host, which new reviews must not reuse.
 *
 * @param issueApi the old host's GitHub API, if the operator has named it
 * @param statedNumber the highest number according to the operator, or 0
 */
record HostNumbers(@Nullable RestClient issueApi, int statedNumber) {
  /** Returns the highest number in each of Legate's ranges, in ascending order. */
  List<Integer> listLastNumbers(Source source, ImportPlan plan, HistorySummary summary) {
    SortedMap<Integer, Integer> lastNumbersByRange = new TreeMap<>();
    Stream.concat(
            plan.reviewNumbers().stream(),
            Stream.of(statedNumber, summary.lastMentionedNumber(), fetchLastIssueNumber(source)))
        .filter(number -> number > 0)
        .forEach(number ->
            lastNumbersByRange.merge(ReviewNumbers.getRangeIndex(number), number, Math::max));
    return List.copyOf(lastNumbersByRange.values());
  }

  private int fetchLastIssueNumber(Source source) {
    if (issueApi == null) {
      return 0;
    }
    List<String> segments =
        Splitter.onPattern("[/:]")
            .omitEmptyStrings()
            .splitToList(source.location().replaceFirst("\\.git/*$", ""));
    if (segments.size() < 2) {
      throw new CommandException("--issues-from needs a source that ends in OWNER/NAME");
    }
    String path =
        "%s/repos/%s/%s/issues?state=all&direction=desc&per_page=100&sort="
            .formatted(
                issueApi.baseUrl().getRawPath().replaceFirst("/+$", ""),
                RestClient.encode(segments.get(segments.size() - 2)),
                RestClient.encode(segments.getLast()));
    // An issue that was transferred has a new number, but its old time of creation.
    return Stream.of("created", "updated")
        .flatMap(order -> issueApi.get(path + order).valueStream())
        .mapToInt(issue -> issue.required("number").asInt())
        .max()
        .orElse(0);
  }
}

package dev.legate.testing.benchmark.federation;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import dev.legate.testing.client.StockGit;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** A branch that one of GitHub's merge commits names, and the author of its last commit. */
record MergedBranch(String repositoryOwner, String name, String author) {
  private static final Pattern LOG_LINE =
      Pattern.compile(
          "(?md)^(\\w+)\t\\w* ?(\\w*).*?\t(.*?)\t(?:Merge pull request #\\d+ from ([^/ ]+)/(\\S+))?");

  /** Returns the last {@code count} branches, oldest first, without those of forks. */
  static List<MergedBranch> readLatest(Path repository, int count) {
    String log =
        StockGit.inDirectory(repository)
            .run("log", "--max-count=12000", "--format=%H%x09%P%x09%an%x09%s")
            .stdout();
    List<MatchResult> commits = LOG_LINE.matcher(log).results().toList();
    Map<String, String> authorsById =
        commits.stream().collect(toMap(commit -> commit.group(1), commit -> commit.group(3)));
    Map<String, List<MergedBranch>> branchesByOwner =
        commits.stream()
            .filter(commit -> commit.group(5) != null && authorsById.containsKey(commit.group(2)))
            .map(commit ->
                new MergedBranch(
                    commit.group(4),
                    commit.group(5),
                    authorsById.getOrDefault(commit.group(2), "")))
            .collect(groupingBy(MergedBranch::repositoryOwner));
    Set<String> names = new HashSet<>();
    return Collections.max(branchesByOwner.values(), Comparator.comparingInt(List::size)).stream()
        .filter(branch -> names.add(branch.name()))
        .limit(count)
        .toList()
        .reversed();
  }

  String classifyName() {
    if (name.matches("(dependabot|renovate)/.*")) {
      return "bot/...";
    }
    if (name.matches("[A-Za-z]+[-_]\\d+.*")) {
      return "TICKET-1...";
    }
    return name.contains("/") ? "directory/..." : "plain words";
  }
}

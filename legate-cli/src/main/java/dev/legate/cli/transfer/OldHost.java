package dev.legate.cli.transfer;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import dev.legate.cli.CommandException;
import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.transfer.ImportSources.Source;
import dev.legate.cli.transfer.gerrit.GerritSites;
import dev.legate.cli.transfer.gerrit.ProjectConfig;
import dev.legate.cli.transfer.github.GitHubAccess;
import dev.legate.cli.transfer.github.GitHubApi;
import dev.legate.cli.transfer.github.GitHubRepository;
import dev.legate.cli.transfer.github.GitHubUsers;
import dev.legate.cli.transfer.host.AccessPlan;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.ref.RefNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the operator has told an import about the host of its sources.
 *
 * @param githubUsers present if {@code github} is also the source of reviews
 * @param statedNumber the highest issue or review number
 */
record OldHost(
    Optional<GitHubApi> github,
    Optional<GitHubUsers> githubUsers,
    GerritSites gerritSites,
    @Nullable Integer statedNumber) {
  /** The last two segments of a source's path name it, unless it is a local copy elsewhere. */
  Optional<GitHubRepository> openRepository(Source source) {
    List<String> segments =
        Splitter.onPattern("[/:]")
            .omitEmptyStrings()
            .splitToList(source.location().replaceFirst("\\.git/*$", ""));
    List<ProjectName> names = new ArrayList<>();
    if (segments.size() >= 2) {
      names.add(new ProjectName(segments.get(segments.size() - 2), segments.getLast()));
    }
    if (names.isEmpty() || !source.isHosted()) {
      names.add(source.project());
    }
    return github.map(api -> new GitHubRepository(api, names.stream().distinct().toList()));
  }

  /** Returns empty for a source that is neither Gerrit's nor read from a GitHub API. */
  Optional<AccessPlan> findAccessPlan(
      Source source, Optional<GitHubRepository> repository, RepositoryCopier.Copy copy) {
    Optional<AccessPlan> plan = readAccessPlan(source, repository, copy);
    plan.ifPresent(found ->
        found.protectLaterVersions(
            copy.refs().idsByName().keySet().stream()
                .filter(RefNames::isBranch)
                .map(RefNames::shortenBranch)
                .toList()));
    return plan;
  }

  private Optional<AccessPlan> readAccessPlan(
      Source source, Optional<GitHubRepository> repository, RepositoryCopier.Copy copy) {
    if (repository.isPresent() && githubUsers.isPresent()) {
      return Optional.of(GitHubAccess.readPlan(repository.get(), githubUsers.get()));
    }
    Optional<ProjectConfig> config = Optional.ofNullable(copy.summary().gerritConfig());
    // Other hosts have that ref too. A Gerrit project with no text in it inherits all its rules.
    boolean hasGerritConfig =
        config.isPresent()
            && (!config.get().text().isEmpty() || gerritSites.hasSite(source.findDirectory()));
    if (!hasGerritConfig && !copy.refs().hasNoteDbRefs()) {
      return Optional.empty();
    }
    List<String> branchRefs =
        Stream.concat(copy.refs().idsByName().keySet().stream(), copy.refs().headTarget().stream())
            .filter(RefNames::isBranch)
            .distinct()
            .toList();
    return Optional.of(
        gerritSites.readPlan(
            source.findDirectory(),
            config,
            branchRefs,
            Sets.union(copy.refs().idsByName().keySet(), copy.summary().changeTargets())));
  }

  /** Refuses a source whose host may have issues, unless their highest number can be had. */
  void requireKnownNumbers(Source source, RemoteRefs refs) {
    // Gerrit and Legate have no issues, so their refs show every number.
    boolean mayHaveIssues =
        !refs.hasPrefix(RefNames.CHANGES_PREFIX)
            && !refs.hasPrefix(RefNames.GERRIT_CONFIG)
            && (source.isHosted()
                || refs.hasPrefix(RefNames.PULL_PREFIX)
                || refs.hasPrefix("refs/merge-requests/"));
    if (mayHaveIssues && github.isEmpty() && statedNumber == null) {
      throw new CommandException(
          "the old host may have issues, whose numbers new reviews would reuse; pass --reviews-from, --issues-from, or --last-number (0 for none)");
    }
  }

  /** Returns the highest of the known numbers in each of Legate's ranges, in ascending order. */
  List<Integer> listLastNumbers(ImportPlan plan, HistorySummary summary, int lastIssueNumber) {
    SortedMap<Integer, Integer> lastNumbersByRange = new TreeMap<>();
    Stream.concat(
            plan.reviewNumbers().stream(),
            Stream.of(
                requireNonNullElse(statedNumber, 0),
                summary.lastMentionedNumber(),
                lastIssueNumber))
        .filter(number -> number > 0)
        .forEach(number ->
            lastNumbersByRange.merge(ReviewNumbers.getRangeIndex(number), number, Math::max));
    return List.copyOf(lastNumbersByRange.values());
  }
}

package dev.legate.cli.transfer.gerrit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSet;
import com.google.common.hash.Hashing;
import dev.legate.cli.CommandException;
import dev.legate.cli.transfer.host.AccessPlan;
import dev.legate.cli.transfer.host.GitProcess;
import dev.legate.cli.transfer.host.UserMap;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Finds the Gerrit installation of each source, and reads each once. Thread-safe. */
public final class GerritSites {
  private static final ImmutableSet<String> OWN_REPOSITORIES =
      ImmutableSet.of("All-Projects.git", "All-Users.git");

  private final GitProcess git;
  private final UserMap userMap;
  private final Optional<String> statedRoot;
  private final Map<String, GerritSite> sitesByRoot = new ConcurrentHashMap<>();

  /** {@code git} runs in the work directory. */
  public GerritSites(GitProcess git, UserMap userMap, Optional<String> statedRoot) {
    this.git = git;
    this.userMap = userMap;
    this.statedRoot = statedRoot;
  }

  /** Returns the directory of Gerrit's repositories, if {@code repository} is below one. */
  private static Optional<Path> findRoot(Path repository) {
    return Stream.iterate(repository.getParent(), Objects::nonNull, Path::getParent)
        .filter(directory ->
            OWN_REPOSITORIES.stream().map(directory::resolve).allMatch(Files::isDirectory))
        .findFirst();
  }

  /** Returns whether {@code repository} holds Gerrit's own data, instead of a project. */
  public static boolean isOwnRepository(Path repository) {
    return OWN_REPOSITORIES.contains(String.valueOf(repository.getFileName()));
  }

  /** {@code repository} is empty for a URL. */
  public GerritAccounts getAccounts(Optional<Path> repository) {
    return new GerritAccounts(
        userMap, findSite(repository).map(GerritSite::getProfiles).orElse(Map.of()));
  }

  /** {@code config} is the project's own, unless the operator cannot read it. */
  public AccessPlan readPlan(
      Optional<Path> repository,
      Optional<ProjectConfig> config,
      List<String> branchRefs,
      Set<String> allRefs) {
    Optional<GerritSite> site = findSite(repository);
    List<ProjectConfig> configs = new ArrayList<>();
    Set<String> parents = new HashSet<>();
    Optional<ProjectConfig> next = config;
    while (next.isPresent()) {
      configs.add(next.get());
      String parent =
          requireNonNullElse(
              next.get().parse().getString("access", null, "inheritFrom"), "All-Projects");
      if (parents.contains("All-Projects")) {
        break;
      }
      if (!parents.add(parent) || !parent.matches("(?:[^/.][^/]*/)*[^/.][^/]*")) {
        throw new CommandException(
            "the project inherits from %s, which is invalid or a cycle".formatted(parent));
      }
      next = site.flatMap(found -> found.findConfig(parent));
    }
    return new GerritAccess(configs, site, getAccounts(repository))
        .translateRights(branchRefs, allRefs, /* complete= */ next.isPresent());
  }

  /** Returns whether {@code repository} belongs to a known Gerrit installation. */
  public boolean hasSite(Optional<Path> repository) {
    return findSite(repository).isPresent();
  }

  private Optional<GerritSite> findSite(Optional<Path> repository) {
    return statedRoot
        .or(() -> repository.flatMap(GerritSites::findRoot).map(Path::toString))
        .map(root -> sitesByRoot.computeIfAbsent(root, this::openSite));
  }

  private GerritSite openSite(String root) {
    String name = "gerrit-" + Hashing.farmHashFingerprint64().hashString(root, UTF_8);
    git.run("init", "--quiet", "--bare", name);
    return new GerritSite(
        git.inDirectory(git.directory().resolve(name)), CharMatcher.is('/').trimTrailingFrom(root));
  }
}

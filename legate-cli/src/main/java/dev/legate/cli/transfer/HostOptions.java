package dev.legate.cli.transfer;

import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.cli.transfer.gerrit.GerritSites;
import dev.legate.cli.transfer.github.GitHubApi;
import dev.legate.cli.transfer.github.GitHubUsers;
import dev.legate.cli.transfer.host.GitProcess;
import dev.legate.cli.transfer.host.UserMap;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code legate project import} that describe the old host. */
final class HostOptions {
  @Option(
      names = "--reviews-from",
      paramLabel = "URL",
      description =
          "The old host's GitHub API, to import pull requests from. Reads LEGATE_SOURCE_TOKEN.")
  private @Nullable URI reviewApiUrl;

  @Option(
      names = "--issues-from",
      paramLabel = "URL",
      description = "Like --reviews-from, but only to skip the numbers of its issues.")
  private @Nullable URI issueApiUrl;

  @Option(
      names = "--last-number",
      paramLabel = "N",
      description = "The old host's highest issue or review number, which new reviews skip, or 0.")
  private @Nullable Integer lastNumber;

  @Option(
      names = "--user-map",
      paramLabel = "FILE",
      description = "A file of lines OLD_ACCOUNT LOGIN.")
  private @Nullable Path userMapFile;

  @Option(
      names = "--gerrit-root",
      paramLabel = "URL",
      description = "The URL or directory that has Gerrit's All-Projects and All-Users.")
  private @Nullable String gerritRoot;

  boolean readsPullRequests() {
    return reviewApiUrl != null;
  }

  /** Refuses a login that {@code api} does not know, before anything is imported without it. */
  UserMap readUserMap(RestClient api) {
    UserMap userMap = userMapFile == null ? UserMap.EMPTY : UserMap.read(userMapFile);
    for (String login : new TreeSet<>(userMap.loginsByName().values())) {
      RestResponse response = api.send("GET", "/api/v3/users/" + RestClient.encode(login), null);
      if (response.status() == 404
          || !response.requireSuccess().json().path("type").asText().equals("User")) {
        throw new CommandException("--user-map names %s, which is no user".formatted(login));
      }
    }
    return userMap;
  }

  OldHost openHost(GitProcess git, UserMap userMap, Consumer<String> progress) {
    if (lastNumber != null && lastNumber < 0) {
      throw new CommandException("--last-number=%d must not be negative".formatted(lastNumber));
    }
    if (reviewApiUrl != null && issueApiUrl != null && !reviewApiUrl.equals(issueApiUrl)) {
      throw new CommandException("--reviews-from and --issues-from name different APIs");
    }
    Optional<GitHubApi> github =
        Optional.ofNullable(readsPullRequests() ? reviewApiUrl : issueApiUrl)
            .map(url -> new GitHubApi(url, System.getenv("LEGATE_SOURCE_TOKEN"), progress));
    Optional<String> root =
        Optional.ofNullable(gerritRoot)
            .map(text -> text.contains(":") ? text : Path.of(text).toAbsolutePath().toString());
    return new OldHost(
        github,
        github.filter(_ -> readsPullRequests()).map(api -> new GitHubUsers(api, userMap)),
        new GerritSites(git, userMap, root),
        lastNumber);
  }
}

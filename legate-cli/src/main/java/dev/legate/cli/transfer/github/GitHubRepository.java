package dev.legate.cli.transfer.github;

import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import java.util.List;
import java.util.stream.Stream;

/** One repository in a GitHub API. Not thread-safe. */
public final class GitHubRepository {
  private final GitHubApi api;

  /** The first name is the right one once a request for it has not answered 404. */
  private List<ProjectName> names;

  /** {@code names} are the repository's possible names, the likely one first. */
  public GitHubRepository(GitHubApi api, List<ProjectName> names) {
    this.api = api;
    this.names = names;
  }

  /** Returns the highest number of an issue or pull request, or 0. */
  public int fetchLastNumber() {
    // An issue that was transferred has a new number, but its old time of creation.
    return Stream.of("created", "updated")
        .map(order -> send("/issues?state=all&direction=desc&per_page=100&sort=" + order))
        .flatMap(response -> response.requireSuccess().json().valueStream())
        .mapToInt(issue -> issue.required("number").asInt())
        .max()
        .orElse(0);
  }

  GitHubApi getApi() {
    return api;
  }

  ProjectName getName() {
    return names.getFirst();
  }

  /** {@code path} is relative to the repository's. */
  RestResponse send(String path) {
    while (true) {
      RestResponse response =
          api.send(
              "/repos/%s/%s%s"
                  .formatted(
                      RestClient.encode(getName().owner()),
                      RestClient.encode(getName().name()),
                      path));
      if (response.status() != 404 || names.size() == 1) {
        names = names.subList(0, 1);
        return response;
      }
      names = names.subList(1, names.size());
    }
  }
}

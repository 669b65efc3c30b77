package dev.legate.cli.transfer.github;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.cli.transfer.host.AccessPlan.Group;
import dev.legate.cli.transfer.host.UserMap;
import dev.legate.server.transfer.SourceReview.User;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Names GitHub's accounts. It asks once for each team, and for the address of each account. */
public final class GitHubUsers {
  private final GitHubApi api;
  private final UserMap userMap;
  private final Map<String, User> usersByLogin = new ConcurrentHashMap<>();

  private final Map<String, Group> groupsById = new ConcurrentHashMap<>();
  private final Map<String, String> permissionsByOrganization = new ConcurrentHashMap<>();

  public GitHubUsers(GitHubApi api, UserMap userMap) {
    this.api = api;
    this.userMap = userMap;
  }

  String computeDigest() {
    return userMap.computeDigest();
  }

  /** {@code account} is null in JSON if it was deleted. */
  User getUser(JsonNode account) {
    String login = account.path("login").asText("");
    if (login.isEmpty()) {
      return new User("ghost", "", "");
    }
    User user = usersByLogin.get(login);
    if (user == null) {
      String email = userMap.findLogin(login).isPresent() ? "" : fetchEmail(login);
      user = new User(login, email, userMap.findLogin(login, email).orElse(""));
      usersByLogin.put(login, user);
    }
    return user;
  }

  /** The members of a team include those of its child teams. */
  Group getGroup(String organization, JsonNode team) {
    String slug = team.required("slug").asText();
    return groupsById.computeIfAbsent(
        organization + "/" + slug,
        id -> {
          RestResponse members =
              api.send(
                  "/orgs/%s/teams/%s/members?per_page=100"
                      .formatted(RestClient.encode(organization), RestClient.encode(slug)));
          // CODEOWNERS names a team by its slug, which a name that equals it keeps.
          return new Group(id, slug, api.listItems(members).stream().map(this::getUser).toList());
        });
  }

  /** Returns what every member of an organization may do in all of its repositories. */
  Optional<String> findBasePermission(String owner) {
    return Optional.of(
            permissionsByOrganization.computeIfAbsent(
                owner,
                _ -> {
                  RestResponse response = api.send("/orgs/" + RestClient.encode(owner));
                  return GitHubAccess.isDenied(response)
                      ? "none"
                      : response
                          .requireSuccess()
                          .json()
                          .path("default_repository_permission")
                          .asText("none");
                }))
        .filter(permission -> !permission.equals("none"));
  }

  private String fetchEmail(String login) {
    RestResponse response = api.send("/users/" + RestClient.encode(login));
    return response.status() == 404
        ? ""
        : response.requireSuccess().json().path("email").asText("");
  }
}

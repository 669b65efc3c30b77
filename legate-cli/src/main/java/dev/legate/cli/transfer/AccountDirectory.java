package dev.legate.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.cli.transfer.host.AccessPlan.Group;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.server.transfer.SourceReview.User;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Finds the accounts of the old host's users, and creates its groups as teams, once for each run.
 */
final class AccountDirectory {
  private static final String DESCRIPTION_PREFIX = "Imported from ";

  /** {@code imported} is false for a team that existed before, whose members stay as they are. */
  record Team(String slug, boolean imported) {}

  private final RestClient api;
  private final Map<String, Optional<String>> loginsByEmail = new ConcurrentHashMap<>();
  private final Map<List<String>, Team> teams = new HashMap<>();

  AccountDirectory(RestClient api) {
    this.api = api;
  }

  String getOwnLogin() {
    return api.get("/api/v3/user").path("login").asText();
  }

  Optional<String> findLogin(User user) {
    if (!user.login().isEmpty() || user.email().isEmpty()) {
      return Optional.of(user.login()).filter(login -> !login.isEmpty());
    }
    return loginsByEmail.computeIfAbsent(
        user.email(),
        email ->
            api
                .get("/api/legate/v1/users?email=" + RestClient.encode(email))
                .findValuesAsText("login")
                .stream()
                .findFirst());
  }

  synchronized Team importTeam(ProjectName project, Group group) {
    return teams.computeIfAbsent(
        List.of(CatalogNames.normalize(project.owner()), group.id()),
        _ -> writeTeam(project, group));
  }

  private Team writeTeam(ProjectName project, Group group) {
    String teamsPath = "/api/v3/orgs/%s/teams".formatted(RestClient.encode(project.owner()));
    String description = DESCRIPTION_PREFIX + group.id();
    List<JsonNode> existing = api.getAllPages(teamsPath).valueStream().toList();
    JsonNode team =
        Stream.concat(
                existing.stream()
                    .filter(other -> other.path("description").asText().equals(description)),
                existing.stream()
                    .filter(other ->
                        other.path("name").asText().equalsIgnoreCase(group.name())
                            && !other.path("description").asText().startsWith(DESCRIPTION_PREFIX)))
            .findFirst()
            .orElseGet(() -> createTeam(teamsPath, group, description));
    String slug = team.path("slug").asText();
    if (!team.path("description").asText().equals(description)) {
      return new Team(slug, /* imported= */ false);
    }
    Map<String, Object> memberships = new TreeMap<>();
    for (User member : group.members()) {
      findLogin(member)
          .ifPresent(login ->
              memberships.put("%s/%s/memberships/%s".formatted(teamsPath, slug, login), Map.of()));
    }
    new AppliedSettings(
            api,
            ImportApi.formatPath(project) + "/applied-access?team=" + slug,
            "%s/%s/memberships".formatted(teamsPath, slug))
        .applySettings(
            memberships,
            /* readParts= */ Set.of(),
            api::put,
            path -> {
              deleteIfPresent(api, path);
              return true;
            });
    return new Team(slug, /* imported= */ true);
  }

  static void deleteIfPresent(RestClient api, String path) {
    RestResponse response = api.send("DELETE", path, null);
    if (response.status() != 404) {
      response.requireSuccess();
    }
  }

  /** Adds a suffix to a name whose slug is taken or empty, as for a name in another script. */
  private JsonNode createTeam(String teamsPath, Group group, String description) {
    RestResponse response =
        api.send("POST", teamsPath, Map.of("name", group.name(), "description", description));
    if (response.status() != 422) {
      return response.requireSuccess().json();
    }
    String name =
        Ascii.truncate(group.name(), 60, "")
            + " "
            + Hashing.murmur3_32_fixed().hashString(group.id(), UTF_8);
    return api.post(teamsPath, Map.of("name", name, "description", description));
  }
}

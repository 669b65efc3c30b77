package dev.legate.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.core.ref.RefNames;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The requests of an import about its project, apart from those for refs and reviews. */
record ImportApi(RestClient api, ProjectName project) {
  static String formatPath(ProjectName project) {
    return "/api/legate/v1/repos/%s/%s"
        .formatted(RestClient.encode(project.owner()), RestClient.encode(project.name()));
  }

  /** Returns the project, unless it is missing. */
  Optional<JsonNode> findProject() {
    RestResponse response = api.send("GET", project.toApiPath(), null);
    if (response.status() == 404) {
      return Optional.empty();
    }
    JsonNode found = response.requireSuccess().json();
    String fullName = found.path("full_name").asText();
    if (!fullName.equalsIgnoreCase(project.owner() + "/" + project.name())) {
      throw new CommandException(
          "this is a former name of %s; name that project, or create a new one first"
              .formatted(fullName));
    }
    return Optional.of(found);
  }

  JsonNode createProject(String defaultBranch) {
    return api.post(
        "/api/legate/v1/repos",
        Map.of("owner", project.owner(), "name", project.name(), "default_branch", defaultBranch));
  }

  RemoteRefs listRefs(String url) throws IOException {
    requireNoAliases();
    RemoteRefs refs = RemoteRefs.listProject(api, url);
    return refs.headId().isPresent()
        ? refs
        : refs.withUnbornHead(
            RefNames.BRANCH_PREFIX + api.get(project.toApiPath()).path("default_branch").asText());
  }

  void setDefaultBranch(String branch) {
    api.patch(project.toApiPath(), Map.of("default_branch", branch));
  }

  /** With {@code confirm}, every site must have skipped the numbers. */
  void skipNumbers(List<Integer> lastNumbers, boolean confirm) {
    for (int number : lastNumbers) {
      api.post(
          formatPath(project) + "/review-numbers/skip",
          Map.of("through", number, "confirm", confirm));
    }
  }

  String getMirrorState() {
    return api.get(formatPath(project) + "/mirror").path("state").asText();
  }

  void setMirrorState(String state) {
    api.put(formatPath(project) + "/mirror", Map.of("state", state));
  }

  /** Returns the path of each pending purge of withheld changes. */
  List<String> listExpiringPurges() {
    String path = formatPath(project) + "/purges";
    return api.getAllPages(path)
        .valueStream()
        .filter(purge -> purge.path("expires").asBoolean())
        .map(purge -> path + "/" + purge.path("objectId").asText())
        .toList();
  }

  /** An alias shows the importing user other branches than anybody else's clone gets. */
  private void requireNoAliases() {
    JsonNode aliases = api.get(formatPath(project) + "/aliases");
    if (!aliases.isEmpty()) {
      throw new CommandException(
          "your branch %s is stored as %s; wait until it has its name, or dismiss its alias"
              .formatted(aliases.at("/0/name").asText(), aliases.at("/0/storedName").asText()));
    }
  }
}

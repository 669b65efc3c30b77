package dev.legate.cli.catalog;

import static dev.legate.cli.client.RestClient.encode;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.Column;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate team} commands. */
@Command(name = "team", description = "Manage teams, their members and their projects.")
public final class TeamCommand {
  private static final String TEAM_LABEL = "ORG/TEAM";

  /** The options that {@code create} and {@code edit} share. An absent one changes nothing. */
  static final class Settings {
    @Option(names = "--description", paramLabel = "TEXT")
    private @Nullable String description;

    @Option(
        names = "--external-group",
        paramLabel = "GROUP",
        description = "The identity provider's group, which each sign-in mirrors.")
    private @Nullable String externalGroup;

    Map<String, @Nullable String> toBody(@Nullable String name) {
      Map<String, @Nullable String> body = new HashMap<>();
      body.put("name", name);
      body.put("description", description);
      body.put("external_group", externalGroup);
      return body;
    }
  }

  @Command(name = "list", description = "List an organization's teams.")
  void listTeams(@Mixin ClientOptions options, @Parameters(paramLabel = "ORG") String login) {
    options.printTable(
        options.createClient().getAllPages(OrganizationCommand.toApiPath(login) + "/teams"),
        Column.of("TEAM", "/slug"),
        Column.of("NAME", "/name"),
        Column.of("DESCRIPTION", "/description"));
  }

  @Command(name = "create", description = "Create a team.")
  void createTeam(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ORG/NAME") String team,
      @Mixin Settings settings) {
    List<String> parts = splitName(team);
    JsonNode created =
        options
            .createClient()
            .post(
                OrganizationCommand.toApiPath(parts.getFirst()) + "/teams",
                settings.toBody(parts.getLast()));
    options.printResult(
        created, "Created team %s/%s".formatted(parts.getFirst(), created.path("slug").asText()));
  }

  @Command(name = "edit", description = "Change a team's name, description or group.")
  void editTeam(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = TEAM_LABEL) String team,
      @Option(names = "--name", paramLabel = "TEXT") @Nullable String name,
      @Mixin Settings settings) {
    JsonNode updated = options.createClient().patch(toApiPath(team), settings.toBody(name));
    options.printResult(
        updated,
        "Updated team %s/%s".formatted(splitName(team).getFirst(), updated.path("slug").asText()));
  }

  @Command(name = "delete", description = "Delete a team and its grants.")
  void deleteTeam(@Mixin ClientOptions options, @Parameters(paramLabel = TEAM_LABEL) String team) {
    options.printResult(options.createClient().delete(toApiPath(team)), "Deleted team " + team);
  }

  @Command(name = "members", description = "List a team's members.")
  void listMembers(@Mixin ClientOptions options, @Parameters(paramLabel = TEAM_LABEL) String team) {
    options.printTable(
        options.createClient().getAllPages(toApiPath(team) + "/members"),
        Column.of("LOGIN", "/login"));
  }

  @Command(name = "add-member", description = "Add a user to a team and to its organization.")
  void addMember(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = TEAM_LABEL) String team,
      @Parameters(paramLabel = "LOGIN") String login) {
    options.printResult(
        options.createClient().put(toApiPath(team) + "/memberships/" + encode(login), Map.of()),
        "Added %s to %s".formatted(login, team));
  }

  @Command(name = "remove-member", description = "Remove a user from a team.")
  void removeMember(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = TEAM_LABEL) String team,
      @Parameters(paramLabel = "LOGIN") String login) {
    options.printResult(
        options.createClient().delete(toApiPath(team) + "/memberships/" + encode(login)),
        "Removed %s from %s".formatted(login, team));
  }

  @Command(name = "projects", description = "List the projects in which a team has a permission.")
  void listProjects(
      @Mixin ClientOptions options, @Parameters(paramLabel = TEAM_LABEL) String team) {
    options.printTable(
        options.createClient().getAllPages(toApiPath(team) + "/repos"),
        Column.of("PROJECT", "/full_name"));
  }

  @Command(name = "grant", description = "Set a team's permission in a project.")
  void grantPermission(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = TEAM_LABEL) String team,
      @Parameters(paramLabel = "OWNER/NAME") String project,
      @Parameters(paramLabel = "read|write|admin") String permission) {
    options.printResult(
        options.createClient().put(toGrantPath(team, project), Map.of("permission", permission)),
        "Granted %s permission in %s to %s".formatted(permission, project, team));
  }

  @Command(name = "revoke", description = "Remove a team's permission in a project.")
  void revokePermission(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = TEAM_LABEL) String team,
      @Parameters(paramLabel = "OWNER/NAME") String project) {
    options.printResult(
        options.createClient().delete(toGrantPath(team, project)),
        "Removed the permission of %s in %s".formatted(team, project));
  }

  private static String toGrantPath(String team, String project) {
    ProjectName name = ProjectName.parse(project);
    return toApiPath(team) + "/repos/" + encode(name.owner()) + "/" + encode(name.name());
  }

  private static String toApiPath(String team) {
    List<String> parts = splitName(team);
    return OrganizationCommand.toApiPath(parts.getFirst()) + "/teams/" + encode(parts.getLast());
  }

  private static List<String> splitName(String team) {
    List<String> parts = Splitter.on('/').limit(2).splitToList(team);
    if (parts.size() != 2 || parts.contains("")) {
      throw new CommandException("A team is named ORG/TEAM, but the argument is " + team);
    }
    return parts;
  }
}

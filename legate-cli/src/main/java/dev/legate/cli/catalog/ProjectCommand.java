package dev.legate.cli.catalog;

import static dev.legate.cli.client.RestClient.encode;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.Column;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.transfer.ExportCommand;
import dev.legate.cli.transfer.ImportCommand;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate project} commands. */
@Command(
    name = "project",
    description = "Manage projects.",
    subcommands = {ImportCommand.class, ExportCommand.class, DisconnectedMergesCommand.class})
public final class ProjectCommand {
  private static final String NAME_LABEL = "OWNER/NAME";
  private static final String DELETED_PATH = "/api/legate/v1/deleted-repos";
  private static final Duration MOVE_POLL_INTERVAL = Duration.ofMillis(250);

  @Command(name = "list", description = "List the projects that you can read.")
  void listProjects(@Mixin ClientOptions options) {
    options.printTable(
        options.createClient().getAllPages("/api/v3/user/repos"),
        Column.of("PROJECT", "/full_name"),
        Column.of("VISIBILITY", "/visibility"),
        Column.of("ARCHIVED", "/archived"),
        Column.of("DESCRIPTION", "/description"));
  }

  @Command(name = "create", description = "Create an empty project.")
  void createProject(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = NAME_LABEL) String fullName,
      @Option(names = "--description", paramLabel = "TEXT", defaultValue = "") String description,
      @Option(names = "--internal", description = "Let every user read it.") boolean internal) {
    ProjectName name = ProjectName.parse(fullName);
    JsonNode project =
        options
            .createClient()
            .post(
                "/api/legate/v1/repos",
                Map.of(
                    "owner",
                    name.owner(),
                    "name",
                    name.name(),
                    "description",
                    description,
                    "private",
                    !internal));
    options.printResult(project, project.path("clone_url").asText());
  }

  @Command(name = "list-deleted", description = "List the projects that can be restored.")
  void listDeletedProjects(@Mixin ClientOptions options) {
    options.printTable(
        options.createClient().getAllPages(DELETED_PATH),
        Column.of("ID", "/id"),
        Column.of("PROJECT", "/full_name"),
        Column.of("DESCRIPTION", "/description"));
  }

  @Command(name = "restore", description = "Bring a deleted project back, as an archived one.")
  void restoreProject(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ID", description = "From list-deleted.") long id) {
    JsonNode project = options.createClient().post(DELETED_PATH + "/" + id + "/restore", null);
    String fullName = project.path("full_name").asText();
    options.printResult(
        project,
        "Restored %s. To accept pushes, run: legate project unarchive %s"
            .formatted(fullName, fullName));
  }

  @Command(name = "grant", description = "Set a user's permission in a project.")
  void grantPermission(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = NAME_LABEL) String fullName,
      @Parameters(paramLabel = "LOGIN") String login,
      @Parameters(paramLabel = "read|write|admin") String permission) {
    options.printResult(
        options
            .createClient()
            .put(getCollaboratorPath(fullName, login), Map.of("permission", permission)),
        "Granted %s permission in %s to %s".formatted(permission, fullName, login));
  }

  @Command(name = "revoke", description = "Remove a user's own grant; those of teams remain.")
  void revokePermission(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = NAME_LABEL) String fullName,
      @Parameters(paramLabel = "LOGIN") String login) {
    options.printResult(
        options.createClient().delete(getCollaboratorPath(fullName, login)),
        "Removed %s from %s".formatted(login, fullName));
  }

  @Command(
      name = "rename",
      description = "Rename a project. The old name keeps working until it is released.")
  void renameProject(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = NAME_LABEL) String fullName,
      @Parameters(paramLabel = "NEW_NAME") String newName) {
    JsonNode project = updateProject(options, fullName, Map.of("name", newName));
    options.printResult(project, "Renamed to " + project.path("full_name").asText());
  }

  @Command(
      name = "release-name",
      description =
          "Let another project take a former name. Clones that use it no longer reach this one.")
  void releaseFormerName(
      @Mixin ClientOptions options, @Parameters(paramLabel = "OWNER/FORMER_NAME") String fullName) {
    RestClient client = options.createClient();
    ProjectName name = ProjectName.parse(fullName);
    String currentName = client.get(name.toApiPath()).path("full_name").asText();
    options.printResult(
        client.delete(
            "/api/legate/v1/repos/%s/former-names/%s/%s"
                .formatted(currentName, encode(name.owner()), encode(name.name()))),
        "Released %s, a former name of %s".formatted(fullName, currentName));
  }

  @Command(name = "archive", description = "Make a project read-only at every site.")
  void archiveProject(
      @Mixin ClientOptions options, @Parameters(paramLabel = NAME_LABEL) String fullName) {
    JsonNode project = updateProject(options, fullName, Map.of("archived", true));
    options.printResult(
        project,
        project.path("archived").asBoolean()
            ? "Archived " + fullName
            : "Archiving " + fullName + " completes when every site has confirmed it");
  }

  @Command(name = "unarchive", description = "Make an archived project writable again.")
  void unarchiveProject(
      @Mixin ClientOptions options, @Parameters(paramLabel = NAME_LABEL) String fullName) {
    options.printResult(
        updateProject(options, fullName, Map.of("archived", false)), "Unarchived " + fullName);
  }

  @Command(name = "delete", description = "Delete a project with its reviews.")
  void deleteProject(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = NAME_LABEL) String fullName,
      @Option(names = "--yes", description = "Confirm the deletion.") boolean confirmed) {
    if (!confirmed) {
      throw new CommandException("Deleting " + fullName + " cannot be undone; confirm with --yes");
    }
    options.printResult(
        options.createClient().delete(ProjectName.parse(fullName).toApiPath()),
        "Deleted " + fullName);
  }

  @Command(
      name = "move",
      description = "Move a project to another shard with the same nodes, while it keeps serving.")
  void moveProject(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = NAME_LABEL) String fullName,
      @Option(names = "--shard", required = true, paramLabel = "ID") int shardId)
      throws InterruptedException {
    RestClient client = options.createClient();
    long projectId = client.get(ProjectName.parse(fullName).toApiPath()).path("id").asLong();
    while (true) {
      JsonNode move =
          client.post(
              "/api/legate/v1/project-moves", Map.of("project_id", projectId, "shard", shardId));
      if (move.path("finished").asBoolean()) {
        options.printResult(move, "%s is in shard %d".formatted(fullName, shardId));
        return;
      }
      Thread.sleep(MOVE_POLL_INTERVAL);
    }
  }

  private static JsonNode updateProject(
      ClientOptions options, String fullName, Map<String, ?> settings) {
    return options.createClient().patch(ProjectName.parse(fullName).toApiPath(), settings);
  }

  private static String getCollaboratorPath(String fullName, String login) {
    return ProjectName.parse(fullName).toApiPath() + "/collaborators/" + encode(login);
  }
}

package dev.legate.cli.review;

import static java.util.Objects.requireNonNullElse;

import dev.legate.cli.CommandException;
import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.client.RestClient;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects the project of a review command: by name, or from the clone in the current directory. */
final class ProjectOptions {
  @Option(
      names = {"-p", "--project"},
      paramLabel = "OWNER/NAME",
      description = "Default: the project of the current clone.")
  private @Nullable String fullName;

  @Option(
      names = "--remote",
      paramLabel = "NAME",
      description = "The clone's remote. Default: origin.")
  private @Nullable String remote;

  WorkingCopy getWorkingCopy() {
    return new WorkingCopy(requireNonNullElse(remote, "origin"));
  }

  Optional<ProjectName> findProject() {
    return Optional.ofNullable(fullName).map(ProjectName::parse).or(getWorkingCopy()::findProject);
  }

  ProjectName getProject() {
    return findProject()
        .orElseThrow(() ->
            new CommandException(
                "The current directory is not a clone of a project; pass --project OWNER/NAME"));
  }

  String getPullPath(int number) {
    return getProject().toApiPath() + "/pulls/" + number;
  }

  String getIssuePath(int number) {
    return getProject().toApiPath() + "/issues/" + number;
  }

  String getReviewPath(int number) {
    ProjectName project = getProject();
    return "/api/legate/v1/repos/%s/%s/reviews/%s"
        .formatted(RestClient.encode(project.owner()), RestClient.encode(project.name()), number);
  }
}

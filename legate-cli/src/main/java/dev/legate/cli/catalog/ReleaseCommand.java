package dev.legate.cli.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.Column;
import dev.legate.cli.client.RestClient;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate release} commands. */
@Command(name = "release", description = "Create tags and releases without a clone.")
public final class ReleaseCommand {
  private static final String PROJECT_LABEL = "OWNER/NAME";

  @Command(name = "list", description = "List a project's releases.")
  void listReleases(
      @Mixin ClientOptions options, @Parameters(paramLabel = PROJECT_LABEL) String project) {
    options.printTable(
        options.createClient().getAllPages(ProjectName.parse(project).toApiPath() + "/releases"),
        Column.of("TAG", "/tag_name"),
        Column.of("TITLE", "/name"),
        Column.of("PUBLISHED", "/published_at"));
  }

  @Command(name = "create", description = "Publish a release, and create its tag if necessary.")
  void createRelease(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = PROJECT_LABEL) String project,
      @Parameters(paramLabel = "TAG") String tag,
      @Option(
              names = "--target",
              paramLabel = "REVISION",
              defaultValue = "",
              description = "What a new tag names. Default: the default branch.")
          String target,
      @Option(names = "--title", paramLabel = "TEXT", defaultValue = "") String title,
      @Option(names = "--notes", paramLabel = "TEXT", defaultValue = "") String notes,
      @Option(names = "--prerelease") boolean prerelease) {
    JsonNode release =
        options
            .createClient()
            .post(
                ProjectName.parse(project).toApiPath() + "/releases",
                Map.of(
                    "tag_name", tag,
                    "target_commitish", target,
                    "name", title,
                    "body", notes,
                    "prerelease", prerelease));
    options.printResult(release, release.path("html_url").asText());
  }

  @Command(name = "create-tag", description = "Create a lightweight tag without a release.")
  void createTag(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = PROJECT_LABEL) String project,
      @Parameters(paramLabel = "TAG") String tag,
      @Parameters(paramLabel = "REVISION") String revision) {
    RestClient client = options.createClient();
    String path = ProjectName.parse(project).toApiPath();
    String commitId =
        client.get(path + "/commits/" + RestClient.encode(revision)).path("sha").asText();
    options.printResult(
        client.post(path + "/git/refs", Map.of("ref", "refs/tags/" + tag, "sha", commitId)),
        "Tagged %s as %s".formatted(commitId, tag));
  }
}

package dev.legate.cli.review;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.RestClient;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code legate review create} command. */
@Command(name = "create", description = "Push the current branch and open a review of it.")
final class CreateCommand implements Runnable {
  @Mixin private final ClientOptions options = new ClientOptions();
  @Mixin private final ProjectOptions project = new ProjectOptions();

  @Option(
      names = "--source",
      paramLabel = "BRANCH",
      description = "A branch that is already pushed, instead of the current one.")
  private @Nullable String source;

  @Option(
      names = "--target",
      paramLabel = "BRANCH",
      description = "Default: the project's default branch.")
  private @Nullable String target;

  @Option(
      names = "--title",
      paramLabel = "TEXT",
      description = "Default: the subject of the last commit.")
  private @Nullable String title;

  @Option(names = "--description", paramLabel = "TEXT", description = "Markdown.")
  private @Nullable String description;

  @Option(names = "--draft", description = "Open it as a draft.")
  private boolean draft;

  @Option(
      names = {"-r", "--reviewer"},
      paramLabel = "LOGIN",
      split = ",",
      description = "Ask this user for a review.")
  private @Nullable List<String> reviewers;

  @Override
  public void run() {
    RestClient client = options.createClient();
    String path = project.getProject().toApiPath() + "/pulls";
    ObjectNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("head", source == null ? project.getWorkingCopy().pushCurrentBranch() : source)
            .put("base", target)
            .put("title", title)
            .put("body", description)
            .put("draft", draft)
            .putPOJO("reviewers", reviewers);
    JsonNode pull = client.post(path, body);
    options.printResult(pull, pull.path("html_url").asText());
  }
}

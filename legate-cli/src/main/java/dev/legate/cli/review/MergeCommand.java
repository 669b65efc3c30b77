package dev.legate.cli.review;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.RestClient;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate review merge} command. */
@Command(name = "merge", description = "Merge a review, now or when it is ready.")
final class MergeCommand implements Runnable {
  @Mixin private final ClientOptions options = new ClientOptions();
  @Mixin private final ProjectOptions project = new ProjectOptions();

  @Parameters(paramLabel = "NUMBER")
  private int number;

  @Option(
      names = "--method",
      paramLabel = "METHOD",
      description = "merge (the default), squash or rebase.")
  private @Nullable String method;

  @Option(
      names = "--commit",
      paramLabel = "SHA",
      description = "Refuse unless this is the review's head.")
  private @Nullable String commitId;

  @Option(names = "--delete-branch", description = "Delete the source branch.")
  private @Nullable Boolean deleteBranch;

  @Option(
      names = "--when-ready",
      description = "Merge this revision once the rules hold and the sites are connected.")
  private boolean whenReady;

  @Option(names = "--stack", description = "First merge the reviews that this one depends on.")
  private boolean stack;

  @Override
  public void run() {
    if (whenReady && stack) {
      throw new CommandException(
          "--when-ready applies to one review; run it for each review of the stack");
    }
    RestClient client = options.createClient();
    ObjectNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("merge_method", method)
            .put("sha", commitId)
            .put("delete_branch", deleteBranch);
    if (whenReady) {
      JsonNode review = client.put(project.getReviewPath(number) + "/auto-merge", body);
      options.printResult(
          review,
          "Revision %s of review #%d will merge when it is ready"
              .formatted(review.path("revision"), number));
    } else if (stack) {
      printStackResult(client.post(project.getReviewPath(number) + "/stack/merge", body));
    } else {
      JsonNode result = client.put(project.getPullPath(number) + "/merge", body);
      options.printResult(result, describeMerge(number, result.path("sha")));
    }
  }

  private void printStackResult(JsonNode result) {
    options.printResult(
        result,
        result
            .path("merged")
            .valueStream()
            .map(review ->
                describeMerge(review.path("number").asInt(), review.path("merge_commit_sha")))
            .collect(Collectors.joining("\n")));
    // Only an earlier release merges a part of a stack.
    if (result.hasNonNull("failure")) {
      throw new CommandException(result.path("failure").asText());
    }
  }

  private static String describeMerge(int number, JsonNode commitId) {
    return "Merged review #%d as %s".formatted(number, commitId.asText());
  }
}

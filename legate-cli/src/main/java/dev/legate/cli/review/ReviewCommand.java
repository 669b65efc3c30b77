package dev.legate.cli.review;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.Column;
import dev.legate.cli.client.RestClient;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate review} commands. */
@Command(
    name = "review",
    description = "Open, read, discuss and merge reviews.",
    subcommands = {CreateCommand.class, CommentCommand.class, MergeCommand.class})
public final class ReviewCommand {
  private static final Pattern STATE_TERM =
      Pattern.compile("(?i)\\b(is|state|status):(open|closed|merged|unmerged)");
  private static final Pattern PROJECT_TERM = Pattern.compile("(?i)\\b(project|repo|org):");
  private static final int MAX_LISTED_COUNT = 100;

  /** The options of a vote. */
  static final class VoteOptions {
    @Parameters(paramLabel = "NUMBER")
    private int number;

    @Option(
        names = {"-m", "--message"},
        paramLabel = "TEXT",
        description = "A comment to publish with the vote.")
    private @Nullable String message;

    @Option(
        names = "--commit",
        paramLabel = "SHA",
        description = "The head that you reviewed. Default: the current one.")
    private @Nullable String commitId;

    @Option(
        names = "--revision",
        paramLabel = "N",
        description = "The revision that you reviewed, if a retarget gave several the same head.")
    private @Nullable Integer revision;
  }

  @Command(
      name = "list",
      description = "Search reviews. By default, list the open reviews of the current project.")
  void listReviews(
      @Mixin ClientOptions options,
      @Mixin ProjectOptions project,
      @Option(names = "--all-projects", description = "Search every project that you can read.")
          boolean allProjects,
      @Parameters(
              paramLabel = "TERM",
              description = "Such as attention:@me, author:asha or is:merged.")
          @Nullable List<String> terms) {
    String query = terms == null ? "" : String.join(" ", terms);
    if (!STATE_TERM.matcher(query).find()) {
      query = "is:open " + query;
    }
    if (!allProjects && !PROJECT_TERM.matcher(query).find()) {
      query =
          project
                  .findProject()
                  .map(name -> "project:%s/%s ".formatted(name.owner(), name.name()))
                  .orElse("")
              + query;
    }
    JsonNode result =
        options
            .createClient()
            .get(
                "/api/legate/v1/reviews?per_page="
                    + MAX_LISTED_COUNT
                    + "&q="
                    + RestClient.encode(query));
    options.printTable(
        result.path("items"),
        Column.of("PROJECT", "/project"),
        Column.of("NUMBER", "/number"),
        Column.of("STATE", "/state"),
        Column.of("AUTHOR", "/author"),
        Column.of("UPDATED", "/updated_at"),
        Column.of("TITLE", "/title"));
    if (result.path("total_count").asInt() > MAX_LISTED_COUNT) {
      options
          .getErr()
          .printf("Showing %d of %s reviews%n", MAX_LISTED_COUNT, result.path("total_count"));
    }
    if (result.path("incomplete_results").asBoolean()) {
      options
          .getErr()
          .println(
              "warning: reviews may be missing, because a shard did not answer or a review is not indexed");
    }
  }

  @Command(name = "show", description = "Show a review, what blocks its merge, and its comments.")
  void showReview(
      @Mixin ClientOptions options,
      @Mixin ProjectOptions project,
      @Parameters(paramLabel = "NUMBER") int number) {
    RestClient client = options.createClient();
    String path = project.getReviewPath(number);
    ObjectNode review = (ObjectNode) client.get(path);
    review.set("stack", client.getAllPages(path + "/stack"));
    review.set("threads", client.getAllPages(path + "/threads"));
    Stream.of(project.getIssuePath(number) + "/comments", project.getPullPath(number) + "/reviews")
        .flatMap(collection -> client.getAllPages(collection).valueStream())
        .sorted(Comparator.comparing(comment -> comment.path("created_at").asText()))
        .forEachOrdered(review.putArray("comments")::add);
    options.printResult(review, ReviewReport.formatReview(review));
  }

  @Command(name = "checkout", description = "Fetch a review and check it out as a detached HEAD.")
  void checkOutReview(
      @Mixin ClientOptions options,
      @Mixin ProjectOptions project,
      @Parameters(paramLabel = "NUMBER") int number,
      @Option(
              names = "--revision",
              paramLabel = "N",
              description = "Default: the current revision.")
          @Nullable Integer revisionNumber) {
    JsonNode revisions =
        options.createClient().getAllPages(project.getReviewPath(number) + "/revisions");
    JsonNode revision = revisions.path(requireNonNullElse(revisionNumber, revisions.size()) - 1);
    if (revision.isMissingNode()) {
      throw new CommandException(
          "Review #%d has the revisions 1 to %d, not %d"
              .formatted(number, revisions.size(), revisionNumber));
    }
    project
        .getWorkingCopy()
        .checkOut(revision.path("ref").asText(), revision.path("head_sha").asText());
    options.printResult(
        revision,
        "Checked out revision %s of review #%d".formatted(revision.path("revision"), number));
  }

  @Command(
      name = "approve",
      description = "Approve a review, and publish your draft comments on it.")
  void approveReview(
      @Mixin ClientOptions options, @Mixin ProjectOptions project, @Mixin VoteOptions vote) {
    publishVote(options, project, vote, "APPROVE", "Approved");
  }

  @Command(
      name = "request-changes",
      description = "Block a review until you approve it, and publish your draft comments on it.")
  void requestChanges(
      @Mixin ClientOptions options, @Mixin ProjectOptions project, @Mixin VoteOptions vote) {
    publishVote(options, project, vote, "REQUEST_CHANGES", "Requested changes on");
  }

  @Command(name = "close", description = "Close a review without merging it.")
  void closeReview(
      @Mixin ClientOptions options,
      @Mixin ProjectOptions project,
      @Parameters(paramLabel = "NUMBER") int number) {
    options.printResult(
        options.createClient().patch(project.getPullPath(number), Map.of("state", "closed")),
        "Closed review #" + number);
  }

  @Command(name = "reopen", description = "Reopen a closed review.")
  void reopenReview(
      @Mixin ClientOptions options,
      @Mixin ProjectOptions project,
      @Parameters(paramLabel = "NUMBER") int number) {
    options.printResult(
        options.createClient().patch(project.getPullPath(number), Map.of("state", "open")),
        "Reopened review #" + number);
  }

  private static void publishVote(
      ClientOptions options,
      ProjectOptions project,
      VoteOptions vote,
      String event,
      String action) {
    RestClient client = options.createClient();
    String reviewPath = project.getReviewPath(vote.number);
    ObjectNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("event", event)
            .put("body", vote.message)
            .put("commit_id", vote.commitId)
            .put("revision", vote.revision);
    if (vote.commitId == null && vote.revision == null) {
      // The server's default is the revision of the user's draft.
      body.set("revision", client.get(reviewPath).path("revision"));
    }
    JsonNode result = client.post(reviewPath + "/draft/publish", body);
    options.printResult(result, "%s review #%d".formatted(action, vote.number));
  }
}

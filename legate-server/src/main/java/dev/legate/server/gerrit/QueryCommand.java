package dev.legate.server.gerrit;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.server.auth.Authorizer;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.gerrit.proto.DescribeChange;
import dev.legate.server.gerrit.proto.ProjectRequest;
import dev.legate.server.http.Json;
import dev.legate.server.search.ReviewHit;
import dev.legate.server.search.SearchResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code gerrit query}. */
final class QueryCommand {
  /** The values of {@code --format}. */
  enum Format {
    TEXT,
    JSON
  }

  @Option(names = "--format")
  Format format = Format.TEXT;

  @Option(names = {"--start", "-S"})
  int offset;

  @Option(names = "--current-patch-set")
  boolean currentPatchSet;

  @Option(names = "--patch-sets")
  boolean patchSets;

  @Option(names = "--all-approvals")
  boolean allApprovals;

  @Option(names = "--files")
  boolean files;

  @Option(names = "--comments")
  boolean comments;

  @Option(names = "--dependencies")
  boolean dependencies;

  @Option(names = "--all-reviewers")
  boolean allReviewers;

  /** Has no effect, because every change has its message. */
  @Option(names = "--commit-message")
  boolean commitMessage;

  @Parameters(arity = "1..*", paramLabel = "QUERY")
  List<String> words = new ArrayList<>();

  void run(
      ChangeFinder finder,
      ProjectCalls calls,
      Authorizer authorizer,
      Principal principal,
      GerritClient client)
      throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      if (offset < 0) {
        throw new RefusedException(Code.INVALID, "--start must not be negative: " + offset);
      }
      SearchResult result =
          finder.findChanges(principal, ChangeQuery.parse(String.join(" ", words)), offset);
      for (ReviewHit hit : result.hits()) {
        ProjectAccess access =
            ProjectCalls.requireAccess(authorizer, principal, hit.project().getId());
        var request = ProjectRequest.newBuilder().setDescribe(createRequest(hit.review()));
        printRow(client, Json.MAPPER.readTree(calls.call(access, request).getChangeJson()));
      }
      printRow(
          client,
          Json.object()
              .put("type", "stats")
              .put("rowCount", result.hits().size())
              .put("runTimeMilliseconds", stopwatch.elapsed().toMillis())
              .put("moreChanges", offset + result.hits().size() < result.totalCount()));
    } catch (RefusedException e) {
      // Clients that ignore the exit code look for this row.
      printRow(client, Json.object().put("type", "error").put("message", e.getMessage()));
      throw e;
    }
  }

  private DescribeChange.Builder createRequest(Review review) {
    return DescribeChange.newBuilder()
        .setNumber(review.getNumber())
        .setCurrentPatchSet(currentPatchSet)
        .setPatchSets(patchSets || allApprovals)
        .setAllApprovals(allApprovals)
        .setFiles(files)
        .setComments(comments)
        .setDependencies(dependencies)
        .setAllReviewers(allReviewers);
  }

  private void printRow(GerritClient client, JsonNode row) throws IOException {
    String heading = row.has("id") ? "change " + row.path("id").asText() + "\n" : "";
    client.printLine(
        format == Format.JSON
            ? row.toString()
            : heading + formatText(row, heading.isEmpty() ? 0 : 2));
  }

  private static String formatText(JsonNode object, int indent) {
    StringBuilder text = new StringBuilder();
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      JsonNode value = field.getValue();
      for (JsonNode item : value.isArray() ? value : List.of(value)) {
        text.append(" ".repeat(indent)).append(field.getKey()).append(':');
        if (item.isObject()) {
          text.append('\n').append(formatText(item, indent + 2));
        } else {
          // Users' text must not control the terminal, or pass for another field.
          text.append(' ')
              .append(
                  item.asText()
                      .strip()
                      .replaceAll("[\\p{Cc}&&[^\\n]]", " ")
                      .replace("\n", "\n" + " ".repeat(indent + field.getKey().length() + 2)))
              .append('\n');
        }
      }
    }
    return text.toString();
  }
}

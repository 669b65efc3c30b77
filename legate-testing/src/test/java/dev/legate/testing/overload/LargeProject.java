package dev.legate.testing.overload;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;

/** A project with a {@link LargeHistory}, a review of each branch, and a long conversation. */
final class LargeProject {
  static final String LONG_TEXT = "lorem ipsum ".repeat(5000);

  /** Renders to 240 MB. */
  static final String EXPANDING_MARKDOWN =
      "[a]: /" + "x".repeat(30_000) + "\n\n" + "[a] ".repeat(8000);

  private static final int COMMENTS_PER_BATCH = 16;

  final TestProject project;
  final TestUser owner;
  final LargeHistory history;
  final List<String> reviewNumbers = new ArrayList<>();
  private final String hookId;
  private final String commentId;
  private final String inlineCommentId;

  /** The comments have {@code commentBytes} together. Events go to {@code webhookUrl}. */
  LargeProject(TestCluster cluster, long commentBytes, String webhookUrl) throws IOException {
    owner = cluster.createUser("owner");
    project = new TestProject("large", "project");
    RestClient api = cluster.primary().api(owner);
    cluster
        .primary()
        .api(cluster.admin())
        .post(
            "/api/v3/admin/organizations",
            Map.of("login", project.owner(), "admin", owner.login()));
    api.post("/api/v3/orgs/large/repos", Map.of("name", project.name()));
    hookId =
        api.post(
                project.apiPath("/hooks"),
                Map.of("config", Map.of("url", webhookUrl), "events", List.of("*")))
            .path("id")
            .asText();
    SmartHttpClient remote = cluster.primary().smartHttp(owner, project);
    history = new LargeHistory(remote);
    for (String branch : history.tips.keySet()) {
      Map<String, String> review =
          Map.of("head", branch, "base", "main", "title", branch, "body", LONG_TEXT);
      // The review is created even if its description in the response needs too much memory.
      api.send("POST", project.apiPath("/pulls"), review);
      remote
          .listRefs("refs/pull/")
          .forEach((ref, id) -> {
            if (id.equals(history.tips.get(branch))) {
              reviewNumbers.add(ref.replaceAll("\\D", ""));
            }
          });
    }
    String number = reviewNumbers.getFirst();
    commentId =
        api.post(
                project.apiPath("/issues/" + number + "/comments"),
                Map.of("body", EXPANDING_MARKDOWN))
            .path("id")
            .asText();
    Map<String, Object> comment = Map.of("path", LargeHistory.PATH, "line", 1, "body", LONG_TEXT);
    inlineCommentId =
        api.post(project.apiPath("/pulls/" + number + "/comments"), comment).path("id").asText();
    for (long bytes = 0;
        bytes < commentBytes;
        bytes += (long) COMMENTS_PER_BATCH * LONG_TEXT.length()) {
      api.post(
          project.apiPath("/pulls/" + number + "/reviews"),
          Map.of(
              "event",
              "COMMENT",
              "body",
              LONG_TEXT,
              "comments",
              Collections.nCopies(COMMENTS_PER_BATCH, comment)));
    }
  }

  /** Returns the values that the cases of routes can use. */
  Map<String, List<String>> listVariables() {
    return Map.of(
        "branch",
        List.copyOf(history.tips.keySet()),
        "tip",
        history.tips.values().stream().map(ObjectId::name).toList(),
        "content",
        history.contentIds.values().stream().map(ObjectId::name).toList(),
        "base",
        List.of(history.base.name()),
        "lines",
        List.of(history.tips.get("lines").name()),
        "review",
        reviewNumbers,
        "user",
        List.of(owner.login()),
        "hook",
        List.of(hookId),
        "comment",
        List.of(commentId),
        "inlineComment",
        List.of(inlineCommentId));
  }
}

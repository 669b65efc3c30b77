package dev.legate.testing.benchmark.web;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.local.Polling;
import dev.legate.testing.benchmark.Latencies.Operation;
import dev.legate.testing.benchmark.server.GitServer;
import dev.legate.testing.benchmark.server.ServerKind;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The same reviews on Legate or on Gitea, and the requests that a browser sends for them. */
final class ReviewSite {
  private static final String BRANCH_PREFIX = GitServer.SITE + "/";
  private static final int USUAL_REVIEW_COUNT = 30;
  private static final int USUAL_FILE_COUNT = 8;
  private static final int LARGE_FILE_COUNT = 3000;
  private static final int LINES_PER_FILE = 200;
  private static final int CHANGED_LINE_INTERVAL = 20;

  private final boolean gitea;
  private final String projectPath;
  private final String pullsApiPath;
  private final RestClient api;
  private final StockGit git;
  private final WebSession session;

  ReviewSite(ServerKind kind, Remote remote, Path directory) {
    URI url = remote.chooseUrl();
    URI baseUrl = URI.create(url.getScheme() + "://" + url.getAuthority());
    gitea = kind == ServerKind.GITEA;
    projectPath = url.getPath().replace(".git", "");
    pullsApiPath = (gitea ? "/api/v1" : "/api/v3") + "/repos" + projectPath + "/pulls";
    api = new RestClient(baseUrl, remote.user().token());
    git = StockGit.init(directory, remote.chooseUrlWithCredentials());
    session =
        gitea
            ? signInToGitea(baseUrl, remote.user())
            : WebSession.signIn(baseUrl, remote.user().token());
  }

  /** Creates the reviews, and returns the operations to measure by name. */
  Map<String, Operation> createOperations() throws IOException {
    pushFiles("main", LARGE_FILE_COUNT);
    // Gitea handles a push asynchronously, and has no review API until it has.
    checkState(
        Polling.waitUntil(ClusterClient.TIMEOUT, () -> api.isAvailable(pullsApiPath)),
        "%s did not become available",
        pullsApiPath);
    int[] numbers = new int[USUAL_REVIEW_COUNT];
    for (int index = 0; index < numbers.length; index++) {
      numbers[index] = createReview("usual" + index, USUAL_FILE_COUNT);
    }
    String usual = formatReviewPath(numbers[0]);
    String large = formatReviewPath(createReview("large", LARGE_FILE_COUNT));
    String csrfToken = session.readCsrfToken(projectPath + "/settings");

    Map<String, Operation> operations = new LinkedHashMap<>();
    operations.put("review page", () -> loadPage(usual, "Check file 7"));
    operations.put("diff", () -> loadPage(usual + "/files", "result180"));
    operations.put("dashboard", () -> loadPage(gitea ? "/pulls" : "/", "Tune the usual"));
    operations.put("search", () -> loadPage("/pulls?q=limits", "Tune the usual"));
    // Comments go to the other reviews, so that the measured page stays the same.
    operations.put(
        "comment",
        () ->
            postComment(
                numbers[ThreadLocalRandom.current().nextInt(1, numbers.length)], csrfToken));
    operations.put("large review page", () -> loadPage(large, "Check file 7"));
    operations.put("large diff", () -> loadPage(large + "/files", "result180"));
    return operations;
  }

  /** Returns an operation that loads the diff of a revision that no request has seen before. */
  Operation createFirstView(String name, boolean large) throws IOException {
    // The response to opening a review has diff statistics, so only a later revision is uncached.
    int number = openReview(name, 1);
    pushFiles(BRANCH_PREFIX + name, large ? LARGE_FILE_COUNT : USUAL_FILE_COUNT);
    String head = git.resolveRevision("HEAD");
    String ref = "refs/pull/" + number + "/head";
    checkState(
        Polling.waitUntil(ClusterClient.TIMEOUT, () -> head.equals(fetchRef(ref))),
        "%s did not reach %s",
        ref,
        head);
    return () -> loadPage(formatReviewPath(number) + "/files", "service7");
  }

  private String fetchRef(String ref) {
    git.run("fetch", "--quiet", "origin", ref);
    return git.resolveRevision("FETCH_HEAD");
  }

  private int createReview(String name, int fileCount) throws IOException {
    int number = openReview(name, fileCount);
    List<?> comments =
        IntStream.range(0, USUAL_FILE_COUNT)
            .mapToObj(index ->
                Map.of(
                    "path",
                    formatFilePath(index),
                    gitea ? "new_position" : "line",
                    21,
                    "body",
                    "Check file %d: is `limit` **always** positive?".formatted(index)))
            .toList();
    api.post(
        pullsApiPath + "/" + number + "/reviews",
        Map.of("event", "COMMENT", "body", "A few questions.", "comments", comments));
    return number;
  }

  private int openReview(String name, int fileCount) throws IOException {
    String branch = BRANCH_PREFIX + name;
    git.run("checkout", "--quiet", "-b", branch, "main");
    pushFiles(branch, fileCount);
    return api.post(
            pullsApiPath,
            Map.of("title", "Tune the " + name + " limits", "head", branch, "base", "main"))
        .path("number")
        .asInt();
  }

  private void pushFiles(String branch, int fileCount) throws IOException {
    for (int index = 0; index < fileCount; index++) {
      Path file = git.directory().resolve(formatFilePath(index));
      Files.createDirectories(file.getParent());
      Files.writeString(file, formatSource(index, branch));
    }
    git.run("add", "--all");
    git.run("commit", "--quiet", "--message", "Change " + branch);
    git.run("push", "origin", branch);
  }

  private void loadPage(String path, String expectedText) {
    HttpResponse<String> response = session.get(path);
    checkState(
        response.statusCode() == 200 && response.body().contains(expectedText),
        "%s lacks \"%s\": status=%s",
        path,
        expectedText,
        response.statusCode());
  }

  private void postComment(int number, String csrfToken) {
    String path = projectPath + (gitea ? "/issues/" : "/pull/") + number + "/comments";
    int status =
        session
            .post(path, Map.of(gitea ? "content" : "body", "Looks good.", "_csrf", csrfToken))
            .statusCode();
    checkState(status == (gitea ? 200 : 303), "The comment was refused: status=%s", status);
  }

  private String formatReviewPath(int number) {
    return projectPath + (gitea ? "/pulls/" : "/pull/") + number;
  }

  private static String formatFilePath(int index) {
    return "module%02d/Service%04d.java".formatted(index / 50, index);
  }

  private static String formatSource(int fileIndex, String branch) {
    return IntStream.range(0, LINES_PER_FILE)
        .mapToObj(line ->
            "  long result%d = service%d.computeLimit(\"%s\");\n"
                .formatted(line, fileIndex, line % CHANGED_LINE_INTERVAL == 0 ? branch : "default"))
        .collect(joining());
  }

  private static WebSession signInToGitea(URI baseUrl, TestUser user) {
    WebSession session = new WebSession(baseUrl);
    Map<String, String> form =
        Map.of(
            "user_name",
            user.login(),
            "password",
            user.token(),
            "_csrf",
            session.readCsrfToken("/user/login"));
    int status = session.post("/user/login", form).statusCode();
    checkState(status == 303, "Sign-in to Gitea failed: status=%s", status);
    return session;
  }
}

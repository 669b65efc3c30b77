package dev.legate.testing.overload;

import static java.util.Map.entry;

import dev.legate.cli.client.RestClient;
import dev.legate.server.config.NodeConfig;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.sshd.common.config.keys.PublicKeyEntry;
import org.eclipse.jgit.lib.ObjectId;

/** A project with a {@link LargeHistory}, a review of each branch, and a long conversation. */
final class LargeProject {
  static final String LONG_TEXT = "lorem ipsum ".repeat(5000);

  /** Renders to 240 MB. */
  static final String EXPANDING_MARKDOWN =
      "[a]: /" + "x".repeat(30_000) + "\n\n" + "[a] ".repeat(8000);

  private static final int COMMENTS_PER_BATCH = 16;

  final TestProject project;
  final TestProject disposableProject;
  final TestUser owner;
  final LargeHistory history;
  final List<String> reviewNumbers = new ArrayList<>();
  private final String hookId;
  private final TestCluster cluster;
  private final String webhookUrl;

  /** The comments have {@code commentBytes} together. Events go to {@code webhookUrl}. */
  LargeProject(TestCluster cluster, long commentBytes, String webhookUrl) throws IOException {
    this.cluster = cluster;
    this.webhookUrl = webhookUrl;
    owner = cluster.createUser("owner");
    disposableProject = cluster.createProjectWithMain(owner);
    project = new TestProject("large", "project");
    RestClient api = cluster.primary().api(owner);
    cluster
        .primary()
        .api(cluster.admin())
        .post(
            "/api/v3/admin/organizations",
            Map.of("login", project.owner(), "admin", owner.login()));
    api.post("/api/v3/orgs/large/repos", Map.of("name", project.name()));
    SmartHttpClient remote = cluster.primary().smartHttp(owner, project);
    history = new LargeHistory(remote);
    for (int index = 0; index < 9; index++) {
      LargeHistory.pushManyBranches(remote, "many/" + index, history.base);
    }
    hookId =
        api.post(
                project.apiPath("/hooks"),
                Map.of("config", Map.of("url", webhookUrl), "events", List.of("*")))
            .path("id")
            .asText();
    LargeHistory.pushManyBranches(remote, "many/last", history.base);
    history.pushLargeBranches();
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

    api.post(
        project.apiPath("/issues/" + number + "/comments"), Map.of("body", EXPANDING_MARKDOWN));
    Map<String, Object> comment = Map.of("path", LargeHistory.PATH, "line", 1, "body", LONG_TEXT);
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

  /** Returns the values that the cases of routes can use. Each route calls a supplier once. */
  Map<String, Supplier<List<String>>> listVariables() throws IOException {
    Path replicaConfig =
        cluster.local().getDirectory().configFile(cluster.replica().node(0).name());
    Map<String, Supplier<List<String>>> variables = new HashMap<>();
    Map.ofEntries(
            entry("base", history.base.name()),
            entry("lines", history.tips.get("lines").name()),
            entry("annotatedTag", history.getAnnotatedTag().name()),
            entry("readmeDirectory", LargeHistory.README_DIRECTORY),
            entry("longText", LONG_TEXT),
            entry("expandingMarkdown", EXPANDING_MARKDOWN),
            entry("conversation", reviewNumbers.getFirst()),
            entry("user", owner.login()),
            entry("hookId", hookId),
            entry("webhookUrl", webhookUrl),
            entry("lfsId", TransferLoad.LFS_ID),
            entry("lfsSize", TransferLoad.LFS_BYTES),
            entry("replicaPort", NodeConfig.load(replicaConfig).toNodeSettings().self().rpcPort()))
        .forEach((name, value) -> variables.put(name, () -> List.of(value.toString())));
    variables.put("branch", () -> List.copyOf(history.tips.keySet()));
    variables.put("tip", () -> history.tips.values().stream().map(ObjectId::name).toList());
    variables.put(
        "content", () -> history.contentIds.values().stream().map(ObjectId::name).toList());
    variables.put("review", () -> reviewNumbers);
    variables.put("unique", () -> List.of("u" + UUID.randomUUID().toString().replace("-", "")));
    variables.put("publicKey", () -> List.of(generatePublicKey()));
    variables.put("signInCode", () -> List.of(createSignInCode()));
    return variables;
  }

  private String createSignInCode() {
    return cluster
        .primary()
        .api(owner)
        .post("/api/legate/v1/user/sign-in-links", null)
        .path("url")
        .asText()
        .replaceFirst(".*[#=]", "");
  }

  private static String generatePublicKey() {
    try {
      return PublicKeyEntry.toString(
          KeyPairGenerator.getInstance("EC").generateKeyPair().getPublic());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}

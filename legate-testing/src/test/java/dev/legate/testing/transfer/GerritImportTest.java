package dev.legate.testing.transfer;

import static dev.legate.testing.transfer.ImportFixture.assertFailed;
import static dev.legate.testing.transfer.NoteDbWriter.formatComment;
import static dev.legate.testing.transfer.NoteDbWriter.formatIdent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.sun.net.httpserver.HttpServer;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GerritImportTest {
  private static final int AUTHOR = 1001;
  private static final int REVIEWER = 1002;
  private static final int STRANGER = 1003;

  @TempDir Path directory;

  private ImportFixture fixture;
  private StockGit source;
  private NoteDbWriter gerrit;
  private TestUser author;
  private TestUser reviewer;
  private String userMap;

  @BeforeEach
  void createSource() throws IOException {
    fixture = new ImportFixture(directory);
    source = fixture.source;
    gerrit = new NoteDbWriter(source);
    author = fixture.cluster.createUser("author");
    reviewer = fixture.cluster.createUser("reviewer");
    String lines =
        "\uFEFF# Accounts\r\n%d %s\r\nGerrit User %d, %s\r\n"
            .formatted(AUTHOR, author.login(), REVIEWER, reviewer.login());
    userMap = "--user-map=" + Files.writeString(directory.resolve("users"), lines);
    source.run("switch", "--detach");
  }

  @Test
  void keepsTheHistoryOfChangesAndContinuesAnOpenOne() {
    String mergedId = gerrit.commitChange(41, "merged\n");
    source.run("branch", "--force", "main");
    gerrit.createChange(41, STRANGER, mergedId);
    gerrit.addUpdate(
        41,
        REVIEWER,
        1,
        "Change has been successfully merged",
        Map.of(),
        "Status: merged",
        "Label: SUBM=+1");
    String firstId = gerrit.commitChange(4242, "one\ntwo\n");
    gerrit.createChange(4242, AUTHOR, firstId, "Topic: login", "Hashtags: a,b");
    String thread =
        String.join(
            ",",
            formatComment("reply", "root", AUTHOR, "file4242", 2, false),
            formatComment("root", "", STRANGER, "file4242", 2, true),
            formatComment("message", "", STRANGER, "/COMMIT_MSG", 7, true));
    gerrit.addUpdate(
        4242,
        STRANGER,
        1,
        "Patch Set 1: Code-Review-1\n\nStatus: merged",
        Map.of(
            firstId,
            thread,
            mergedId.replaceFirst("..", "$0/"),
            formatComment("parent", "", STRANGER, "README", 1, true)
                .replace("\"side\": 1", "\"side\": 0")),
        "Label: Code-Review=-1");
    gerrit.addPatchSet(4242, AUTHOR, 2, "1".repeat(40));
    source.run("reset", "--hard", "main");
    gerrit.addPatchSet(4242, AUTHOR, 3, gerrit.commitChange(4242, "zero\none\ntwo\n"));
    gerrit.addUpdate(
        4242,
        REVIEWER,
        3,
        "Patch Set 3: Code-Review+2\n\nAs <GERRIT_ACCOUNT_1003> said",
        Map.of(),
        "Label: Code-Review=+2, 0123abcd",
        "Reviewer: " + formatIdent(REVIEWER));

    assertThat(runImport().requireSuccess().stderr()).contains("2 reviews written");
    assertThat(runImport().requireSuccess().stderr())
        .contains("unchanged")
        .doesNotContain("fetching");

    fixture.cluster.awaitConvergence();
    RestClient replica = fixture.cluster.replica().api(fixture.user);
    JsonNode merged = replica.get(fixture.project.apiPath("/pulls/41"));
    assertThat(merged.at("/user/login").asText()).isEqualTo("Gerrit User 1003");
    assertThat(merged.path("created_at").asText()).isEqualTo("2020-02-03T04:00:00Z");
    assertThat(merged.path("merged_at").asText()).isEqualTo("2020-02-03T04:01:00Z");
    assertThat(merged.at("/merged_by/login").asText()).isEqualTo(reviewer.login());
    JsonNode open = getReview(4242, "");
    assertThat(open.path("state").asText()).isEqualTo("open");
    assertThat(open.path("author").asText()).isEqualTo(author.login());
    assertThat(open.path("topic").asText()).isEqualTo("login");
    assertThat(open.path("labels")).hasSize(2);
    JsonNode revisions = getReview(4242, "/revisions");
    assertThat(revisions.findValuesAsText("commit_missing"))
        .containsExactly("false", "true", "false");
    assertThat(revisions.findValuesAsText("vote"))
        .containsExactly("Code-Review-1", "Code-Review+2");
    assertThat(replica.send("GET", formatPath(4242, "/revisions/2/files"), null).errorMessage())
        .contains("did not have its commit");
    JsonNode threads = getReview(4242, "/threads");
    assertThat(threads.findValuesAsText("body"))
        .containsExactlyInAnyOrder(
            "Text of root", "Text of reply", "Text of message", "Text of parent");
    assertThat(
            threads
                .valueStream()
                .map(found ->
                    "%s %s:%s %s"
                        .formatted(
                            found.path("side").asText(),
                            found.path("path").asText(),
                            found.path("line"),
                            found.path("resolved"))))
        .containsExactlyInAnyOrder(
            "RIGHT file4242:3 true", "RIGHT /COMMIT_MSG:7 false", "LEFT README:1 false");
    JsonNode summaries = replica.get(fixture.project.apiPath("/pulls/4242/reviews"));
    assertThat(summaries.findValuesAsText("state"))
        .containsExactly("CHANGES_REQUESTED", "APPROVED");
    assertThat(summaries.at("/1/body").asText()).endsWith("As Gerrit User 1003 said");
    assertThat(
            replica
                .get("/api/legate/v1/reviews?q=said+project:" + fixture.project.fullName())
                .findValuesAsText("number"))
        .containsExactly("4242");
    String pagePath = "/" + fixture.project.fullName() + "/pull/4242";
    WebSession browser = WebSession.signIn(fixture.site.url(), fixture.user.token());
    assertThat(browser.get(pagePath).body())
        .contains(reviewer.login() + ": Code-Review+2", "Text of message");
    assertThat(browser.get(pagePath + "/commits").body()).contains("did not have this commit");

    for (String path :
        List.of(
            "/c/" + fixture.project.fullName() + "/+/4242/2",
            "/c/app/+/4242",
            "/c/4242/",
            "/4242")) {
      String lookupPath = browser.get(path).headers().firstValue("Location").orElseThrow();
      assertThat(browser.get(lookupPath).headers().firstValue("Location")).contains(pagePath);
    }

    grantWrite();
    assertThat(getReview(4242, "").path("blockers").findValuesAsText("kind"))
        .containsExactly("approvals");
    source.run("reset", "--hard", "main");
    String lastId = gerrit.commitChange(4242, "last\n");
    source.run(
        "push", fixture.cluster.replica().remoteUrl(author, fixture.project), "HEAD:refs/for/main");
    assertThat(source.listRemoteRefs(fixture.url)).containsEntry("refs/changes/42/4242/4", lastId);
    RestClient reviewerApi = fixture.site.api(reviewer);
    reviewerApi.post(fixture.project.apiPath("/pulls/4242/reviews"), Map.of("event", "APPROVE"));
    assertThat(
            reviewerApi
                .put(fixture.project.apiPath("/pulls/4242/merge"), Map.of())
                .path("merged")
                .asBoolean())
        .isTrue();
  }

  @Test
  void followsItsSourceWithoutDuplicatesOrWebhooks() throws IOException {
    String firstId = gerrit.commitChange(1, "one\n");
    gerrit.createChange(1, AUTHOR, firstId);
    gerrit.createChange(2, AUTHOR, gerrit.commitChange(2, "two\n"));
    gerrit.addUpdate(1, REVIEWER, 1, "Please wait", Map.of());
    runImport().requireSuccess();
    List<String> events = new CopyOnWriteArrayList<>();
    HttpServer receiver =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              events.add(exchange.getRequestHeaders().getFirst("X-GitHub-Event"));
              exchange.sendResponseHeaders(200, -1);
              exchange.close();
            });
    receiver.start();
    try {
      String url = "http://127.0.0.1:" + receiver.getAddress().getPort();
      fixture.api.post(
          fixture.project.apiPath("/hooks"),
          Map.of("events", List.of("*"), "config", Map.of("url", url)));
      source.run("branch", "--force", "main", firstId);
      gerrit.addUpdate(1, REVIEWER, 1, "Merged", Map.of(), "Status: merged");
      source.run("update-ref", "-d", "refs/changes/02/2/meta");
      gerrit.createChange(3, AUTHOR, gerrit.commitChange(3, "three\n"));

      runImport().requireSuccess();

      fixture.api.post(fixture.project.apiPath("/statuses/" + firstId), Map.of("state", "success"));
      await().atMost(TestCluster.TIMEOUT).until(() -> events.contains("status"));
      assertThat(events).isSubsetOf("ping", "status");
    } finally {
      receiver.stop(0);
    }
    assertThat(getReview(1, "/events").findValuesAsText("user"))
        .containsExactly(author.login(), reviewer.login());
    assertThat(
            fixture.api.get(fixture.project.apiPath("/issues/1/comments")).findValuesAsText("body"))
        .containsExactly("Please wait", "Merged");
    assertThat(getReview(2, "").path("state").asText()).isEqualTo("closed");
    assertThat(getReview(3, "").path("state").asText()).isEqualTo("open");
  }

  @Test
  void keepsVetoesAndStacksAsBlockers() {
    gerrit.createChange(9, AUTHOR, gerrit.commitChange(9, "parent\n"));
    gerrit.createChange(8, AUTHOR, gerrit.commitChange(8, "child\n"));
    gerrit.addUpdate(
        9, REVIEWER, 1, "Patch Set 1: Code-Review-2", Map.of(), "Label: Code-Review=-2");
    gerrit.createChange(7, STRANGER, "2".repeat(40));
    gerrit.addUpdate(
        8, STRANGER, 1, "Patch Set 1: Code-Review-2", Map.of(), "Label: Code-Review=-2");
    assertThat(runImport().requireSuccess().stderr())
        .contains(
            "review 7: its author Gerrit User 1003 has no account",
            "review 8: the veto of Gerrit User 1003")
        .doesNotContain("review 9");
    grantWrite();

    assertThat(getReview(7, "").path("blockers").toString())
        .contains("did not get this revision's commit");
    assertThat(getReview(8, "").path("blockers").toString()).contains("depends on #9");
    assertThat(getReview(9, "").path("blockers").findValuesAsText("kind"))
        .contains("changes_requested");

    fixture
        .site
        .api(reviewer)
        .post(fixture.project.apiPath("/pulls/9/reviews"), Map.of("event", "APPROVE"));
    assertThat(getReview(9, "").path("blockers")).isEmpty();
  }

  @Test
  void reportsEachBadOrPrivateChangeAndImportsTheRest() {
    String commitId = gerrit.commitChange(1, "one\n");
    for (int number = 1; number <= 4; number++) {
      gerrit.createChange(number, AUTHOR, commitId);
    }
    gerrit.addUpdate(2, AUTHOR, 1, "Bad", Map.of(), "Status: unknown");
    gerrit.addUpdate(3, AUTHOR, 1, "Bad", Map.of(commitId, "{"));
    gerrit.addUpdate(4, AUTHOR, 1, "Bad", Map.of(), "Subject: " + "x".repeat(2000));
    String secretId = gerrit.commitChange(5, "secret\n");
    gerrit.createChange(5, AUTHOR, secretId, "Private: true");

    assertFailed(
        runImport(),
        "review 2: the meta commit",
        "unknown status",
        "review 3: the note",
        "review 4: too many characters in the title",
        "1 private changes and edits, such as 5");

    assertThat(fixture.api.get(fixture.project.apiPath("/pulls?state=all")).valueStream())
        .singleElement()
        .matches(pull -> pull.path("number").asInt() == 1);
    assertThat(source.run("ls-remote", fixture.url).stdout()).doesNotContain(secretId, "/5/meta");
    for (int number = 2; number <= 4; number++) {
      source.run("update-ref", "-d", "refs/changes/0%d/%<d/meta".formatted(number));
    }
    runImport("--private-changes=omit").requireSuccess();
    runImport("--private-changes=publish").requireSuccess();
    assertThat(getReview(5, "").path("head_sha").asText()).isEqualTo(secretId);
    fixture.api.patch(fixture.project.apiPath("/pulls/5"), Map.of("title", "Edited in Legate"));
    assertFailed(runImport("--private-changes=omit"), "review 5: it is private now");
  }

  @Test
  void needsAnotherApprovalForEachContributorWithoutAnAccount() {
    gerrit.createChange(1, STRANGER, gerrit.commitChange(1, "one\n"));
    source.run("reset", "--hard", "main");
    gerrit.createChange(2, AUTHOR, gerrit.commitChange(2, "two\n"));
    source.run("reset", "--hard", "main");
    gerrit.addPatchSet(2, STRANGER, 2, gerrit.commitChange(2, "edited\n"));
    runImport().requireSuccess();
    grantWrite();

    for (int number = 1; number <= 2; number++) {
      String path = fixture.project.apiPath("/pulls/" + number);
      assertThat(fixture.api.get(path).at("/user/url").asText()).doesNotContain(" ");
      fixture.site.api(reviewer).post(path + "/reviews", Map.of("event", "APPROVE"));
      assertThat(fixture.site.api(reviewer).send("PUT", path + "/merge", Map.of()).errorMessage())
          .contains("1 of 2 required approvals", "Gerrit User 1003");

      fixture.api.post(path + "/reviews", Map.of("event", "APPROVE"));
      fixture.site.api(reviewer).put(path + "/merge", Map.of());
    }
  }

  @Test
  void needsAnotherReporterOfAStatusForAContributorWithoutAnAccount() {
    String commitId = gerrit.commitChange(1, "one\n");
    gerrit.createChange(1, STRANGER, commitId);
    runImport().requireSuccess();
    grantWrite();
    fixture.api.put(
        fixture.project.apiPath("/branches/main/protection"),
        Map.of("required_status_checks", Map.of("contexts", List.of("ci"))));
    String statusPath = fixture.project.apiPath("/statuses/" + commitId);
    Map<String, String> success = Map.of("context", "ci", "state", "success");
    String mergePath = fixture.project.apiPath("/pulls/1/merge");

    for (int count = 0; count < 2; count++) {
      fixture.site.api(reviewer).post(statusPath, success);
      assertThat(fixture.api.send("PUT", mergePath, Map.of()).errorMessage())
          .contains("can be Gerrit User 1003 of the old host", "a success from 2 accounts");
    }

    fixture.api.post(statusPath, success);
    fixture.api.put(mergePath, Map.of());
  }

  @Test
  void keepsEachVetoOfAUserWithoutAnAccountUntilItsDismissal() {
    gerrit.createChange(1, AUTHOR, gerrit.commitChange(1, "one\n"));
    for (int account : List.of(STRANGER, STRANGER + 1)) {
      gerrit.addUpdate(
          1, account, 1, "Patch Set 1: Code-Review-2", Map.of(), "Label: Code-Review=-2");
    }
    runImport().requireSuccess();
    grantWrite();
    String path = fixture.project.apiPath("/pulls/1");
    JsonNode vetoes = fixture.api.get(path + "/reviews");
    fixture.site.api(reviewer).post(path + "/reviews", Map.of("event", "APPROVE"));
    assertThat(
            WebSession.signIn(fixture.site.url(), fixture.user.token())
                .get("/" + fixture.project.fullName() + "/pull/1")
                .body())
        .contains("dismiss-" + vetoes.at("/0/id"), "dismiss-" + vetoes.at("/1/id"));

    for (JsonNode veto : List.of(vetoes.get(1), vetoes.get(0))) {
      // Neither a new version of the review nor a label removes a veto or a dismissal.
      fixture.api.patch(path, Map.of("title", "Before " + veto.path("id")));
      fixture.api.post(
          fixture.project.apiPath("/issues/1/labels"), Map.of("labels", List.of("label")));
      assertThat(fixture.api.send("PUT", path + "/merge", Map.of()).errorMessage())
          .contains(veto.at("/user/login").asText() + " requested changes");
      for (int attempt = 0; attempt < 2; attempt++) {
        fixture.api.put(
            "%s/reviews/%s/dismissals".formatted(path, veto.path("id")), Map.of("message", "Left"));
      }
    }
    fixture.api.put(path + "/merge", Map.of());
  }

  @Test
  void withholdsAChangeWhileItIsPrivate() {
    String firstId = gerrit.commitChange(5, "secret\n");
    gerrit.createChange(5, AUTHOR, firstId, "Topic: hushed");
    gerrit.addUpdate(
        5,
        REVIEWER,
        1,
        "Keep it hushed",
        Map.of(firstId, formatComment("hushed", "", REVIEWER, "file5", 1, true)));
    source.run("reset", "--hard", "main");
    String secondId = gerrit.commitChange(5, "top secret\n");
    gerrit.addPatchSet(5, AUTHOR, 2, secondId);
    source.run("reset", "--hard", "main");
    // The file of this public change equals that of the first patch set.
    gerrit.createChange(6, AUTHOR, gerrit.commitChange(6, "secret\n"));
    List<String> secretIds =
        List.of(
            firstId,
            secondId,
            source.resolveRevision("refs/changes/05/5/meta~"),
            source.resolveRevision(secondId + ":file5"));
    runImport().requireSuccess();
    grantWrite();

    gerrit.addUpdate(5, AUTHOR, 2, "Set private", Map.of(), "Private: true");
    runImport("--private-changes=omit").requireSuccess();

    assertThat(runImport("--private-changes=omit").requireSuccess().stderr()).contains("unchanged");
    fixture.cluster.awaitConvergence();
    TestSite replica = fixture.cluster.replica();
    List<String> texts = new ArrayList<>();
    texts.add(source.run("ls-remote", replica.remoteUrl(reviewer, fixture.project)).stdout());
    for (String path :
        List.of(
            formatPath(5, ""),
            formatPath(5, "/revisions"),
            formatPath(5, "/threads"),
            formatPath(5, "/events"),
            fixture.project.apiPath("/pulls/5"),
            fixture.project.apiPath("/pulls/5/reviews"),
            fixture.project.apiPath("/issues/5/comments"),
            fixture.project.legateApiPath("/ref-history?ref=refs/changes/05/5/1"),
            "/api/legate/v1/reviews?q=hushed+project:" + fixture.project.fullName())) {
      texts.add(replica.api(reviewer).get(path).toString());
    }
    String historyPath = "/ref-history?ref=refs/imported/changes/05/5/1";
    assertThat(replica.api(reviewer).isAvailable(fixture.project.legateApiPath(historyPath)))
        .isFalse();
    texts.add(
        WebSession.signIn(replica.url(), reviewer.token())
            .get("/" + fixture.project.fullName() + "/pull/5")
            .body());
    assertThat(texts.getLast()).contains("Withheld");
    assertThat(String.join("\n", texts))
        .doesNotContain(firstId, secondId, "/5/meta", "hushed", "Change 5");

    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> fixture.api.get(fixture.project.legateApiPath("/purges")).isEmpty());
    StockGit reader =
        StockGit.init(directory.resolve("reader"), replica.remoteUrl(reviewer, fixture.project));
    for (String id : secretIds) {
      assertThat(reader.tryRun("fetch", "origin", id).isSuccessful()).as(id).isFalse();
    }
    reader.run("fetch", "origin", "refs/changes/06/6/1");

    gerrit.addUpdate(5, AUTHOR, 2, "Unset private", Map.of(), "Private: false");
    runImport().requireSuccess();

    assertThat(getReview(5, "").path("state").asText()).isEqualTo("open");
    assertThat(source.listRemoteRefs(fixture.url))
        .containsEntry("refs/changes/05/5/1", firstId)
        .containsEntry("refs/changes/05/5/2", secondId)
        .doesNotContainKey("refs/changes/05/5/3");
    assertThat(getReview(5, "/threads").findValuesAsText("body")).containsExactly("Text of hushed");
  }

  @Test
  void pendingPurgeHidesAPrivateCommitUntilItIsPublicAgain() {
    String commitId = gerrit.commitChange(5, "secret\n");
    gerrit.createChange(5, AUTHOR, commitId);
    runImport().requireSuccess();
    String path = fixture.project.apiPath("/git/commits/" + commitId);
    // The purge cannot end, and the passes cannot confirm their numbers.
    fixture.cluster.cutLinkAndAwaitDetection();

    gerrit.addUpdate(5, AUTHOR, 1, "Set private", Map.of(), "Private: true");
    var _ = runImport("--private-changes=omit");
    assertThat(fixture.api.send("GET", path, null).status()).isEqualTo(404);

    gerrit.addUpdate(5, AUTHOR, 1, "Unset private", Map.of(), "Private: false");
    var _ = runImport();
    assertThat(fixture.api.get(path).path("sha").asText()).isEqualTo(commitId);
  }

  @Test
  void omitsTheProjectConfigurationAndItsChanges() {
    gerrit.writeFiles("refs/meta/config", Map.of("its.config", "password = secret"));
    String configId = source.resolveRevision("refs/meta/config");
    gerrit.createChange(1, AUTHOR, gerrit.commitChange(1, "one\n"));
    gerrit.addPatchSet(
        2,
        AUTHOR,
        1,
        configId,
        "Change-id: " + NoteDbWriter.formatChangeId(2),
        "Branch: refs/meta/config",
        "Status: new");

    runImport().requireSuccess();
    assertThat(source.listRemoteRefs(fixture.url))
        .containsKey("refs/changes/01/1/1")
        .doesNotContainValue(configId);
    assertThat(fixture.api.isAvailable(fixture.project.apiPath("/commits/" + configId))).isFalse();

    runImport("--private-changes=publish").requireSuccess();
    assertThat(source.listRemoteRefs(fixture.url))
        .containsEntry("refs/meta/config", configId)
        .containsEntry("refs/changes/02/2/1", configId);

    runImport().requireSuccess();
    assertThat(source.listRemoteRefs(fixture.url)).doesNotContainValue(configId);
  }

  private ProcessResult runImport(String... options) {
    String headId = source.resolveRevision("HEAD");
    source.run("switch", "main");
    ProcessResult result = fixture.runImport(ObjectArrays.concat(userMap, options));
    source.run("switch", "--detach", headId);
    return result;
  }

  private void grantWrite() {
    for (TestUser user : List.of(author, reviewer)) {
      fixture.api.put(
          fixture.project.apiPath("/collaborators/" + user.login()), Map.of("permission", "write"));
    }
    fixture.cluster.awaitConvergence();
  }

  private JsonNode getReview(int number, String suffix) {
    return fixture.api.get(formatPath(number, suffix));
  }

  private String formatPath(int number, String suffix) {
    return fixture.project.legateApiPath("/reviews/" + number + suffix);
  }
}

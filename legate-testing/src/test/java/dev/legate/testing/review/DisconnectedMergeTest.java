package dev.legate.testing.review;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The setting that lets a merge to a protected branch omit the disconnected sites. */
class DisconnectedMergeTest {
  private final TestCluster cluster = TestCluster.shared();
  private final ReviewFixture fixture;
  private final RestClient api;
  private final String settingPath;

  DisconnectedMergeTest(@TempDir Path directory) {
    fixture = new ReviewFixture(cluster, directory);
    api = fixture.primary.api(fixture.asha);
    settingPath = fixture.project.legateApiPath("/disconnected-merges");
  }

  @Test
  void projectSettingChangesDuringCutAndExpires() {
    int first = openApprovedReview("first");
    int second = openApprovedReview("second");
    cluster.cutLinkAndAwaitDetection();
    assertRefused(fixture.tryMerge(fixture.primary, first, Map.of()), 503, "bangalore");

    assertThat(runCommand("allow", fixture.project.fullName(), "--for", "1h"))
        .contains("allowed until");
    fixture.tryMerge(fixture.primary, first, Map.of()).requireSuccess();

    waitUntil(
        "a setting that expires soon",
        () ->
            api.send(
                        "PUT",
                        settingPath,
                        Map.of(
                            "allowed", true, "expires_at", Instant.now().plusSeconds(2).toString()))
                    .status()
                == 200);
    waitUntil("the expiry", () -> !api.get(settingPath).required("allowed").asBoolean());
    assertRefused(fixture.tryMerge(fixture.primary, second, Map.of()), 503, "bangalore");
    assertThat(
            fixture
                .primary
                .api(cluster.admin())
                .get("/api/legate/v1/audit-log?per_page=100")
                .valueStream()
                .filter(entry -> entry.toString().contains(fixture.project.fullName()))
                .flatMap(entry -> entry.findValuesAsText("disconnected_merges").stream()))
        .anyMatch(value -> value.startsWith("allowed until "));
  }

  @Test
  void organizationSettingCoversItsProjectsAndNeedsAnOwner() {
    int number = openApprovedReview("first");
    String organization = "org-" + fixture.asha.login();
    fixture
        .primary
        .api(cluster.admin())
        .post(
            "/api/v3/admin/organizations",
            Map.of("login", organization, "admin", fixture.asha.login()));
    api.post(fixture.project.apiPath("/transfer"), Map.of("new_owner", organization));
    cluster.cutLinkAndAwaitDetection();

    assertRefused(
        fixture
            .primary
            .api(fixture.ben)
            .send(
                "PUT",
                "/api/legate/v1/orgs/" + organization + "/disconnected-merges",
                Map.of("allowed", true)),
        403,
        "not an owner");
    assertRefused(fixture.tryMerge(fixture.primary, number, Map.of()), 503, "bangalore");

    runCommand("allow", organization);

    assertThat(runCommand("show", fixture.project.fullName()))
        .contains("allowed by the organization, and refused by the project");
    fixture.tryMerge(fixture.primary, number, Map.of()).requireSuccess();

    WebSession session = WebSession.signIn(fixture.primary.url(), fixture.asha.token());
    String page = "/organizations/" + organization + "/settings/profile";
    assertThat(session.get(page).body()).contains("Refuse merges");
    assertThat(session.get("/" + organization + "/" + fixture.project.name() + "/settings").body())
        .contains("Allowed by the organization");
    session.post(
        page + "/disconnected-merges", Map.of("_csrf", session.readCsrfToken(page), "refuse", ""));
    assertThat(runCommand("show", organization)).contains("are refused");
  }

  @Test
  void settingsPageAllowsAndRefuses() {
    WebSession session = WebSession.signIn(fixture.replica.url(), fixture.asha.token());
    String page = "/" + fixture.project.fullName() + "/settings";
    String token = session.readCsrfToken(page);

    session.post(page + "/disconnected-merges", Map.of("_csrf", token, "allow", "", "hours", "8"));
    assertThat(session.get(page).body()).contains("Allowed until");
    assertThat(api.get(settingPath).required("allowed").asBoolean()).isTrue();

    session.post(page + "/disconnected-merges", Map.of("_csrf", token, "refuse", ""));
    assertThat(session.get(page).body()).contains("Refused.");
    assertThat(api.get(settingPath).required("allowed").asBoolean()).isFalse();
  }

  @Test
  void refusesInvalidSetting() {
    assertRefused(api.send("PUT", settingPath, Map.of()), 422, "allowed is required");
    assertRefused(
        api.send("PUT", settingPath, Map.of("allowed", true, "expires_at", "tomorrow")),
        422,
        "expires_at must be a time");
    assertRefused(
        api.send("PUT", settingPath, Map.of("allowed", true, "expires_at", "2020-01-01T00:00:00Z")),
        422,
        "is not after the server's time");
  }

  private int openApprovedReview(String name) {
    int number = fixture.openReview(fixture.primary, name, name + ".txt", name);
    fixture.approveReview(fixture.primary, fixture.ben, number);
    return number;
  }

  private String runCommand(String... arguments) {
    return fixture
        .primary
        .runCli(
            fixture.asha,
            ObjectArrays.concat(
                new String[] {"project", "disconnected-merges"}, arguments, String.class))
        .requireSuccess()
        .stdout();
  }
}

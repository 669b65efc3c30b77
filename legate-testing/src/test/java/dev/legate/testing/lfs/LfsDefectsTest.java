package dev.legate.testing.lfs;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Git LFS reveals no release asset, and grants no second lock under another spelling. */
class LfsDefectsTest {
  private static final String ASSET_CONTENT = "unreleased build";

  private final TestCluster cluster = TestCluster.shared();
  private final TestNode node = cluster.primary().node(0);
  private final TestUser owner = cluster.createUser("jonas");
  private final TestUser colleague = cluster.createUser("asha");
  private final TestProject project = cluster.createProjectWithMain(owner);
  private final RestClient api = node.api(owner);
  private final String lfsPath = "/%s.git/info/lfs".formatted(project.fullName());

  @ParameterizedTest(name = "isDraft={0}")
  @ValueSource(booleans = {true, false})
  void readerCannotDownloadADraftOrDeletedAsset(boolean isDraft) {
    grantPermission("pull");
    JsonNode release =
        api.post(project.apiPath("/releases"), Map.of("tag_name", "v1", "draft", isDraft));
    JsonNode asset =
        api.send(
                "POST",
                project.apiPath("/releases/" + release.path("id") + "/assets?name=app.bin"),
                ASSET_CONTENT,
                Map.of("Content-Type", "application/octet-stream"))
            .requireSuccess()
            .json();
    String assetPath = project.apiPath("/releases/assets/" + asset.path("id"));
    if (!isDraft) {
      api.delete(assetPath);
    }
    RestClient reader = node.api(colleague);
    assertThat(reader.send("GET", assetPath, null).status()).isEqualTo(404);

    String objectId = asset.path("digest").asText().replace("sha256:", "");

    assertThat(reader.send("GET", lfsPath + "/objects/" + objectId, null).body())
        .as("LFS response to a reader")
        .doesNotContain(ASSET_CONTENT);

    api.send(
            "PUT",
            lfsPath + "/objects/" + objectId + "/" + asset.path("size"),
            ASSET_CONTENT,
            Map.of("Content-Type", "application/octet-stream"))
        .requireSuccess();

    assertThat(reader.send("GET", lfsPath + "/objects/" + objectId, null).body())
        .as("LFS response after an upload of the same content")
        .contains(ASSET_CONTENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"art/Caf\u00e9.psd", "art\\caf\u00e9.psd", "art/cafe\u0301.psd"})
  void refusesSecondLockUnderAnotherSpelling(String otherSpelling) {
    grantPermission("push");
    api.post(lfsPath + "/locks", Map.of("path", "art/caf\u00e9.psd"));

    int status =
        node.api(colleague)
            .send("POST", lfsPath + "/locks", Map.of("path", otherSpelling))
            .status();

    assertThat(status).as("status of the second lock").isBetween(400, 499);
  }

  private void grantPermission(String permission) {
    api.put(
        project.apiPath("/collaborators/" + colleague.login()), Map.of("permission", permission));
    waitUntil("the grant applies", () -> node.api(colleague).isAvailable(project.apiPath("")));
  }
}

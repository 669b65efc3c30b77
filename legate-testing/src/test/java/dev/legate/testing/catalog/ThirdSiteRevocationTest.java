package dev.legate.testing.catalog;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThirdSiteRevocationTest {
  @Test
  void answerNamesTheDisconnectedSiteWhereverTheRevocationIsRequested() {
    try (TestCluster cluster =
        TestCluster.builder().sites("frankfurt", "bangalore", "austin").nodesPerSite(1).start()) {
      TestUser member = cluster.createUser("ben");
      TestProject project = cluster.createProject(cluster.admin(), member);
      String path = project.apiPath("/collaborators/" + member.login());
      RestClient primary = cluster.primary().api(cluster.admin());
      RestClient replica = cluster.site("bangalore").api(cluster.admin());
      cluster.awaitConvergence();
      cluster.isolateSite(cluster.site("austin"));

      for (RestClient api : List.of(primary, replica)) {
        RestResponse response = api.send("DELETE", path, null);

        assertThat(response.status()).isEqualTo(202);
        assertThat(response.json().path("lacking_sites"))
            .map(JsonNode::asText)
            .containsExactly("austin");
      }

      cluster.healLink();
      cluster.awaitConvergence();
      waitUntil("an answer with 204", () -> replica.send("DELETE", path, null).status() == 204);
      assertThat(primary.send("DELETE", path, null).status()).isEqualTo(204);
    }
  }
}

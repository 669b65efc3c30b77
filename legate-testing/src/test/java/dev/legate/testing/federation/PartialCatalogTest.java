package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PartialCatalogTest {
  @Test
  void emptiedSiteCannotBePromotedWithThePartOfTheCatalogThatItHasReceived() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestUser admin = cluster.admin();
      RestClient primary = cluster.primary().api(admin);
      RestClient replica = cluster.replica().api(admin);
      TestProject project = cluster.createProject(admin);
      // These records take the link several seconds.
      Parallel.map(
          1500,
          index ->
              primary.patch(
                  project.apiPath(""), Map.of("description", index + "\u4e2d".repeat(990))));
      cluster.local().wipeSite("bangalore");
      cluster.setBandwidth(4_000_000);
      cluster.startNode(cluster.replica().node(0));
      waitUntil(
          "the start of the rejoin",
          () -> primary.post("/api/legate/v1/sites/bangalore/rejoin", Map.of()).has("sites"));
      waitUntil(
          "the administrator's token at the replica",
          () -> replica.send("GET", Conditions.STATUS_PATH, null).isSuccessful());
      cluster.killSite(cluster.primary());

      RestResponse response =
          replica.send(
              "POST",
              "/api/legate/v1/sites/bangalore/promote",
              Map.of("lost", List.of("frankfurt")));

      assertThat(response.status()).isEqualTo(409);
      assertThat(response.body()).contains("only a part of the catalog");
    }
  }
}

package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site repeats relayed requests whose outcomes only the former primary has stored. */
class RepeatAfterSwitchoverTest {
  @Test
  void refusalAndSuccessWithoutAnEffectDoNotRunAgain(@TempDir Path directory) {
    try (TestCluster cluster =
        TestCluster.builder().sites("frankfurt", "bangalore", "austin").nodesPerSite(1).start()) {
      TestSite primary = cluster.primary();
      primary.runCli(cluster.admin(), "site", "unsubscribe", "austin", "*").requireSuccess();
      ReviewFixture fixture = new ReviewFixture(cluster, directory.resolve("fixture"));
      int number = fixture.openReview(primary, "work", "a.txt", "a\n");
      String mergePath = fixture.formatPullPath(number, "/merge");
      String path = fixture.formatPullPath(fixture.openReview(primary, "more", "b.txt", "b\n"), "");
      cluster.awaitConvergence();
      RestClient api = cluster.site("austin").api(fixture.asha);
      List<Supplier<RestResponse>> requests =
          List.of(
              () -> api.send("PUT", mergePath, Map.of(), Map.of("Idempotency-Key", "merge")),
              () ->
                  api.send(
                      "PATCH", path, Map.of("state", "open"), Map.of("Idempotency-Key", "open")));
      assertThat(requests).map(request -> awaitAnswer(request).status()).containsExactly(405, 200);
      fixture.approveReview(primary, fixture.ben, number);
      primary.api(fixture.asha).patch(path, Map.of("state", "closed"));
      assertThat(requests).map(request -> awaitAnswer(request).status()).containsExactly(422, 200);

      cluster.switchOver(cluster.replica());
      cluster.awaitConvergence();

      assertThat(requests)
          .map(request -> awaitAnswer(request).body())
          .allSatisfy(body -> assertThat(body).contains("former primary frankfurt"));
      assertThat(cluster.replica().api(fixture.asha).send("GET", mergePath, null).status())
          .isEqualTo(404);
      assertThat(cluster.replica().api(fixture.asha).get(path).path("state").asText())
          .isEqualTo("closed");
    }
  }

  private static RestResponse awaitAnswer(Supplier<RestResponse> request) {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(request::get, response -> response.status() != 503);
  }
}

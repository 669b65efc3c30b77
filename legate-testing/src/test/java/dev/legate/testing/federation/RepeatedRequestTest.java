package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;

class RepeatedRequestTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestSite bangalore = cluster.replica();
  private final TestUser user = cluster.createUser("asha");
  private final TestProject project = cluster.createProjectWithMain(user);

  private record Request(
      String method, String path, Map<String, String> body, int expectedStatus) {}

  @Test
  void repeatStaysUnknownUntilTheOwnerAnswersIt() {
    TrackedBranch target = new TrackedBranch(user, project, "frankfurt/target");
    target.push(cluster.primary());
    List<Request> requests =
        List.of(
            new Request("PATCH", openReview(target, "edited"), Map.of("title", "Edited"), 200),
            new Request("PUT", openReview(target, "merged") + "/merge", Map.of(), 200),
            new Request("POST", "/api/v3/user/repos", Map.of("name", "created"), 201),
            new Request("POST", "/api/v3/user/repos", Map.of("name", project.name()), 422));
    cluster.awaitConvergence();

    cluster.cutLinkOneWay(cluster.primary(), bangalore);
    List<Integer> firstStatuses = sendAll(bangalore.node(0), requests, "first");
    cluster.cutLinkAndAwaitDetection();

    // On a slow machine the cut is detected first, and that refusal holds for every repeat.
    assertThat(firstStatuses).isSubsetOf(503, 504);
    assertThat(sendAll(bangalore.node(1), requests, "first"))
        .isEqualTo(firstStatuses.stream().map(status -> status == 503 ? 422 : 504).toList());
    assertThat(sendAll(bangalore.node(1), requests, "second")).containsOnly(503);

    cluster.healLink();
    cluster.awaitConvergence();
    List<Integer> expectedStatuses =
        Streams.zip(
                requests.stream(),
                firstStatuses.stream(),
                (request, status) -> status == 503 ? 422 : request.expectedStatus())
            .toList();
    assertThat(sendAll(bangalore.node(2), requests, "first")).isEqualTo(expectedStatuses);
  }

  private String openReview(TrackedBranch target, String name) {
    return project.apiPath(
        "/pulls/"
            + target
                .fork("frankfurt/" + name)
                .push(cluster.primary(), "review.create", "review.target=frankfurt/target")
                .reviewNumbers()
                .getFirst());
  }

  private List<Integer> sendAll(Endpoint endpoint, List<Request> requests, String keyPrefix) {
    return requests.stream()
        .gather(
            Gatherers.mapConcurrent(
                requests.size(),
                request ->
                    endpoint
                        .api(user)
                        .send(
                            request.method(),
                            request.path(),
                            request.body(),
                            Map.of("Idempotency-Key", keyPrefix + requests.indexOf(request)))
                        .status()))
        .toList();
  }
}

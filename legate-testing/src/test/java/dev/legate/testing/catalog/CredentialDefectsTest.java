package dev.legate.testing.catalog;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The expiry of tokens that are created during a cut. */
class CredentialDefectsTest {
  private static final String TOKENS_PATH = "/api/v3/authorizations";

  private final TestCluster cluster = TestCluster.shared();
  private final TestNode replicaNode = cluster.replica().node(0);
  private final TestUser user = cluster.createUser("asha");
  private final Instant startTime = Instant.now().truncatedTo(ChronoUnit.SECONDS);

  @Test
  void tokenThatAProvisionalTokenCreatedKeepsItsRequestedExpiry() {
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    RestClient issuer = openReplicaApi(createToken(replicaNode.api(user), "laptop", 90));
    createToken(issuer, "script", 60);

    cluster.healLink();
    waitUntil(
        "the primary has adopted both tokens",
        () ->
            findLifetimeDays("laptop").equals(Optional.of(90L))
                && findLifetimeDays("script").isPresent());

    assertThat(findLifetimeDays("script").orElseThrow()).as("lifetime in days").isEqualTo(60L);
  }

  private JsonNode createToken(RestClient api, String note, int lifetimeDays) {
    String expiry = startTime.plus(Duration.ofDays(lifetimeDays)).toString();
    return api.post(
        TOKENS_PATH, Map.of("note", note, "scopes", List.of("repo", "user"), "expires_at", expiry));
  }

  private RestClient openReplicaApi(JsonNode token) {
    return replicaNode.api(new TestUser(user.login(), token.path("token").asText()));
  }

  /** Returns the whole days from {@code startTime} to the token's expiry at the primary. */
  private Optional<Long> findLifetimeDays(String note) {
    return cluster
        .primary()
        .node(0)
        .api(user)
        .get(TOKENS_PATH)
        .valueStream()
        .filter(token -> token.path("note").asText().equals(note))
        .map(token ->
            Duration.between(startTime, Instant.parse(token.path("expires_at").asText())).toDays())
        .findFirst();
  }
}

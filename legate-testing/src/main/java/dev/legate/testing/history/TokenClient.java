package dev.legate.testing.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testing.history.Action.RevokeToken;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Revokes tokens that it has created earlier, so often before a fork. Their user writes nothing
 * else, because a rescue replays no push of a user who has lost a token.
 */
final class TokenClient {
  private static final String PATH = "/api/v3/authorizations";

  private final ClientContext context;
  private final TestUser user;
  private final Queue<JsonNode> tokens = new ArrayDeque<>();

  TokenClient(ClientContext context) {
    this.context = context;
    user = context.workspace().tokenOwner();
  }

  static List<Violation> findUndoneRevocations(History history, List<TestNode> nodes) {
    return history.selectAcknowledged(RevokeToken.class).stream()
        .flatMap(revocation ->
            nodes.stream()
                .filter(node -> isAccepted(node, revocation.action().token()))
                .map(node ->
                    Violation.of(Promise.P1, "A revoked token is valid", node.name(), revocation)))
        .toList();
  }

  void createAndRevoke() {
    createToken();
    if (tokens.size() > 1) {
      JsonNode token = tokens.remove();
      RevokeToken revocation = new RevokeToken(token.path("token").asText());
      ClientSession session = context.openSession(context.drawProject());
      session.execute(
          revocation,
          () -> {
            session.api(user).delete(PATH + "/" + token.path("id"));
            return revocation;
          });
    }
  }

  private void createToken() {
    ClientSession session = context.openSession(context.drawProject());
    session.execute(
        new Action.CreateToken(),
        () -> {
          tokens.add(session.api(user).post(PATH, Map.of("scopes", List.of("repo"))));
          return new Action.CreateToken();
        });
  }

  private static boolean isAccepted(TestNode node, String token) {
    int status = node.api(new TestUser("", token)).send("GET", "/api/v3/user", null).status();
    // Only invalid tokens are throttled.
    return status != 401 && status != 429;
  }
}

package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

class MissingObjectsTest {
  @Test
  void receiverThatPrunedTheParentGetsTheFullClosure() throws IOException {
    try (TestCluster cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .config("frankfurt:cluster.payloadRetention", "1s")
            .config("frankfurt:cluster.recordRetention", "1s")
            .start()) {
      TestUser user = cluster.createUser("asha");
      // The first name is written at the replica and streamed, the second is forwarded.
      for (String name : List.of("bangalore/revived", "revived")) {
        TestProject project = cluster.createProject(user);
        TrackedBranch deleted = new TrackedBranch(user, project, "bangalore/deleted");
        deleted.tryPush(cluster.replica(), 2 << 20).requireAcknowledged();
        SmartHttpClient client = cluster.replica().smartHttp(user, project);
        ObjectId parentId = client.listRefs().get(deleted.ref());
        cluster.awaitConvergence();
        RestClient primary = cluster.primary().api(user);
        String commitPath = project.apiPath("/commits/" + parentId.name());
        assertThat(primary.send("GET", commitPath, null).status()).isEqualTo(200);
        client.push(RefCommand.delete(deleted.ref(), parentId), new byte[0]).requireAcknowledged();
        waitUntil("pruning", () -> !primary.send("GET", commitPath, null).isSuccessful());

        TrackedBranch revived = deleted.fork(name);
        revived.push(cluster.replica());
        cluster.awaitConvergence();

        revived.verifyContent(cluster.primary());
      }
    }
  }
}

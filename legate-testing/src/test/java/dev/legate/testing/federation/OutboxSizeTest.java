package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

class OutboxSizeTest {
  private static final int PACK_BYTES = 4 << 20;

  @Test
  void countsThePackOfAPushWithSeveralRecordsOnce() throws IOException {
    TestCluster cluster = TestCluster.shared();
    TestUser user = cluster.createUser("jonas");
    TestProject project = cluster.createProjectWithMain(user);
    byte[] content = new byte[PACK_BYTES];
    new Random(1).nextBytes(content);
    PackBuilder pack = new PackBuilder();
    ObjectId largeId = SyntheticCommit.createRoot(pack, "data", content, "Large").id();
    ObjectId smallId = SyntheticCommit.createRoot(pack, "data", new byte[1], "Small").id();
    List<RefCommand> commands =
        IntStream.range(0, 2500)
            .mapToObj(
                index -> RefCommand.create("refs/tags/v" + index, index < 1000 ? smallId : largeId))
            .toList();
    cluster.awaitConvergence();
    cluster.cutLink();

    cluster
        .primary()
        .smartHttp(user, project)
        .push(commands, /* isAtomic= */ false, pack.build(), List.of())
        .requireAcknowledged();

    assertThat(
            cluster
                .primary()
                .api(user)
                .get(project.legateApiPath("/outbox"))
                .findPath("pendingBytes")
                .asInt())
        .isBetween(PACK_BYTES, 2 * PACK_BYTES - 1);
    cluster.healLink();
    cluster.awaitConvergence();
    assertThat(
            cluster.replica().api(user).get(project.apiPath("/commits/v2499")).path("sha").asText())
        .isEqualTo(largeId.name());
  }
}

package dev.legate.server.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import java.io.IOException;
import org.eclipse.jgit.internal.storage.dfs.DfsRepositoryDescription;
import org.eclipse.jgit.internal.storage.dfs.InMemoryRepository;
import org.junit.jupiter.api.Test;

class DamagedTagListingTest {
  @Test
  void listsATagWhoseObjectIsMissing() throws IOException {
    String id = "1".repeat(40);
    var state = new WriteBuffer(new MemoryStore());
    var stateMachine = new ShardStateMachine("frankfurt", 1);
    Command.Builder command = Command.newBuilder().setProjectId(7);
    command.getJoinSitesBuilder().addSites("frankfurt");
    RefusedException.requireAccepted(stateMachine.apply(state, command.build()).result());
    command.getPushBuilder().addUpdatesBuilder().setName("refs/tags/v1").setNewId(id);
    RefusedException.requireAccepted(stateMachine.apply(state, command.build()).result());
    var view = new ProjectView(state, "frankfurt", 7);

    try (var repository = new InMemoryRepository(new DfsRepositoryDescription())) {
      assertThat(new RefListingCache(1 << 20).get(view, repository::newObjectReader).list(""))
          .map(ListedRef::formatIdAndName)
          .containsExactly(id + " refs/tags/v1");
    }
  }
}

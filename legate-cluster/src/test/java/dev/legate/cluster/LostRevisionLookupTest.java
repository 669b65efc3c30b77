package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.RefUpdate;
import dev.legate.storage.ProjectObjects;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostRevisionLookupTest {
  private static final long PROJECT_ID = 1;

  @Test
  void purgeDespiteALostRevisionNeedsAnAnswerFromEveryCopy(@TempDir Path directory)
      throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      ClusterNode node = site.getNode("a");
      Command.Builder join = Command.newBuilder().setProjectId(PROJECT_ID);
      join.getJoinSitesBuilder().addSites(node.site());
      RefusedException.requireAccepted(node.submit(join.build()));
      ProjectObjects objects = node.getObjects(PROJECT_ID);
      Command.Builder create = Command.newBuilder().setProjectId(PROJECT_ID);
      create.getActorBuilder().setUserId(1).setLogin("ada").setAdmin(true);
      Command.Builder delete = create.clone();
      ObjectId keptId;
      ObjectId secretId;
      try (WritableQuarantine quarantine = objects.newQuarantine()) {
        keptId = quarantine.inserter().insert(Constants.OBJ_BLOB, new byte[1]);
        secretId = quarantine.inserter().insert(Constants.OBJ_BLOB, new byte[2]);
        create.setObjects(quarantine.payload(List.of(keptId, secretId)));
      }
      create
          .getPushBuilder()
          .addUpdatesBuilder()
          .setName("refs/heads/main")
          .setNewId(keptId.name());
      RefusedException.requireAccepted(node.submit(create.build()));
      RefUpdate.Builder lost =
          create.clearObjects().getPushBuilder().getUpdatesBuilder(0).setName("refs/heads/lost");
      lost.setNewId("1".repeat(40))
          .getReviewUploadBuilder()
          .setCreate(true)
          .setTargetBranch("main");
      RefusedException.requireAccepted(node.submit(create.build()));
      delete.getPushBuilder().addUpdatesBuilder().setName(lost.getName()).setOldId(lost.getNewId());
      RefusedException.requireAccepted(node.submit(delete.build()));
      site.write("a", PROJECT_ID, "key", "value");
      assertThat(site.read("a", PROJECT_ID, "key")).isEqualTo("value");

      assertThat(objects.planPurge(Set.of(secretId))).isPresent();
      site.stop("c");
      assertThatThrownBy(() -> objects.planPurge(Set.of(secretId)))
          .hasMessageContaining("incomplete: ref=refs/changes/");
    }
  }
}

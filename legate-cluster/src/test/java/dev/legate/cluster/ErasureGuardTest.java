package dev.legate.cluster;

import static dev.legate.core.RefusedException.requireAccepted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.EraseCopy;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasureGuardTest {
  private static final long PROJECT_ID = 1;

  @Test
  void refusesOnlyTheRequestThatChoseTheCopyBeforeItsErasure(@TempDir Path directory)
      throws IOException {
    try (TestSite site = TestSite.create(directory, "a")) {
      ClusterNode node = site.getNode("a");
      try (var _ = site.startRequest()) {
        node.setErasureGuard(PROJECT_ID, true);
        node.read(PROJECT_ID).close();

        requireAccepted(
            node.submit(
                Command.newBuilder()
                    .setProjectId(PROJECT_ID)
                    .setEraseCopy(EraseCopy.getDefaultInstance())
                    .build()));

        assertThatThrownBy(() -> node.read(PROJECT_ID).close())
            .isInstanceOf(RefusedException.class)
            .hasMessageContaining("has erased its copy");
      }
      try (var _ = site.startRequest()) {
        assertThat(node.read(PROJECT_ID, ProjectView::exists)).isFalse();
      }
    }
  }
}

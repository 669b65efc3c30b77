package dev.legate.testing.lfs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code --no-verify} skips the upload, as git-lfs does for a repeated push after a promotion. */
class LfsPointerTest {
  private static final String REFSPEC = "HEAD:refs/heads/model";

  private final TestCluster cluster = TestCluster.shared();
  private final TestUser owner = cluster.createUser("jonas");
  private final TestProject project = cluster.createProjectWithMain(owner);
  private StockGit git;
  private String tipId;

  @BeforeEach
  void commitPointer(@TempDir Path directory) {
    git = StockGit.clone(directory, cluster.primary().node(0).remoteUrl(owner, project));
    git.run("lfs", "install", "--local");
    git.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    tipId = git.commitFile("model.bin", "weights", "Add a model");
    assertThat(git.run("show", "HEAD:model.bin").stdout()).contains("oid sha256:");
  }

  @Test
  void refusesPushOfAPointerUntilTheSiteHasItsObject() {
    String output = git.tryRun("push", "--no-verify", "origin", REFSPEC).stderr();

    assertThat(git.listRemoteRefs("origin")).doesNotContainKey("refs/heads/model");
    assertThat(output).contains("git lfs push --all");
    git.run("lfs", "push", "--all", "origin", "HEAD");
    git.run("push", "--no-verify", "origin", REFSPEC);
    assertThat(git.listRemoteRefs("origin")).containsEntry("refs/heads/model", tipId);
  }

  @Test
  void acceptsPointersOfAProjectThatNamesAnotherLfsServer() {
    String otherUrl = cluster.primary().remoteUrl(owner, cluster.createProject(owner));
    String id =
        git.commitFile(
            ".lfsconfig", "[lfs]\n\turl = %s/info/lfs\n".formatted(otherUrl), "Name the server");

    git.run("push", "origin", REFSPEC);

    assertThat(git.listRemoteRefs("origin")).containsEntry("refs/heads/model", id);
  }

  @Test
  void replicaWaitsForAnObjectThatWasUploadedToThePrimary() {
    cluster.awaitConvergence();
    git.run("config", "lfs.url", cluster.primary().remoteUrl(owner, project) + "/info/lfs");
    git.run("remote", "set-url", "origin", cluster.replica().remoteUrl(owner, project));
    cluster.setRoundTripTime(Duration.ofMillis(700));

    git.run("push", "origin", "HEAD:refs/heads/bangalore/model");

    assertThat(git.listRemoteRefs("origin")).containsEntry("refs/heads/bangalore/model", tipId);
  }

  @Test
  void pointerThatWasPushedWithoutItsObjectBlocksNoLaterPush() {
    git.run("push", "--no-verify", "-o", "allow-missing-lfs", "origin", REFSPEC);
    git.run("rm", "model.bin");
    git.run("commit", "-m", "Remove the model");
    git.run("push", "--no-verify", "origin", REFSPEC);
    git.run("revert", "--no-edit", "HEAD");

    git.run("push", "--no-verify", "origin", REFSPEC);

    assertThat(git.listRemoteRefs("origin"))
        .containsEntry("refs/heads/model", git.run("rev-parse", "HEAD").stdout().strip());
  }
}

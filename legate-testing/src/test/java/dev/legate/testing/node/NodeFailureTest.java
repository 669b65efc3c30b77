package dev.legate.testing.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.local.ManagedProcess;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ContinuousPushes;
import dev.legate.testing.cluster.DiskFault;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class NodeFailureTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestSite site = cluster.primary();
  private final TestUser user = cluster.createUser("asha");

  @TempDir Path directory;

  @Test
  void noPushFailsOnOtherNodesWhileOneIsKilledPausedOrStopped() throws IOException {
    List<TestProject> projects =
        Stream.generate(() -> cluster.createProject(user)).limit(3).toList();
    List<Consumer<ManagedProcess>> faults =
        List.of(ManagedProcess::kill, ManagedProcess::pause, ManagedProcess::stop);
    for (int index = 0; index < faults.size(); index++) {
      TestNode victim = site.node(index);
      try (ContinuousPushes pushes = new ContinuousPushes(listOtherNodes(victim), user, projects)) {
        pushes.awaitProgress();
        faults.get(index).accept(cluster.process(victim));
        pushes.awaitProgress();
        cluster.recoverFromFaults();
        pushes.stopAndVerify(site.nodes());
      }
    }
  }

  @Test
  void resumedNodeDoesNotAnswerFromStateBeforeItsPause() throws Exception {
    TestProject project = cluster.createProject(user);
    StockGit git = StockGit.init(directory, site.remoteUrl(user, project));
    // One of the nodes leads the project's shard when its turn comes.
    for (TestNode victim : site.nodes()) {
      SmartHttpClient reader = victim.smartHttp(user, project);
      reader.listRefsForPush();
      cluster.process(victim).pause();
      String commitId = git.commitFile("file", victim.name(), "Change the file");
      git.run(
          "push",
          listOtherNodes(victim).getFirst().remoteUrl(user, project),
          "HEAD:refs/heads/topic");

      var refs = new FutureTask<>(reader::listRefsForPush);
      Thread.startVirtualThread(refs);
      var pack =
          new FutureTask<>(() -> reader.fetch(List.of(ObjectId.fromString(commitId)), List.of()));
      Thread.startVirtualThread(pack);
      cluster.process(victim).resume();

      assertThat(refs.get().get("refs/heads/topic").name()).isEqualTo(commitId);
      pack.get().verify(_ -> false);
    }
  }

  @Test
  void returningNodesFetchLargePacksThatTheyMissedOrLost() {
    TestProject project = cluster.createProject(user);
    StockGit git =
        StockGit.init(directory.resolve("source"), site.node(0).remoteUrl(user, project));
    byte[] content = new byte[8 << 20];
    new Random(1).nextBytes(content);
    String commitId = git.commitFile("large.bin", content, "Add a large file");
    cluster.process(site.node(1)).kill();
    git.run("push", "origin", "HEAD:refs/heads/main");

    cluster.recoverFromFaults();
    cluster.wipeNode(site.node(2));
    cluster.recoverFromFaults();
    cluster.process(site.node(0)).kill();

    for (TestNode node : listOtherNodes(site.node(0))) {
      StockGit clone =
          StockGit.clone(directory.resolve(node.name()), node.remoteUrl(user, project));
      clone.run("fsck", "--strict");
      assertThat(clone.resolveRevision("HEAD")).isEqualTo(commitId);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void acknowledgesPushOnlyWhileMajorityOfDisksTakesWrites() {
    TestProject project = cluster.createProject(user);
    StockGit git = StockGit.init(directory, site.node(0).remoteUrl(user, project));
    String acknowledgedId = git.commitFile("file", "content", "Add a file");
    try {
      cluster.disk(site.node(1)).injectFault(DiskFault.FAILED_WRITE);
      git.run("push", "origin", "HEAD:refs/heads/first");
      cluster.disk(site.node(2)).injectFault(DiskFault.FAILED_WRITE);
      assertThat(git.tryRun("push", "origin", "HEAD:refs/heads/second").isSuccessful()).isFalse();
    } finally {
      listOtherNodes(site.node(0)).forEach(node -> cluster.process(node).kill());
    }
    cluster.recoverFromFaults();

    for (TestNode node : site.nodes()) {
      assertThat(git.listRemoteRefs(node.remoteUrl(user, project)))
          .containsEntry("refs/heads/first", acknowledgedId);
    }
  }

  private List<TestNode> listOtherNodes(TestNode excluded) {
    return site.nodes().stream().filter(node -> !node.equals(excluded)).toList();
  }
}

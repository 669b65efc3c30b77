package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.admin.NodeDescription;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes whose settings and disk lack the address of a node that the site has added. */
class RejoinTest {
  @TempDir Path directory;

  @Test
  void nodeRejoinsAfterAnotherWasReplacedInItsAbsence() throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      site.stop("c");
      NodeAddress address = site.configureSpareNode("d");
      site.start("d");
      site.getNode("a").administration().replaceNode("b", address);
      TestSite.waitUntil(() -> site.getNode("a").listRemovedNodes().contains("b"));
      site.stop("b");
      site.write("a", 1, "key", "value");

      site.start("c");
      site.awaitReady("c");

      assertThat(site.read("c", 1, "key")).isEqualTo("value");
    }
  }

  @Test
  void founderThatListsOnlyItselfRejoinsWithEmptyDisk() throws IOException {
    try (TestSite site = TestSite.create(directory, "a")) {
      site.write("a", 1, "key", "value");
      for (String node : List.of("b", "c")) {
        NodeAddress address = site.configureSpareNode(node);
        site.start(node);
        site.getNode("a").administration().addNode(address);
      }
      TestSite.waitUntil(() ->
          site.getNode("a").administration().describeNodes().stream()
              .allMatch(node ->
                  node.shards().size() == 2 && node.state() == NodeDescription.State.READY));
      site.stop("a");
      site.wipeDisk("a");

      site.start("a");
      site.awaitReady("a");

      assertThat(site.read("a", 1, "key")).isEqualTo("value");
    }
  }
}

package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicationTest {
  private static final long PROJECT_ID = 7;

  @TempDir Path directory;

  @Test
  void keepsWritesOfSingleNodeAcrossRestart() throws IOException {
    try (TestSite site = TestSite.create(directory, "a")) {
      site.write("a", PROJECT_ID, "key", "value");
      site.stop("a");
      site.start("a");
      site.awaitReady("a");

      assertThat(site.read("a", PROJECT_ID, "key")).isEqualTo("value");
    }
  }

  @Test
  void readsEveryAcknowledgedWriteOnEveryNode() throws IOException {
    List<String> nodes = List.of("a", "b", "c");
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      for (int version = 0; version < 100; version++) {
        site.write(nodes.get(version % 3), PROJECT_ID, "key", "v" + version);
        for (String node : nodes) {
          assertThat(site.read(node, PROJECT_ID, "key")).isEqualTo("v" + version);
        }
      }
    }
  }

  @Test
  void routesWritesAndCopiesCatalogInSiteOfFiveNodes() throws IOException {
    try (TestSite site =
        TestSite.create(directory, ClusterConfig.defaults(), 3, "a", "b", "c", "d", "e")) {
      List<Command> commands = new ArrayList<>();
      for (long projectId = 1; projectId <= 6; projectId++) {
        commands.add(TestSite.createCompareAndSet(projectId, "key", "", "first"));
        commands.add(TestSite.createCompareAndSet(projectId, "key", "first", "second"));
      }
      assertThat(site.getNode("e").submitAll(commands))
          .hasSize(12)
          .noneMatch(CommandResult::hasRefusal);
      site.write("d", ProjectView.CATALOG_ID, "user", "asha");

      for (long projectId = 1; projectId <= 6; projectId++) {
        List<String> holders = site.getNode("d").locate(projectId).nodes();
        assertThat(holders).hasSize(3);
        for (String holder : holders) {
          assertThat(site.read(holder, projectId, "key")).isEqualTo("second");
        }
      }
      assertThat(site.getNode("e").syncCatalog().local().find("user"))
          .contains(ByteString.copyFromUtf8("asha"));
    }
  }

  @Test
  void appliesEachCommandExactlyOnceWhileLeadersFail() throws Exception {
    try (TestSite site = TestSite.create(directory, "a", "b", "c");
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int round = 0; round < 3; round++) {
        String leader = site.awaitLeader(1);
        String survivor = site.listOtherNodes(leader).getFirst();
        AtomicInteger total = new AtomicInteger();
        AtomicInteger limit = new AtomicInteger(Integer.MAX_VALUE);
        Map<String, Future<String>> lastValues = new HashMap<>();
        for (int writer = 0; writer < 8; writer++) {
          String key = round + "/" + writer;
          lastValues.put(
              key,
              executor.submit(() ->
                  replaceWhile(
                      site.getNode(survivor), key, () -> total.incrementAndGet() < limit.get())));
        }
        TestSite.waitUntil(() -> total.get() > 100);
        site.stop(leader);
        limit.set(total.get() + 100);

        for (Map.Entry<String, Future<String>> writer : lastValues.entrySet()) {
          String expected = writer.getValue().get();
          assertThat(site.read(survivor, PROJECT_ID, writer.getKey())).isEqualTo(expected);
        }
        site.start(leader);
        site.awaitReady(leader);
      }
    }
  }

  @Test
  void refusesReadsWritesAndCatalogWithoutMajority() throws IOException {
    ClusterConfig config = TestSite.createConfig(Duration.ofSeconds(3), 1 << 20);
    try (TestSite site = TestSite.create(directory, config, 1, "a", "b", "c")) {
      String leader = site.awaitLeader(1);
      site.write(leader, PROJECT_ID, "key", "value");
      assertThat(site.read(leader, PROJECT_ID, "key")).isEqualTo("value");
      site.stop(site.listOtherNodes(leader).toArray(String[]::new));
      Deadline catalogExpiry = Deadline.after(config.maxCatalogStaleness());

      assertThatThrownBy(() -> site.read(leader, PROJECT_ID, "key"))
          .hasMessageContaining("no working majority");
      assertThat(
              site.getNode(leader)
                  .submit(TestSite.createWrite(PROJECT_ID, "key", "other"))
                  .getRefusal()
                  .getCode())
          .isEqualTo(Refusal.Code.UNAVAILABLE);
      TestSite.waitUntil(() -> !site.getNode(leader).isReady());
      TestSite.waitUntil(catalogExpiry::isExpired);
      assertThatThrownBy(() -> site.getNode(leader).catalog()).isInstanceOf(RefusedException.class);
    }
  }

  /** A second evaluation of any command would be refused, because it expects the old value. */
  private static String replaceWhile(SiteCluster node, String key, BooleanSupplier condition) {
    String value = "";
    for (int version = 1; condition.getAsBoolean(); version++) {
      RefusedException.requireAccepted(
          node.submit(TestSite.createCompareAndSet(PROJECT_ID, key, value, "v" + version)));
      value = "v" + version;
    }
    return value;
  }
}

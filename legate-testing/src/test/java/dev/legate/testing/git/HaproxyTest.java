package dev.legate.testing.git;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock Git behind the shipped HAProxy configuration. */
class HaproxyTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestSite site = cluster.primary();
  private final TestUser user = cluster.createUser("jonas");
  private final TestProject project = cluster.createProject(user);
  private final StockGit git;

  @TempDir Path proxyDirectory;

  HaproxyTest(@TempDir Path directory) {
    git = StockGit.init(directory, site.remoteUrl(user, project));
    git.commitFile("file", "First", "Add a file");
  }

  @Test
  void pushesFetchesAndRefuses() throws IOException {
    try (var haproxy =
        new ExampleHaproxy(proxyDirectory, site, node -> node.url().getAuthority())) {
      haproxy.configureRemote(git, user, project);
      git.run("push", "origin", "main");

      assertThat(git.tryRun("push", "origin", ":main").stderr())
          .contains("protected")
          .doesNotContain("outcome unknown");
      String commitId = git.commitFile("file", "Second", "Change the file");
      git.run("push", "origin", "main");
      git.run("fetch", "--refetch", "origin", "main");
      assertThat(git.resolveRevision("FETCH_HEAD")).isEqualTo(commitId);
    }
  }

  @Test
  void reachesLiveNodesWhileNoneIsReady() throws IOException {
    AtomicInteger probeCount = new AtomicInteger();
    HttpServer node =
        startFakeNode(exchange -> {
          String path = exchange.getRequestURI().getPath();
          probeCount.addAndGet(path.equals("/readyz") ? 1 : 0);
          return Map.of("/healthz", 200, "/readyz", 503).getOrDefault(path, 418);
        });
    try (var haproxy =
        new ExampleHaproxy(proxyDirectory, site, _ -> "127.0.0.1:" + node.getAddress().getPort())) {
      haproxy.configureRemote(git, user, project);
      // HAProxy takes a node for ready until it has checked it.
      await().atMost(TestCluster.TIMEOUT).until(() -> probeCount.get() > 12);

      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> git.tryRun("ls-remote", "origin").stderr().contains("error: 418"));
    } finally {
      node.stop(0);
    }
  }

  @Test
  void sharesConnectionsToNodesBetweenGitCommands() throws IOException {
    List<Integer> sourcePorts = new CopyOnWriteArrayList<>();
    HttpServer node =
        startFakeNode(exchange -> {
          if (exchange.getRequestURI().getPath().endsWith("/info/refs")) {
            sourcePorts.add(exchange.getRemoteAddress().getPort());
            return 404;
          }
          return 200;
        });
    try (var haproxy =
        new ExampleHaproxy(proxyDirectory, site, _ -> "127.0.0.1:" + node.getAddress().getPort())) {
      haproxy.configureRemote(git, user, project);

      for (int count = 0; count < 20; count++) {
        assertThat(git.tryRun("ls-remote", "origin").stderr()).contains("not found");
      }

      assertThat(Set.copyOf(sourcePorts)).hasSizeLessThan(sourcePorts.size());
    } finally {
      node.stop(0);
    }
  }

  @Test
  void sendsPushesToTheNextHolderWhileTheFirstIsNotReady() throws IOException {
    List<String> holders = List.of(site.node(0).name(), site.node(2).name(), site.node(1).name());
    List<String> recipients = new CopyOnWriteArrayList<>();
    Map<String, HttpServer> nodes = new HashMap<>();
    for (String name : holders) {
      nodes.put(
          name,
          startFakeNode(exchange -> {
            String path = exchange.getRequestURI().getPath();
            if (!path.endsWith("/info/refs")) {
              return path.equals("/readyz") && name.equals(holders.getFirst()) ? 503 : 200;
            }
            recipients.add(name);
            exchange.getResponseHeaders().add("X-Legate-Nodes", String.join(" ", holders));
            return 404;
          }));
    }
    try (var haproxy =
        new ExampleHaproxy(
            proxyDirectory,
            site,
            node -> "127.0.0.1:" + requireNonNull(nodes.get(node.name())).getAddress().getPort())) {
      haproxy.configureRemote(git, user, project);

      // Balancing by connections would alternate between the two ready nodes.
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() -> {
            recipients.clear();
            for (int count = 0; count < 6; count++) {
              assertThat(git.tryRun("push", "origin", "main").stderr()).contains("not found");
            }
            assertThat(recipients).containsOnly(holders.get(1));
          });
    } finally {
      nodes.values().forEach(node -> node.stop(0));
    }
  }

  @Test
  void passesSshThrough(@TempDir Path keyDirectory) throws IOException {
    OpenSsh ssh = OpenSsh.create(keyDirectory, "ed25519");
    ssh.register(site, user);
    try (var haproxy =
        new ExampleHaproxy(proxyDirectory, site, node -> node.url().getAuthority())) {
      String url = haproxy.formatSshUrl(project);

      ssh.configure(git).run("push", url, "main");

      assertThat(ssh.configure(git).listRemoteRefs(url))
          .containsEntry("refs/heads/main", git.resolveRevision("main"));
    }
  }

  @Test
  void repeatsPushWhoseNodeDiesButNoOtherWrite() throws IOException {
    git.run("push", "origin", "main");
    for (String userAgent : List.of("git/2.39.5", "Other")) {
      try (var proxy = new ResponseDroppingProxy(site.node(0).url(), () -> {});
          var haproxy =
              new ExampleHaproxy(
                  proxyDirectory.resolve(userAgent), site, _ -> proxy.getAuthority())) {
        haproxy.configureRemote(git, user, project);
        boolean isGit = userAgent.startsWith("git");

        // Git itself repeats nothing on a new connection.
        var result =
            git.tryRun(
                "-c",
                "http.userAgent=" + userAgent,
                "-c",
                "http.version=HTTP/1.1",
                "-c",
                "http.extraHeader=Connection: close",
                "push",
                "origin",
                "main:" + userAgent);

        assertThat(proxy.countPushes()).isEqualTo(isGit ? 2 : 1);
        assertThat(result.stderr()).contains(isGit ? "new branch" : "502");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void frozenNodeFailsNoSmallPushOrFetch(boolean usesHaproxy) throws IOException {
    AtomicBoolean running = new AtomicBoolean(true);
    try (var haproxy =
        new ExampleHaproxy(proxyDirectory, site, node -> node.url().getAuthority())) {
      if (usesHaproxy) {
        haproxy.configureRemote(git, user, project);
      }
      AtomicInteger pushCount = new AtomicInteger();
      CompletableFuture<Void> developer =
          CompletableFuture.runAsync(
              () -> {
                while (running.get()) {
                  String commitId =
                      git.commitFile("file", "Version " + pushCount.get(), "Change the file");
                  git.run("push", "origin", "main");
                  assertThat(git.listRemoteRefs("origin"))
                      .containsEntry("refs/heads/main", commitId);
                  pushCount.incrementAndGet();
                }
              },
              Thread.ofPlatform()::start);
      Runnable awaitPushes =
          () -> {
            int expectedCount = pushCount.get() + 5;
            await()
                .atMost(TestCluster.TIMEOUT)
                .until(() -> pushCount.get() >= expectedCount || developer.isDone());
          };

      try {
        for (TestNode node : site.nodes()) {
          awaitPushes.run();
          cluster.process(node).pause();
          awaitPushes.run();
          cluster.recoverFromFaults();
        }
      } finally {
        running.set(false);
      }
      developer.join();
    }
  }

  @Test
  void repeatByGitDoesNotRecreateDeletedBranch() throws IOException {
    git.run("push", "origin", "main");
    AtomicReference<ExampleHaproxy> running = new AtomicReference<>();
    Runnable beforeRepeat =
        () -> {
          git.run("push", site.remoteUrl(cluster.admin(), project), ":topic");
          running.get().failOver();
        };
    try (var proxy = new ResponseDroppingProxy(site.node(0).url(), beforeRepeat);
        var haproxy = new ExampleHaproxy(proxyDirectory, site, _ -> proxy.getAuthority())) {
      running.set(haproxy);
      haproxy.configureRemote(git, user, project);

      assertThat(git.tryRun("push", "origin", "main:topic").stderr()).contains("(outcome unknown)");

      assertThat(proxy.countPushes()).isEqualTo(2);
      assertThat(git.listRemoteRefs("origin")).doesNotContainKey("refs/heads/topic");
    }
  }

  @Test
  void givesCurlNoReasonToRepeatARestWrite() throws IOException {
    AtomicInteger writeCount = new AtomicInteger();
    HttpServer node =
        startFakeNode(exchange -> {
          if (exchange.getRequestMethod().equals("POST")) {
            writeCount.incrementAndGet();
            throw new IllegalStateException("The connection closes without a response");
          }
          return 200;
        });
    try (var haproxy =
        new ExampleHaproxy(proxyDirectory, site, _ -> "127.0.0.1:" + node.getAddress().getPort())) {
      haproxy.configureRemote(git, user, project);
      int port = URI.create(git.run("remote", "get-url", "origin").stdout().strip()).getPort();
      String request =
          "-sk --noproxy '*' -o /dev/null -w '%{http_code} ' https://127.0.0.1:"
              + port
              + "/api/v3/user/repos";

      String statuses = git.runInShell("curl %1$s --next -X POST %1$s".formatted(request)).stdout();

      assertThat(writeCount).as("writes at the nodes").hasValue(1);
      assertThat(statuses).isEqualTo("200 502 ");
    } finally {
      node.stop(0);
    }
  }

  private static HttpServer startFakeNode(ToIntFunction<HttpExchange> computeStatus)
      throws IOException {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(computeStatus.applyAsInt(exchange), -1);
          exchange.close();
        });
    node.start();
    return node;
  }
}

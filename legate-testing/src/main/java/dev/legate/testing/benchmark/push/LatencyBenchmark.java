package dev.legate.testing.benchmark.push;

import com.google.common.io.Closer;
import dev.legate.cli.local.network.EmulatedNetwork;
import dev.legate.cli.local.network.LinkProxy;
import dev.legate.cli.local.network.NetworkConditions;
import dev.legate.cli.local.network.Route;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.server.GitServer;
import dev.legate.testing.benchmark.server.ServerKind;
import dev.legate.testing.benchmark.server.ServerOptions;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.benchmark.workload.WorkingCopy;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times what a developer waits for. Every server receives the same commits, in random order. */
@Command(
    name = "latency",
    description =
        "Times a stock git push of one small commit to each server, interleaved, locally and across the 190 ms link.")
public final class LatencyBenchmark implements Callable<Integer> {
  private static final int FILE_COUNT = 500;
  private static final int LINK_CLIENT_COUNT = 10;
  private static final int WARM_UP_ROUNDS = 20;
  private static final String BRANCH = "refs/heads/" + GitServer.SITE + "/work";

  @Mixin private final ServerOptions options = new ServerOptions();

  @Option(names = "--servers", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  private List<ServerKind> kinds = List.of(ServerKind.values());

  @Option(names = "--pushes", description = "Pushes to each local server. Gitea gets a fifth.")
  private int localRoundCount = 1000;

  @Option(names = "--link-pushes", description = "Likewise across the link, from 10 clients.")
  private int linkPushCount = 500;

  private record Target(ServerKind kind, List<Remote> remotesByClient, Latencies latencies) {}

  @Override
  public Integer call() throws IOException {
    options.confineClients();
    try (Closer closer = Closer.create()) {
      WorkingCopy localClient = createClient(closer);
      List<WorkingCopy> linkClients = new ArrayList<>();
      for (int i = 0; i < LINK_CLIENT_COUNT; i++) {
        linkClients.add(createClient(closer));
      }

      List<Target> localTargets = new ArrayList<>();
      List<Target> linkTargets = new ArrayList<>();
      for (ServerKind kind : kinds) {
        GitServer server = closer.register(kind.start(options));
        List<Remote> localRemotes = createProjects(server, "local", List.of(localClient));
        List<Remote> linkRemotes = new ArrayList<>();
        for (Remote remote : createProjects(server, "link", linkClients)) {
          // Legate's replica is on the client's side of the link.
          linkRemotes.add(kind == ServerKind.LEGATE ? remote : putBehindLink(remote, closer));
        }
        options.warmUp(kind, server);
        localTargets.add(new Target(kind, localRemotes, new Latencies()));
        linkTargets.add(new Target(kind, linkRemotes, new Latencies()));
      }

      runRounds(
          List.of(localClient),
          localTargets.stream()
              .map(target -> new Target(target.kind(), target.remotesByClient(), new Latencies()))
              .toList(),
          WARM_UP_ROUNDS);
      runRounds(List.of(localClient), localTargets, localRoundCount);
      printResults("local", localTargets);
      runRounds(linkClients, linkTargets, Math.ceilDiv(linkPushCount, LINK_CLIENT_COUNT));
      printResults("with the link", linkTargets);
    }
    return 0;
  }

  private WorkingCopy createClient(Closer closer) throws IOException {
    return closer.register(WorkingCopy.generate(options.createDirectory("client"), FILE_COUNT));
  }

  private static List<Remote> createProjects(
      GitServer server, String prefix, List<WorkingCopy> clients) {
    List<Remote> remotes = server.createProjects(prefix, clients.size());
    for (int index = 0; index < clients.size(); index++) {
      clients.get(index).push(remotes.get(index), "refs/heads/main");
    }
    return remotes;
  }

  private static void runRounds(List<WorkingCopy> clients, List<Target> targets, int roundCount) {
    Parallel.map(
        clients.size(),
        index -> {
          WorkingCopy client = clients.get(index);
          List<Target> order = new ArrayList<>(targets);
          for (int round = 0; round < roundCount; round++) {
            if (round == Math.ceilDiv(roundCount, 5)) {
              // It would take twice as long as all other servers together.
              order.removeIf(target -> target.kind() == ServerKind.GITEA);
            }
            client.commit(0);
            Collections.shuffle(order);
            for (Target target : order) {
              Remote remote = target.remotesByClient().get(index);
              target.latencies().measure(() -> client.push(remote, BRANCH));
            }
          }
          return client;
        });
  }

  private static void printResults(String phase, List<Target> targets) {
    for (Target target : targets) {
      if (target.latencies().getCount() > 0) {
        System.out.printf("%-30s %s%n", target.kind() + " " + phase, target.latencies());
      }
    }
  }

  private static Remote putBehindLink(Remote remote, Closer closer) throws IOException {
    URI url = remote.chooseUrl();
    LinkProxy.Endpoint endpoint =
        new LinkProxy.Endpoint(
            new InetSocketAddress(url.getHost(), 0),
            new InetSocketAddress(url.getHost(), url.getPort()),
            new Route("bangalore", "frankfurt"),
            /* isWideArea= */ true);
    LinkProxy proxy =
        closer.register(
            LinkProxy.start(new EmulatedNetwork(NetworkConditions.defaults()), endpoint));
    return new Remote(
        List.of(URI.create("http://" + url.getHost() + ":" + proxy.getPort() + url.getPath())),
        remote.user());
  }
}

package dev.legate.testing.benchmark.push;

import com.google.common.io.Closer;
import dev.legate.cli.local.network.EmulatedNetwork;
import dev.legate.cli.local.network.LinkProxy;
import dev.legate.cli.local.network.NetworkConditions;
import dev.legate.cli.local.network.Route;
import dev.legate.testing.benchmark.Latencies;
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
import java.util.stream.Stream;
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

  private static final int WARM_UP_ROUNDS = 20;
  private static final String BRANCH = "refs/heads/" + GitServer.SITE + "/work";

  @Mixin private final ServerOptions options = new ServerOptions();

  @Option(names = "--servers", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  private List<ServerKind> kinds = List.of(ServerKind.values());

  @Option(names = "--pushes", description = "Pushes to each local server.")
  private int localRoundCount = 500;

  @Option(names = "--link-pushes", description = "Pushes to each peer across the link.")
  private int linkRoundCount = 50;

  private record Target(String name, Remote remote, Latencies latencies) {}

  @Override
  public Integer call() throws IOException {
    options.confineClients();
    try (Closer closer = Closer.create()) {
      WorkingCopy workingCopy =
          closer.register(WorkingCopy.generate(options.createDirectory("client"), FILE_COUNT));

      List<Target> localTargets = new ArrayList<>();
      List<Target> linkTargets = new ArrayList<>();
      for (ServerKind kind : kinds) {
        GitServer server = closer.register(kind.start(options));
        options.warmUp(kind, server);
        Remote remote = server.createProjects("timed", 1).getFirst();
        workingCopy.push(remote, "refs/heads/main");
        localTargets.add(new Target(kind + " local", remote, new Latencies()));
        linkTargets.add(
            kind == ServerKind.LEGATE
                ? new Target(kind + " at the replica", remote, new Latencies())
                : new Target(
                    kind + " across the link", putBehindLink(remote, closer), new Latencies()));
      }

      runRounds(
          workingCopy,
          localTargets.stream()
              .map(target -> new Target(target.name(), target.remote(), new Latencies()))
              .toList(),
          WARM_UP_ROUNDS);
      runRounds(workingCopy, localTargets, localRoundCount);
      runRounds(workingCopy, linkTargets, linkRoundCount);
      Stream.concat(localTargets.stream(), linkTargets.stream())
          .filter(target -> target.latencies().getCount() > 0)
          .forEach(target -> System.out.printf("%-30s %s%n", target.name(), target.latencies()));
    }
    return 0;
  }

  private static void runRounds(WorkingCopy workingCopy, List<Target> targets, int roundCount)
      throws IOException {
    List<Target> order = new ArrayList<>(targets);
    for (int round = 0; round < roundCount; round++) {
      workingCopy.commit(0);
      Collections.shuffle(order);
      for (Target target : order) {
        target.latencies().measure(() -> workingCopy.push(target.remote(), BRANCH));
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

package dev.legate.testing.benchmark.web;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.Latencies.Operation;
import dev.legate.testing.benchmark.server.GitServer;
import dev.legate.testing.benchmark.server.ServerKind;
import dev.legate.testing.benchmark.server.ServerOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times whole responses for one client. The servers take turns, so both see the same noise. */
@Command(name = "pages", description = "Latency of review pages, beside Gitea.")
public final class PageBenchmark implements Callable<Integer> {
  private static final List<ServerKind> SERVERS_WITH_PAGES =
      List.of(ServerKind.LEGATE, ServerKind.GITEA);

  @Mixin private final ServerOptions options = new ServerOptions();

  @Option(names = "--servers", split = ",", description = "The servers to measure.")
  private List<ServerKind> kinds = SERVERS_WITH_PAGES;

  @Option(names = "--rounds", description = "Measured rounds, after one that warms up.")
  private int roundCount = 3;

  @Option(names = "--duration", description = "Time for each page and server in a round.")
  private Duration duration = Duration.ofSeconds(5);

  private final Map<String, Latencies> totals = new LinkedHashMap<>();
  private long failureCount;

  private record Subject(ServerKind kind, ReviewSite site, Map<String, Operation> operations) {}

  @Override
  public Integer call() throws IOException {
    checkArgument(
        SERVERS_WITH_PAGES.containsAll(kinds), "--servers must be among %s", SERVERS_WITH_PAGES);
    options.confineClients();
    try (Closer servers = Closer.create()) {
      List<Subject> subjects = new ArrayList<>();
      for (ServerKind kind : kinds) {
        GitServer server = servers.register(kind.start(options));
        ReviewSite site =
            new ReviewSite(
                kind,
                server.createProjects("pages", 1).getFirst(),
                options.createDirectory("clone"));
        subjects.add(new Subject(kind, site, site.createOperations()));
      }
      for (int round = 0; round <= roundCount; round++) {
        measureRepeatedRequests(round, subjects);
      }
      for (int round = 1; round <= roundCount; round++) {
        for (Subject subject : subjects) {
          measureOperation(
              round,
              "first diff",
              subject,
              subject.site().createFirstView("small" + round, false),
              Duration.ZERO);
          measureOperation(
              round,
              "first large diff",
              subject,
              subject.site().createFirstView("large" + round, true),
              Duration.ZERO);
        }
      }
    }
    totals.forEach((label, total) -> System.out.printf("%-8s %s %s%n", "total", label, total));
    return failureCount == 0 ? 0 : 1;
  }

  private void measureRepeatedRequests(int round, List<Subject> subjects) {
    for (String name : subjects.getFirst().operations().keySet()) {
      for (Subject subject : subjects) {
        measureOperation(
            round, name, subject, requireNonNull(subject.operations().get(name)), duration);
      }
    }
  }

  private void measureOperation(
      int round, String name, Subject subject, Operation operation, Duration minDuration) {
    Latencies latencies = new Latencies();
    long startNanos = System.nanoTime();
    do {
      latencies.measure(operation);
    } while (System.nanoTime() - startNanos < minDuration.toNanos());
    failureCount += latencies.getFailureCount();
    String label = "%-18s %-7s".formatted(name, subject.kind());
    if (round > 0) {
      totals.computeIfAbsent(label, _ -> new Latencies()).addAll(latencies);
    }
    System.out.printf("%-8s %s %s%n", round == 0 ? "warm-up" : "round " + round, label, latencies);
  }
}

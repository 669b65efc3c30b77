package dev.legate.testing.benchmark.federation;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Range;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedMethod;
import jdk.jfr.consumer.RecordingFile;

/**
 * Finds what the slowest pushes at one site waited for. Flight Recorder times the stages of a write
 * on each node, and a push is charged the longest span of each stage that overlaps it.
 */
final class PushTrace {
  private static final String PUSH = "push";

  /** A request that needs only a processor and a carrier thread. */
  private static final String EMPTY_REQUEST = "empty request";

  private static final double EMPTY_REQUESTS_PER_SECOND = 30;
  private static final String THRESHOLD = "3ms";

  /** A file also has the events of the JVM's other recordings. */
  private static final Set<String> EVENT_NAMES = Set.of("jdk.MethodTrace", "jdk.GCPhasePause");

  private static final Map<String, String> STAGES_BY_METHOD =
      Map.of(
          "dev.legate.server.git.PushService::receive",
          "receive",
          "dev.legate.cluster.shard.Shard::sync",
          "barrier",
          "dev.legate.cluster.shard.Shard::replicateFile",
          "file copy",
          "dev.legate.cluster.shard.CommandBatcher::submitTogether",
          "commit",
          "dev.legate.cluster.raft.LogStore::writeEntries",
          "log sync",
          "dev.legate.cluster.shard.ShardApplier::applyEntries",
          "apply",
          "dev.legate.cluster.shard.ShardDownloads::ensurePresent",
          "file wait",
          "dev.legate.core.ShardStateMachine::apply",
          "evaluation",
          "dev.legate.storage.ShardStore::commit",
          "store",
          "dev.legate.storage.db.Database::writeBatch",
          "database");

  private record Span(String stage, Instant start, Instant end) {
    double getMillis() {
      return computeOverlapMillis(this);
    }

    double computeOverlapMillis(Span other) {
      Duration overlap =
          Duration.between(
              start.isAfter(other.start) ? start : other.start,
              end.isBefore(other.end) ? end : other.end);
      return overlap.isNegative() ? 0 : overlap.toNanos() / 1e6;
    }
  }

  private final TestCluster cluster;
  private final TestSite site;
  private final Queue<Span> spans = new ConcurrentLinkedQueue<>();

  PushTrace(TestCluster cluster, TestSite site) {
    this.cluster = cluster;
    this.site = site;
  }

  /** Discards the compiled code of the timed classes, so a warm-up should follow. */
  void startRecording() {
    Parallel.map(
        site.nodes().size(),
        index ->
            runJcmd(
                site.node(index),
                "JFR.start name=push-trace settings=none",
                "+jdk.GCPhasePause#enabled=true",
                "+jdk.MethodTrace#enabled=true",
                "+jdk.MethodTrace#stackTrace=false",
                "+jdk.MethodTrace#threshold=" + THRESHOLD,
                "+jdk.MethodTrace#filter=" + String.join(";", STAGES_BY_METHOD.keySet())));
  }

  /** Collects the spans of the nodes, which must not have restarted since the recording began. */
  void stopRecording() {
    Parallel.map(
        site.nodes().size(),
        index -> {
          Path file = Files.createTempFile("push-trace", ".jfr");
          try {
            var _ = runJcmd(site.node(index), "JFR.stop name=push-trace", "filename=" + file);
            return spans.addAll(
                RecordingFile.readAllEvents(file).stream()
                    .filter(event -> EVENT_NAMES.contains(event.getEventType().getName()))
                    .map(event ->
                        new Span(getStage(event), event.getStartTime(), event.getEndTime()))
                    .toList());
          } finally {
            Files.delete(file);
          }
        });
  }

  Latencies.Operation tracePush(Latencies.Operation push) {
    return () -> addSpan(PUSH, push);
  }

  void addEmptyRequests(Phase phase) {
    for (TestNode node : site.nodes()) {
      phase.addOperation(
          EMPTY_REQUEST,
          EMPTY_REQUESTS_PER_SECOND,
          () -> addSpan(EMPTY_REQUEST, () -> node.anonymousApi().send("GET", "/healthz", null)));
    }
  }

  /** Returns the mean time of the slowest 1% of the pushes in an interval, and of their stages. */
  String describeSlowestPushes(Range<Instant> interval) {
    List<Span> pushes = listPushes(interval);
    pushes.sort(Comparator.comparingDouble(Span::getMillis).reversed());
    List<Span> slowest = pushes.subList(0, Math.ceilDiv(pushes.size(), 100));
    Map<String, Double> millisByStage = new TreeMap<>();
    for (Span push : slowest) {
      Map<String, Double> longest = new TreeMap<>(Map.of(PUSH, push.getMillis()));
      spans.stream()
          .filter(span -> !span.stage().equals(PUSH))
          .forEach(span -> longest.merge(span.stage(), span.computeOverlapMillis(push), Math::max));
      longest.forEach(
          (stage, millis) -> millisByStage.merge(stage, millis / slowest.size(), Double::sum));
    }
    return millisByStage.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .map(entry -> "%s %.0f".formatted(entry.getKey(), entry.getValue()))
        .collect(joining(", "));
  }

  /** Returns the milliseconds of the slowest push that began in each second of an interval. */
  String describeSeconds(Range<Instant> interval) {
    Map<Long, Double> millisBySecond = new TreeMap<>();
    for (Span push : listPushes(interval)) {
      millisBySecond.merge(
          Duration.between(interval.lowerEndpoint(), push.start()).toSeconds(),
          push.getMillis(),
          Math::max);
    }
    return millisBySecond.values().stream().map("%.0f"::formatted).collect(joining(" "));
  }

  private List<Span> listPushes(Range<Instant> interval) {
    return new ArrayList<>(
        spans.stream()
            .filter(span -> span.stage().equals(PUSH))
            .filter(span -> interval.contains(span.start()))
            .toList());
  }

  private void addSpan(String stage, Latencies.Operation operation) throws IOException {
    Instant start = Instant.now();
    operation.run();
    spans.add(new Span(stage, start, Instant.now()));
  }

  private static String getStage(RecordedEvent event) {
    if (!event.hasField("method")) {
      return "collection";
    }
    RecordedMethod method = event.getValue("method");
    String name = method.getType().getName() + "::" + method.getName();
    return STAGES_BY_METHOD.getOrDefault(name, name);
  }

  private ProcessResult runJcmd(TestNode node, String... arguments) {
    return ProcessResult.run(
            new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                Long.toString(cluster.process(node).findHandle().orElseThrow().pid()),
                String.join(" ", arguments)),
            Duration.ofMinutes(1))
        .requireSuccess();
  }
}

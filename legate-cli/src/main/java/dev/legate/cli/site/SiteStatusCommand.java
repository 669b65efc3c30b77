package dev.legate.cli.site;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.Column;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code legate site status} command. */
@Command(name = "status", description = "Show this site's role, its links and their backlog.")
final class SiteStatusCommand implements Callable<Integer> {
  private static final int MAX_STALLED_LINE_COUNT = 20;

  @Mixin private final ClientOptions options = new ClientOptions();

  @Option(names = "--wait", description = "Show progress until the backlog is empty.")
  private boolean waitsForDrain;

  @Override
  public Integer call() throws InterruptedException {
    if (waitsForDrain) {
      new SitePoller(options).awaitDrain(_ -> true);
    }
    JsonNode status = options.createClient().get(SitePoller.STATUS_PATH);
    options.printResult(
        status,
        "%s (%s) is %s"
            .formatted(
                status.path("site").asText(),
                status.path("role").asText(),
                SiteText.describeState(status)));
    if (!options.isJson()) {
      printPeers(status.path("peers"));
      printRisks(status, options.getOut());
    }
    return 0;
  }

  private void printPeers(JsonNode peers) {
    options.printTable(
        peers,
        Column.of("PEER", "/site"),
        Column.of("ROLE", "/role"),
        new Column("STATE", SiteText::describeState),
        new Column(
            "LINK",
            peer ->
                peer.path("connected").asBoolean()
                    ? "%s, %d ms"
                        .formatted(
                            peer.hasNonNull("tunnelSite")
                                ? "through " + peer.path("tunnelSite").asText()
                                : "up",
                            peer.path("roundTripMillis").asLong())
                    : "down"),
        Column.of("SINCE", "/since"),
        Column.of("RECORDS", "/pendingRecords"),
        new Column("BACKLOG", peer -> formatBytes(peer.path("pendingBytes"))),
        new Column("RATE", peer -> formatBytes(peer.path("bytesPerSecond")) + "/s"),
        new Column("REMAINING", DrainProgress::formatRemaining),
        new Column("INCOMING", peer -> formatBytes(peer.path("incomingBytes"))));
  }

  private static void printRisks(JsonNode status, PrintWriter out) {
    if (status.hasNonNull("switchover")) {
      out.println(SiteText.describeSwitchover(status.path("switchover")));
    }
    if (!SiteText.describeProjects(status).equals("all")) {
      out.printf("Projects: %s%n", SiteText.describeProjects(status));
    }
    long unreplicatedMillis = status.path("unreplicatedMillis").asLong();
    if (unreplicatedMillis > 0) {
      out.printf(
          "The oldest write that only this site has is %s old.%n",
          DrainProgress.formatDuration(Duration.ofMillis(unreplicatedMillis)));
    }
    if (status.has("lastBackup")) {
      out.printf("Last backup: %s%n", describeBackup(status.path("lastBackup")));
    }
    if (status.hasNonNull("witnessFailure")) {
      out.printf(
          "A rollback could remain undetected, because %s%n",
          status.path("witnessFailure").asText());
    }
    for (JsonNode site : status.path("conflictingSites")) {
      out.printf(
          "%s was promoted too, so the two sites exchange nothing. At the site to keep, rejoin the other with --replace.%n",
          site.asText());
    }
    status
        .path("stoppedStreams")
        .forEach(stream -> out.println(SiteText.describeStoppedStream(stream)));
    JsonNode stalled = status.path("stalledStreams");
    stalled
        .valueStream()
        .limit(MAX_STALLED_LINE_COUNT)
        .map(SiteText::describeStalledStream)
        .forEach(out::println);
    if (stalled.size() > MAX_STALLED_LINE_COUNT) {
      out.printf(
          "%d more streams are stalled; --json lists all.%n",
          stalled.size() - MAX_STALLED_LINE_COUNT);
    }
  }

  private static String describeBackup(JsonNode time) {
    return time.isNull()
        ? "none"
        : "%s, %s ago"
            .formatted(
                time.asText(),
                DrainProgress.formatDuration(
                    Duration.between(Instant.parse(time.asText()), Instant.now())));
  }

  private static String formatBytes(JsonNode byteCount) {
    return byteCount.isNumber() ? DrainProgress.formatBytes(byteCount.asLong()) : "-";
  }
}

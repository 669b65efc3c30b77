package dev.legate.cli.site;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.Column;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code legate site status} command. */
@Command(name = "status", description = "Show this site's role, its links and their backlog.")
final class SiteStatusCommand implements Callable<Integer> {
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
                    ? "up, %d ms".formatted(peer.path("roundTripMillis").asLong())
                    : "down"),
        Column.of("SINCE", "/since"),
        Column.of("RECORDS", "/pendingRecords"),
        new Column("BACKLOG", peer -> formatBytes(peer.path("pendingBytes"))),
        new Column("RATE", peer -> formatBytes(peer.path("bytesPerSecond")) + "/s"),
        new Column("REMAINING", DrainProgress::formatRemaining),
        new Column("INCOMING", peer -> formatBytes(peer.path("incomingBytes"))));
  }

  private static void printRisks(JsonNode status, PrintWriter out) {
    long unreplicatedMillis = status.path("unreplicatedMillis").asLong();
    if (unreplicatedMillis > 0) {
      out.printf(
          "The oldest write that only this site has is %s old.%n",
          DrainProgress.formatDuration(Duration.ofMillis(unreplicatedMillis)));
    }
    if (status.has("lastBackup")) {
      out.printf("Last backup: %s%n", status.path("lastBackup").asText("none"));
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
    status
        .path("stalledStreams")
        .forEach(stream -> out.println(SiteText.describeStalledStream(stream)));
  }

  private static String formatBytes(JsonNode byteCount) {
    return byteCount.isNumber() ? DrainProgress.formatBytes(byteCount.asLong()) : "-";
  }
}

package dev.legate.cli.site;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Formats the backlog of a site's status response, and draws its progress towards zero. */
final class DrainProgress {
  private static final int BAR_WIDTH = 20;
  private static final List<String> BYTE_UNITS = List.of("KiB", "MiB", "GiB", "TiB");
  private static final String ERASE_LINE = "\r\033[K";

  private final PrintWriter output;
  private final boolean terminal;
  private long peakBytes;

  DrainProgress(PrintWriter output, boolean terminal) {
    this.output = output;
    this.terminal = terminal;
  }

  /** Prints the state of {@code peers}, and returns whether they have received everything. */
  boolean update(List<JsonNode> peers) {
    long recordCount = sumField(peers, "pendingRecords");
    long byteCount = sumField(peers, "pendingBytes");
    peakBytes = Math.max(peakBytes, byteCount);
    int percent = peakBytes == 0 ? 100 : (int) (100 * (peakBytes - byteCount) / peakBytes);
    int filledWidth = percent * BAR_WIDTH / 100;
    String remaining =
        peers.stream()
            .max(
                Comparator.comparingLong(
                    peer -> peer.path("secondsRemaining").asLong(Long.MAX_VALUE)))
            .map(peer ->
                peer.path("connected").asBoolean() ? formatRemaining(peer) + " left" : "link down")
            .orElse("");
    String line =
        "[%s%s] %3d%%  %d records, %s at %s/s, %s"
            .formatted(
                "#".repeat(filledWidth),
                "-".repeat(BAR_WIDTH - filledWidth),
                percent,
                recordCount,
                formatBytes(byteCount),
                formatBytes(sumField(peers, "bytesPerSecond")),
                remaining);
    output.print(terminal ? ERASE_LINE + line : line);
    if (!terminal || recordCount == 0) {
      output.println();
    }
    output.flush();
    return recordCount == 0;
  }

  static String formatBytes(long byteCount) {
    int exponent =
        Math.min((63 - Long.numberOfLeadingZeros(byteCount | 1)) / 10, BYTE_UNITS.size());
    return exponent == 0
        ? byteCount + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %s",
            byteCount / Math.pow(1024, exponent),
            BYTE_UNITS.get(exponent - 1));
  }

  static String formatRemaining(JsonNode peer) {
    return peer.hasNonNull("secondsRemaining")
        ? formatDuration(Duration.ofSeconds(peer.path("secondsRemaining").asLong()))
        : "-";
  }

  static String formatDuration(Duration duration) {
    return "%d:%02d:%02d"
        .formatted(duration.toHours(), duration.toMinutesPart(), duration.toSecondsPart());
  }

  private static long sumField(List<JsonNode> peers, String field) {
    return peers.stream().mapToLong(peer -> peer.path(field).asLong()).sum();
  }
}

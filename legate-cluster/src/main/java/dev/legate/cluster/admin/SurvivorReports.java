package dev.legate.cluster.admin;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import dev.legate.cluster.DurableFiles;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.proto.SurvivorReport;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** The files with which an operator carries each {@link SurvivorReport} to the other survivors. */
public final class SurvivorReports {
  private static final String SUFFIX = ".report";

  /** Keeps the files of an earlier recovery from standing in for current reports. */
  private static final Duration MAX_AGE = Duration.ofHours(1);

  private SurvivorReports() {}

  /**
   * Writes or replaces the report of the stopped node that has {@code settings}. Refuses a {@code
   * directory} from before that node's last run.
   */
  public static void writeReport(
      Path directory, NodeSettings settings, NodeStore store, Set<String> lostNodes)
      throws IOException {
    SurvivorReport report =
        new OfflineNode(settings, store)
            .createReport(lostNodes).toBuilder()
                .setWrittenAtMillis(System.currentTimeMillis())
                .build();
    Path file = directory.resolve(report.getNode() + SUFFIX);
    if (Files.exists(file) && readReport(file).getLastRunMillis() != report.getLastRunMillis()) {
      throw new RefusedException(
          Refusal.Code.INVALID,
          "Nothing was changed, because %s has run since it wrote %s, so the other reports there may be outdated. Stop all survivors, and begin again with a new --reports DIRECTORY on each"
              .formatted(report.getNode(), file));
    }
    DurableFiles.createDirectories(directory);
    DurableFiles.write(file, appendChecksum(report.toByteArray()));
  }

  /** Omits the reports that have expired at {@code now}. */
  public static List<SurvivorReport> readReports(Path directory, Instant now) throws IOException {
    List<SurvivorReport> reports = new ArrayList<>();
    for (Path file : MoreFiles.listFiles(directory)) {
      if (file.toString().endsWith(SUFFIX)) {
        reports.add(readReport(file));
      }
    }
    reports.removeIf(report -> report.getWrittenAtMillis() < now.minus(MAX_AGE).toEpochMilli());
    return reports;
  }

  private static SurvivorReport readReport(Path file) throws IOException {
    byte[] stored = Files.readAllBytes(file);
    byte[] content = Arrays.copyOf(stored, Math.max(0, stored.length - Integer.BYTES));
    // A truncated message could parse as a report with fewer copies.
    if (Arrays.equals(stored, appendChecksum(content))) {
      SurvivorReport report = SurvivorReport.parseFrom(content);
      if (file.endsWith(report.getNode() + SUFFIX)) {
        return report;
      }
    }
    throw new RefusedException(Refusal.Code.INVALID, file + " is damaged or was renamed");
  }

  private static byte[] appendChecksum(byte[] content) {
    return Bytes.concat(content, Hashing.crc32c().hashBytes(content).asBytes());
  }
}

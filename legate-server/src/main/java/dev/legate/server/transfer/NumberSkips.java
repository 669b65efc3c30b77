package dev.legate.server.transfer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.RefusedException;
import dev.legate.core.imports.ImportView;
import dev.legate.core.number.NumberSpan;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LogView;
import dev.legate.federation.Federation;
import dev.legate.server.auth.ProjectAccess;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/** Keeps every site from issuing the review numbers of the host that a project comes from. */
final class NumberSkips {
  private record Range(long projectId, int index) {}

  private final SiteLog cluster;
  private final Federation federation;
  private final OtherSites otherSites;

  /** The numbers up to which this site has every review that another site has opened. */
  private final Cache<Range, Integer> reservedNumbers =
      Caffeine.newBuilder().maximumSize(1000).expireAfterWrite(Duration.ofMinutes(10)).build();

  NumberSkips(SiteLog cluster, Federation federation) {
    this.cluster = cluster;
    this.federation = federation;
    this.otherSites = new OtherSites(cluster, federation);
  }

  void skipThrough(ProjectAccess access, String requestId, int number) {
    RefusedException.requireAccepted(
        federation.execute(access.newCommand(requestId).setSkipNumbersThrough(number).build()));
  }

  /** Returns once every site has applied the skip. */
  void confirmSkip(long projectId, int number) {
    otherSites.callEach(
        projectId,
        describeSkip(number),
        site -> {
          if (mayLackSkip(projectId, site)) {
            federation.synchronize(site, projectId);
          }
        });
  }

  /**
   * Returns once no review with one of {@code numbers} can still arrive from another site, whose
   * record would then stop the project's stream.
   */
  void reserveForImport(ProjectAccess access, List<Integer> numbers) {
    long projectId = access.projectId();
    Map<Range, Integer> lastNumbers = new HashMap<>();
    try (ProjectHandle handle = cluster.read(projectId)) {
      ImportView imports = new ImportView(handle.view());
      int skippedNumber = handle.view().state().getNumberCursor().getSkippedThrough();
      for (int number : numbers) {
        if (number < 1 || number >= NumberSpan.LIMIT || imports.findState(number).isPresent()) {
          continue;
        }
        Range range = new Range(projectId, ReviewNumbers.getRangeIndex(number));
        if (number > reservedNumbers.asMap().getOrDefault(range, 0)) {
          lastNumbers.merge(range, Math.max(number, skippedNumber), Math::max);
        }
      }
    }
    lastNumbers.forEach((range, number) -> {
      skipThrough(access, "", number);
      confirmSkip(projectId, number);
      otherSites.callEach(
          projectId, describeSkip(number), site -> federation.receiveRecords(site, projectId));
      reservedNumbers.put(range, number);
    });
  }

  private static String describeSkip(int number) {
    return "skipping review numbers through " + number;
  }

  /** Returns false if {@code site} has acknowledged every record that skips numbers. */
  private boolean mayLackSkip(long projectId, String site) {
    try (ProjectHandle handle = cluster.read(projectId)) {
      LogView log = handle.view().log();
      VersionVector acknowledged = log.getOutbox(site).getAcknowledged();
      AtomicBoolean missing = new AtomicBoolean(log.needsSnapshot(acknowledged));
      log.scanMissing(
          acknowledged,
          logged -> {
            if (logged.record().getChangesList().stream()
                .anyMatch(change -> change.getNumbers().hasSkippedThrough())) {
              missing.set(true);
            }
            return !missing.get();
          });
      return missing.get();
    }
  }
}

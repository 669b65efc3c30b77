package dev.legate.core.stream;

import dev.legate.core.FormatVersion;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Footprint;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.VersionVector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Selects the part of a backlog that a call depends on, from the footprints of the records.
 *
 * <p>A call or a record depends on each earlier record that writes a key that it reads. A record
 * also depends on each earlier one that verifies a key that it writes.
 */
public final class Dependencies {
  private final Set<Integer> readKeys;
  private final String requestId;
  private final Set<Integer> writtenKeys = new HashSet<>();
  private final List<LoggedRecord> selected = new ArrayList<>();
  private boolean overtakable = true;

  Dependencies(Set<Integer> readKeys, String requestId) {
    this.readKeys = new HashSet<>(readKeys);
    this.requestId = requestId;
  }

  /**
   * Returns, in log order, the records that {@code peer} lacks and needs for a call, or empty if
   * nothing may overtake this backlog.
   *
   * @param readKeys what the call reads, from {@link dev.legate.core.ReadSets}
   * @param requestId selects the record that the call wrote, unless it is empty
   */
  public static Optional<List<LoggedRecord>> select(
      ProjectView view, String peer, Set<Integer> readKeys, String requestId) {
    LogView log = view.log();
    VersionVector acknowledged = log.getOutbox(peer).getAcknowledged();
    // A catalog version stands for all catalog records up to it.
    if (view.projectId() == ProjectView.CATALOG_ID || log.needsSnapshot(acknowledged)) {
      return Optional.empty();
    }
    Dependencies dependencies = new Dependencies(readKeys, requestId);
    String primary = view.state().getPrimary();
    log.scanMissingBackward(
        acknowledged,
        logged -> {
          if (!isRedundant(logged.record(), peer, primary)) {
            dependencies.visitRecord(logged);
          }
          return dependencies.overtakable;
        });
    return dependencies.overtakable
        ? Optional.of(dependencies.selected.reversed())
        : Optional.empty();
  }

  /** What a site applied early for the peer or for the primary, the peer has or gets first. */
  static boolean isRedundant(ProjectRecord record, String peer, String primary) {
    return record.getChangesList().getLast().hasEarlyRecord()
        && (record.getWriterSite().equals(peer) || !record.getOrigin().equals(primary));
  }

  private void visitRecord(LoggedRecord logged) {
    List<ProjectRecord> records = Records.flatten(logged.record()).toList();
    overtakable = records.stream().allMatch(Dependencies::isOvertakable);
    if (records.stream().anyMatch(this::isNeeded)) {
      selected.add(logged);
      records.forEach(record -> addKeys(record.getFootprint()));
    }
  }

  void addKeys(Footprint footprint) {
    readKeys.addAll(footprint.getReadList());
    readKeys.addAll(footprint.getVerifiedList());
    writtenKeys.addAll(footprint.getWrittenList());
  }

  boolean dependsOn(Footprint earlier) {
    return earlier.getChangesSettings()
        || !Collections.disjoint(readKeys, earlier.getWrittenList())
        || !Collections.disjoint(writtenKeys, earlier.getVerifiedList());
  }

  private boolean isNeeded(ProjectRecord record) {
    return dependsOn(record.getFootprint())
        || (!requestId.isEmpty() && record.getRequestId().equals(requestId));
  }

  static boolean isOvertakable(ProjectRecord record) {
    return record.hasFootprint()
        && record.getFormatVersion() >= FormatVersion.OLDEST_ACTIVE
        && record.getChangesList().stream()
            .noneMatch(change -> change.hasSite() || change.hasRescueMarker());
  }
}

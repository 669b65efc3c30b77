package dev.legate.server.webhook;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.hash.Hashing;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.SiteSettings;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.stream.EarlyRecords;
import dev.legate.core.stream.Streams;
import dev.legate.federation.Federation;
import dev.legate.server.webhook.proto.ActivePeriod;
import dev.legate.server.webhook.proto.StartPoint;
import dev.legate.server.webhook.proto.StartPointMap;
import dev.legate.server.webhook.proto.Webhook;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which records of each project precede a hook's activation. Unlike the cursors, this is a site
 * setting, so a restored site recovers it with the hook. It is not a field of the hook, which is
 * parsed for every record.
 */
public final class StartPoints {
  /** The first part of the settings' keys. */
  public static final String FEATURE = "webhook-start";

  private static final int PROJECTS_PER_BUCKET = 5000;
  private static final int MAX_PERIOD_COUNT = 16;

  private StartPoints() {}

  static StartPoint readCurrent(ProjectView project) {
    StartPoint.Builder point =
        StartPoint.newBuilder().setLogicalTime(project.log().state().getLogicalTime());
    project
        .log()
        .getApplied()
        .getHeadsMap()
        .forEach((origin, head) -> point.putSequences(origin, head.getSequence()));
    EarlyRecords.listPending(project)
        .forEach(record -> point.addEarlyRecords(formatId(RecordId.of(record))));
    return point.build();
  }

  /** Stores the period of the activation that ends at the update time of {@code hook}. */
  static void addEndedPeriod(Webhook.Builder hook) {
    hook.addEarlierPeriods(
        ActivePeriod.newBuilder()
            .setStartMillis(hook.getActivatedAtMillis())
            .setEndMillis(hook.getUpdatedAtMillis()));
    if (hook.getEarlierPeriodsCount() > MAX_PERIOD_COUNT) {
      // A restore then sends additional events, rather than too few.
      long startMillis = hook.getEarlierPeriods(0).getStartMillis();
      hook.removeEarlierPeriods(0).getEarlierPeriodsBuilder(0).setStartMillis(startMillis);
    }
  }

  static boolean coversId(StartPoint point, RecordId id) {
    if (point.getEarlierPeriodsList().stream()
        .anyMatch(period ->
            period.getStartMillis() <= id.timeMillis()
                && id.timeMillis() <= period.getEndMillis())) {
      return false;
    }
    return id.sequence()
            <= point.getSequencesOrDefault(Streams.getName(id.origin(), id.sequence()), -1)
        || point.getEarlyRecordsList().contains(formatId(id));
  }

  static boolean coversRecord(StartPoint point, ProjectRecord record) {
    // A restored site reuses the sequence numbers of the records that it lost.
    return coversId(point, RecordId.of(record))
        && record.getLogicalTime() <= point.getLogicalTime();
  }

  /** Returns the hook's {@code start_bucket_count}. */
  static int storePoints(
      Federation federation, Webhook hook, Map<Long, StartPoint> pointsByProject) {
    // The count never falls, so that deletePoints finds every bucket.
    int bucketCount =
        Math.max(hook.getStartBucketCount(), 1 + pointsByProject.size() / PROJECTS_PER_BUCKET);
    List<StartPointMap.Builder> buckets =
        Stream.generate(StartPointMap::newBuilder).limit(bucketCount).toList();
    pointsByProject.forEach((projectId, point) ->
        buckets.get(Hashing.consistentHash(projectId, bucketCount)).putPoints(projectId, point));
    for (int index = 0; index < bucketCount; index++) {
      StartPointMap bucket =
          buckets.get(index).setActivatedAtMillis(hook.getActivatedAtMillis()).build();
      writeSetting(
          federation, LocalEntries.putValue(formatKey(hook, index), bucket.toByteString()).build());
    }
    return bucketCount;
  }

  static void deletePoints(Federation federation, Webhook hook) {
    for (int index = 0; index < hook.getStartBucketCount(); index++) {
      writeSetting(federation, LocalEntries.deleteKey(formatKey(hook, index)));
    }
  }

  /**
   * Returns empty if the activation stored no points. That of a project which the hook did not yet
   * observe covers no record.
   */
  static Optional<StartPoint> findPoint(SiteSettings settings, Webhook hook, long projectId) {
    int index = Hashing.consistentHash(projectId, Math.max(1, hook.getStartBucketCount()));
    return settings
        .find(formatKey(hook, index))
        .map(value -> Messages.parse(StartPointMap.parser(), value))
        .filter(bucket -> bucket.getActivatedAtMillis() == hook.getActivatedAtMillis())
        .map(bucket -> bucket.getPointsOrDefault(projectId, StartPoint.getDefaultInstance()))
        .map(point -> point.toBuilder().addAllEarlierPeriods(hook.getEarlierPeriodsList()).build());
  }

  private static void writeSetting(Federation federation, LocalMutation mutation) {
    requireAccepted(
        federation.execute(
            Command.newBuilder().setProjectId(CATALOG_ID).setWriteSetting(mutation).build()));
  }

  private static String formatKey(Webhook hook, int bucketIndex) {
    return FEATURE + "/" + hook.getTargetId() + "/" + hook.getId() + "/" + bucketIndex;
  }

  private static String formatId(RecordId id) {
    return id.origin() + "/" + id.sequence() + "/" + id.timeMillis();
  }
}

package dev.legate.server.webhook;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.ByteString;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.SiteSettings;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalMutation;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.webhook.proto.ActivePeriodBucket;
import dev.legate.server.webhook.proto.ActivePeriodList;
import dev.legate.server.webhook.proto.LogPoint;
import dev.legate.server.webhook.proto.Webhook;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * Stores each hook's {@link ActivePeriods}. Unlike the cursors they are site settings, so a
 * restored site recovers them. They are not part of the hook, which is parsed for every record.
 */
public final class PeriodStore {
  private static final String FEATURE = "webhook-periods";
  private static final String FORMAT_5_FEATURE = "webhook-start";

  /** The first parts of the settings' keys. */
  public static final Set<String> FEATURES = Set.of(FEATURE, FORMAT_5_FEATURE);

  /** Keeps a setting within the size of one command. */
  private static final int PROJECT_IDS_PER_BUCKET = 512;

  private final Federation federation;
  private final Catalog catalog;

  PeriodStore(Federation federation, Catalog catalog) {
    this.federation = federation;
    this.catalog = catalog;
  }

  /** Returns the periods of the active {@code hook}. */
  static ActivePeriodList readPeriods(SiteSettings settings, Webhook hook, long projectId) {
    ByteString bucket = readBucket(settings, hook, projectId / PROJECT_IDS_PER_BUCKET);
    return ActivePeriods.includeActivation(
        getList(Messages.parse(ActivePeriodBucket.parser(), bucket), projectId),
        hook.getActivatedAtMillis());
  }

  void storeStarts(Webhook hook, Map<Long, LogPoint> startsByProject) {
    updateLists(
        hook,
        startsByProject,
        (list, start) -> ActivePeriods.startPeriod(list, hook.getActivatedAtMillis(), start));
  }

  void storeEnds(Webhook hook, Map<Long, LogPoint> endsByProject) {
    updateLists(
        hook,
        endsByProject,
        (list, end) -> ActivePeriods.endPeriod(list, hook.getActivatedAtMillis(), end));
  }

  void deletePeriods(Webhook hook) {
    for (ByteString bucket : catalog.syncSettings().list(formatPrefix(FEATURE, hook))) {
      long index = Messages.parse(ActivePeriodBucket.parser(), bucket).getIndex();
      writeSetting(LocalEntries.deleteKey(formatPrefix(FEATURE, hook) + index));
    }
    for (int index = 0; index < hook.getStartBucketCount(); index++) {
      writeSetting(LocalEntries.deleteKey(formatPrefix(FORMAT_5_FEATURE, hook) + index));
    }
  }

  private void updateLists(
      Webhook hook,
      Map<Long, LogPoint> pointsByProject,
      BiFunction<ActivePeriodList, LogPoint, ActivePeriodList> update) {
    SiteSettings settings = catalog.syncSettings();
    pointsByProject.entrySet().stream()
        .collect(groupingBy(point -> point.getKey() / PROJECT_IDS_PER_BUCKET))
        .forEach((index, points) -> {
          ByteString stored = readBucket(settings, hook, index);
          ActivePeriodBucket previous = Messages.parse(ActivePeriodBucket.parser(), stored);
          ActivePeriodBucket.Builder bucket = previous.toBuilder().setIndex(index);
          points.forEach(point ->
              bucket.putLists(
                  point.getKey(),
                  update.apply(getList(previous, point.getKey()), point.getValue())));
          writeSetting(
              LocalEntries.putValue(
                      formatPrefix(FEATURE, hook) + index, bucket.build().toByteString())
                  .setExpectedValue(stored)
                  .build());
        });
  }

  private static ByteString readBucket(SiteSettings settings, Webhook hook, long index) {
    return settings.find(formatPrefix(FEATURE, hook) + index).orElse(ByteString.EMPTY);
  }

  private static ActivePeriodList getList(ActivePeriodBucket bucket, long projectId) {
    return bucket.getListsOrDefault(projectId, ActivePeriodList.getDefaultInstance());
  }

  private void writeSetting(LocalMutation mutation) {
    requireAccepted(
        federation.execute(
            Command.newBuilder().setProjectId(CATALOG_ID).setWriteSetting(mutation).build()));
  }

  private static String formatPrefix(String feature, Webhook hook) {
    return feature + "/" + hook.getTargetId() + "/" + hook.getId() + "/";
  }
}

package dev.legate.server.cluster;

import com.google.protobuf.Int64Value;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalWrite;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** When {@code legate backup create} last finished at this site. */
public final class LastBackup {
  private static final String KEY = "backup/finished-at";

  private LastBackup() {}

  public static Optional<Instant> findTime(SiteCluster cluster) {
    long millis = Messages.readLocal(cluster.staleCatalog(), KEY, Int64Value.parser()).getValue();
    return millis == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(millis));
  }

  public static void registerGauge(SiteCluster cluster, MeterRegistry meters) {
    Gauge.builder(
            "legate.backup.age.seconds",
            () ->
                findTime(cluster)
                    .map(time ->
                        (double) Duration.between(time, cluster.getMajorityTime()).toSeconds())
                    .orElse(Double.POSITIVE_INFINITY))
        .register(meters);
  }

  static void storeCompletion(SiteCluster cluster) {
    Int64Value millis = Int64Value.of(cluster.getMajorityTime().toEpochMilli());
    RefusedException.requireAccepted(
        cluster.submit(
            Command.newBuilder()
                .setProjectId(ProjectView.CATALOG_ID)
                .setLocalWrite(
                    LocalWrite.newBuilder().addMutations(LocalEntries.putMessage(KEY, millis)))
                .build()));
    cluster.syncCatalog();
  }
}

package dev.legate.federation.rescue;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.hash.Hashing;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.RescueNotice;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.write.CommandRouter;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/**
 * Copies rescue notices from the shards to the catalog, where every node of every site reads them.
 */
public final class RescueNotifier {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_NOTICES_PER_POLL = 200;

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Scheduler scheduler;

  private final CommandRouter router;

  public RescueNotifier(
      LocalSite site, SiteCluster cluster, Scheduler scheduler, CommandRouter router) {
    this.router = router;
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;
  }

  public void start() {
    scheduler.repeat("publish-rescue-notices", POLL_INTERVAL, this::publishNotices);
  }

  private void publishNotices() {
    if (site.topology().members().size() < 2 || !site.hasCurrentDisks()) {
      return;
    }
    cluster.listShards().stream()
        .map(ShardLocation::shardId)
        .filter(cluster::isLeader)
        .forEach(this::publishShardNotices);
  }

  private void publishShardNotices(int shardId) {
    List<RescueNotice> notices;
    try (ShardHandle shard = cluster.readShardStale(shardId)) {
      notices = shard.view().listQueuedRescueNotices(MAX_NOTICES_PER_POLL);
    }
    if (notices.isEmpty()) {
      return;
    }
    site.requireWritable();
    // After a crash between the two steps, the request ID keeps a dismissed notice from returning.
    // A switchover can leave notices at a replica, which forwards them.
    Parallel.runAll(
        notices,
        notice ->
            RefusedException.requireAccepted(
                router.execute(
                    site.newCommand(CATALOG_ID)
                        .setRequestId("rescue/" + Hashing.sha256().hashBytes(notice.toByteArray()))
                        .setCatalog(CatalogCommand.newBuilder().setPutRescueNotice(notice))
                        .build())));
    submitAll(
        notices, notice -> site.newCommand(notice.getProjectId()).setDequeueRescueNotice(notice));
  }

  private void submitAll(
      List<RescueNotice> notices, Function<RescueNotice, Command.Builder> createCommand) {
    cluster
        .submitAll(notices.stream().map(createCommand).map(Command.Builder::build).toList())
        .forEach(RefusedException::requireAccepted);
  }
}

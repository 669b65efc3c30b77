package dev.legate.federation.upgrade;

import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.proto.Command;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;

/** Resumes, once after an upgrade, the streams that the earlier release had stopped. */
public final class StreamResumer {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  private final LocalSite site;
  private final SiteCluster cluster;

  public StreamResumer(LocalSite site, SiteCluster cluster) {
    this.site = site;
    this.cluster = cluster;
  }

  /** Also starts the other step of an upgrade, the {@link LegacySettingsPublisher}. */
  public void start(Scheduler scheduler) {
    scheduler.repeat("resume-streams-after-upgrade", POLL_INTERVAL, this::resumeShards);
    new LegacySettingsPublisher(site, cluster).start(scheduler);
  }

  private void resumeShards() {
    cluster.listShards().stream()
        .map(ShardLocation::shardId)
        .filter(cluster::isLeader)
        .forEach(this::resumeShard);
  }

  private void resumeShard(int shardId) {
    int version = cluster.formats().getLevels().getAccepted();
    List<Command> commands;
    try (ShardHandle shard = cluster.readShardStale(shardId)) {
      commands =
          shard.view().listStoppedProjects().stream()
              .filter(projectId -> shard.project(projectId).log().isStoppedBeforeFormat(version))
              .map(projectId -> site.newCommand(projectId).setClearStreamFault(true).build())
              .toList();
    }
    if (!commands.isEmpty()) {
      site.evaluateAll(commands);
    }
  }
}

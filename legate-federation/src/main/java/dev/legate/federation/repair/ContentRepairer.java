package dev.legate.federation.repair;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.RecordListener;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.write.CommandRouter;
import dev.legate.storage.Closures;
import dev.legate.storage.FileStore;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps asking all peers for the LFS objects and the commits of revisions that this site lacks. A
 * backup, a snapshot or a record brings only the row of content that its source has lost, and
 * another site may have it, or get it later.
 */
public final class ContentRepairer implements RecordListener {
  private static final Logger logger = LoggerFactory.getLogger(ContentRepairer.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SCAN_INTERVAL = Duration.ofHours(6);
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(2);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(5);
  private static final int MAX_PROJECTS_PER_POLL = 50;

  private record Retry(Deadline deadline, Duration delay) {}

  private final LocalSite site;
  private final SiteCluster cluster;
  private final LfsDownloader downloader;
  private final RevisionResender resender;
  private final Set<Long> changedProjectIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> scannedProjectIds = new LinkedHashSet<>();
  private final Map<Integer, Deadline> nextScansByShard = new HashMap<>();
  private final Map<Long, Retry> retriesByProject = new HashMap<>();

  public ContentRepairer(
      LocalSite site,
      SiteCluster cluster,
      Scheduler scheduler,
      SiteTransport transport,
      CommandRouter router) {
    this.site = site;
    this.cluster = cluster;
    this.downloader = new LfsDownloader(cluster, scheduler, transport);
    this.resender = new RevisionResender(cluster, transport, router);
  }

  public void start(Scheduler scheduler) {
    scheduler.repeat("repair-content", POLL_INTERVAL, this::repairDueProjects);
  }

  /**
   * {@code records} is empty after a snapshot. A change of a site ends a restored copy's rejoin.
   */
  @Override
  public void onRecordsApplied(int shardId, long projectId, List<LoggedRecord> records) {
    if (records.isEmpty()
        || records.stream()
            .filter(logged -> logged.withoutFiles() && logged.arrival().timeMillis() > 0)
            .flatMap(logged -> logged.record().getChangesList().stream())
            .anyMatch(change -> change.hasLfsObject() || change.hasSite())) {
      changedProjectIds.add(projectId);
    }
  }

  private void repairDueProjects() {
    if (!site.isReadable() || site.topology().listPeers().isEmpty()) {
      return;
    }
    scheduleScans();
    Stream<Long> retriedIds =
        Maps.filterValues(retriesByProject, retry -> retry.deadline().isExpired())
            .keySet()
            .stream();
    for (long projectId :
        Streams.concat(retriedIds, changedProjectIds.stream(), scannedProjectIds.stream())
            .distinct()
            .limit(MAX_PROJECTS_PER_POLL)
            .toList()) {
      changedProjectIds.remove(projectId);
      scannedProjectIds.remove(projectId);
      Retry previous = retriesByProject.remove(projectId);
      if (!tryRepair(projectId)) {
        Duration delay =
            previous == null
                ? MIN_RETRY_DELAY
                : Comparators.min(previous.delay().multipliedBy(2), MAX_RETRY_DELAY);
        retriesByProject.put(projectId, new Retry(Deadline.after(delay), delay));
      }
    }
  }

  /** The rows say what is missing, so a new leader finds all that its predecessor asked for. */
  private void scheduleScans() {
    for (ShardLocation location : cluster.listShards()) {
      int shardId = location.shardId();
      Deadline nextScan = nextScansByShard.get(shardId);
      if (!cluster.isLeader(shardId)) {
        nextScansByShard.remove(shardId);
      } else if (nextScan == null || nextScan.isExpired()) {
        try (ShardHandle shard = cluster.readShardStale(shardId)) {
          scannedProjectIds.addAll(shard.listProjectIds());
        }
        nextScansByShard.put(shardId, Deadline.after(SCAN_INTERVAL));
      }
    }
  }

  /** Returns whether this node has nothing more to ask for. */
  private boolean tryRepair(long projectId) {
    try {
      if (site.catalog().findProject(projectId).filter(project -> !project.getPurged()).isEmpty()
          || !cluster.isLeader(cluster.locate(projectId).shardId())) {
        return true;
      }
      List<StoredFile> files;
      Set<ObjectId> revisionIds;
      try (ProjectHandle project = cluster.readStale(projectId)) {
        if (!project.view().exists()) {
          return true;
        }
        files = listMissingFiles(project);
        revisionIds = Closures.listMissingRevisions(project.objects(), project.view());
      }
      for (String peer : site.topology().listPeers()) {
        askPeer(peer, projectId, files, revisionIds);
      }
      return files.isEmpty() && revisionIds.isEmpty();
    } catch (IOException | RefusedException e) {
      logger.info("Cannot check the content of project {}: {}", projectId, e.toString());
      return false;
    }
  }

  private void askPeer(
      String peer, long projectId, List<StoredFile> files, Set<ObjectId> revisionIds) {
    try {
      for (StoredFile file : files) {
        if (cluster.getObjects(projectId).files().isMissing(file)) {
          downloader.downloadFile(peer, projectId, file);
        }
      }
      if (!revisionIds.isEmpty()) {
        resender.requestRevisions(peer, projectId, revisionIds);
      }
    } catch (RefusedException | OutcomeUnknownException | RpcException | UncheckedIOException e) {
      logger.info("Cannot ask {} for content of project {}: {}", peer, projectId, e.toString());
    }
  }

  private static List<StoredFile> listMissingFiles(ProjectHandle project) {
    List<StoredFile> missing = new ArrayList<>();
    project
        .view()
        .scanLfsObjects(object -> {
          StoredFile file = FileStore.describeLfsObject(object.getSha256(), object.getSize());
          return !project.objects().files().isMissing(file) || missing.add(file);
        });
    return missing;
  }
}

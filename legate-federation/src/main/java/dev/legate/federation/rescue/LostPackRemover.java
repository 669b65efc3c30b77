package dev.legate.federation.rescue;

import static dev.legate.core.RefusedException.requireAccepted;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.protobuf.Empty;
import dev.legate.cluster.SiteLog;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.PruneObjects;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.rescue.DeferredOrphans;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SendWindow.Flow;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.proto.ObjectTransfer;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.stream.FileTransfer;
import dev.legate.storage.Closures;
import dev.legate.storage.LostPacks;
import dev.legate.storage.ProjectObjects;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the objects of a rejoining site's copy readable and complete although a pack is lost, as in
 * a salvaged backup. The rescue then lists the writes whose commits are gone.
 */
public final class LostPackRemover {
  private static final SiteMethod<Empty, ObjectTransfer> SEND_OBJECTS =
      new SiteMethod<>("SendAllObjects", Empty.parser(), ObjectTransfer.parser());

  private static final Logger logger = LoggerFactory.getLogger(LostPackRemover.class);
  private static final Duration POLL_TIME = Duration.ofMillis(500);

  private record TransferKey(String receiver, long projectId) {}

  private final SiteLog cluster;
  private final Scheduler scheduler;
  private final SiteTransport transport;
  private final LoadingCache<TransferKey, CompletableFuture<List<StoredFile>>> transfers;

  public LostPackRemover(SiteLog cluster, Scheduler scheduler, SiteTransport transport) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.transport = transport;
    transfers =
        Caffeine.newBuilder()
            .expireAfterAccess(Duration.ofMinutes(1))
            .build(key -> scheduler.supplyAsync(() -> sendObjects(key)));
    transport.register(
        SEND_OBJECTS,
        Callers.PEERS,
        (sender, projectId, _) -> pollTransfer(new TransferKey(sender, projectId)));
  }

  /** Runs on the leader of the copy, which must take no further records. */
  public void removeLostPacks(long projectId, String primary) {
    ProjectObjects objects = cluster.getObjects(projectId);
    List<StoredFile> lost = LostPacks.listUnrepairablePacks(objects);
    if (lost.isEmpty()) {
      return;
    }
    try {
      for (StoredFile pack : lost) {
        if (!cluster.isFileLost(projectId, pack)) {
          throw new RefusedException(
              Code.UNAVAILABLE, "the pack %s is being repaired".formatted(pack.getSha256()));
        }
      }
      List<StoredFile> supplied = requestObjects(projectId, primary);
      for (PruneObjects step : LostPacks.planRemoval(objects, lost, supplied)) {
        Command.Builder command =
            Command.newBuilder().setProjectId(projectId).setPruneObjects(step);
        if (step.getDropsLostPacks()) {
          command.getObjectsBuilder().addAllFiles(supplied);
        }
        requireAccepted(cluster.submit(command.build()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    logger.warn("Project {} continues its rejoin without {} lost packs", projectId, lost.size());
  }

  /** An intact orphan can build on a delivered commit of a lost pack. */
  private List<StoredFile> requestObjects(long projectId, String primary) {
    Route route = transport.openRoute(primary, projectId);
    VersionVector received =
        route.send(OrphanReceiver.DESCRIBE, Empty.getDefaultInstance()).getApplied();
    if (cluster.read(projectId, view -> !mayHaveOrphans(view, route, received))) {
      return List.of();
    }
    ObjectTransfer transfer;
    do {
      transfer = route.send(SEND_OBJECTS, Empty.getDefaultInstance());
    } while (!transfer.getComplete());
    return transfer.getPacksList();
  }

  private static boolean mayHaveOrphans(ProjectView copy, Route route, VersionVector received) {
    return DeferredOrphans.exists(copy)
        || OrphanUploader.findFork(copy.log(), route, received).countOrphans(copy.log()) > 0;
  }

  private ObjectTransfer pollTransfer(TransferKey key) {
    CompletableFuture<List<StoredFile>> transfer = transfers.get(key);
    if (!Blocking.awaitDone(transfer, POLL_TIME)) {
      return ObjectTransfer.getDefaultInstance();
    }
    transfers.invalidate(key);
    return ObjectTransfer.newBuilder()
        .setComplete(true)
        .addAllPacks(Blocking.await(transfer))
        .build();
  }

  private List<StoredFile> sendObjects(TransferKey key) {
    try {
      List<StoredFile> packs =
          Closures.packAllObjects(cluster.getObjects(key.projectId())).stream().toList();
      Route route = transport.openRoute(key.receiver(), key.projectId());
      Flow flow = new Flow();
      Blocking.await(
          FileTransfer.sendAll(
              cluster,
              scheduler,
              route,
              packs,
              chunkBytes -> route.link().flowControl().acquireLive(flow, chunkBytes)));
      return packs;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package dev.legate.storage;

import dev.legate.storage.proto.ObjectManifest;
import dev.legate.storage.proto.PackInfo;
import dev.legate.storage.proto.PackOffer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a full repack is computed on this node or copied from another one, and answers
 * the other nodes. A copy polls instead of blocking, because two nodes can wait for each other's
 * repacks of different projects. Any failure leads to a local repack. journal/shared-repacks.md has
 * the measurements.
 */
final class RepackSharing {
  private static final Logger logger = LoggerFactory.getLogger(RepackSharing.class);

  private static final Duration MAX_WAIT = Duration.ofMinutes(10);

  /** Above this average size, downloading and verifying an object costs more than repacking it. */
  private static final long MAX_BYTES_PER_OBJECT = 8 << 10;

  sealed interface Decision {
    record RepackLocally() implements Decision {}

    record PollAgain() implements Decision {}

    record CopyPacks(RepackSource.Peer peer, List<PackInfo> packs) implements Decision {}
  }

  private record Wait(long startNanos, long minimumObjectCount) {}

  private final NodeResources resources;
  private final Map<ProjectObjects, Wait> waits = new ConcurrentHashMap<>();

  /** The settled packs that another node has asked this one to replace. */
  private final Map<ProjectObjects, List<PackInfo>> requests = new ConcurrentHashMap<>();

  private volatile @Nullable RepackSource source;

  RepackSharing(NodeResources resources) {
    this.resources = resources;
  }

  void setSource(RepackSource source) {
    this.source = source;
  }

  /** Decides how to carry out the full repack that is due. */
  Decision decideFullRepack(ProjectObjects project) {
    Wait wait = waits.remove(project);
    ObjectManifest manifest = project.getSource().tables().getManifest();
    RepackSource currentSource = source;
    if (currentSource == null
        || isRequested(project, manifest)
        || project.computeSizeBytes() > MAX_BYTES_PER_OBJECT * RepackPlan.countObjects(manifest)
        || (wait != null && System.nanoTime() - wait.startNanos() > MAX_WAIT.toNanos())) {
      return new Decision.RepackLocally();
    }
    try {
      Optional<RepackSource.Peer> peer =
          currentSource.findPeer(project.getShard().getShardId(), project.getProjectId());
      return peer.isPresent()
          ? pollPeer(project, peer.get(), wait != null ? wait : startWait(manifest), manifest)
          : new Decision.RepackLocally();
    } catch (IOException e) {
      logger.info("No repack from another node: {}: {}", project, e.toString());
      return new Decision.RepackLocally();
    }
  }

  /** Forgets an unfinished wait, because the project needs no full repack any longer. */
  void cancelWait(ProjectObjects project) {
    waits.remove(project);
  }

  /** Answers another node. A pending offer makes {@link #isRequested} hold. */
  PackOffer createOffer(ProjectObjects project, long minimumObjectCount) {
    ObjectManifest manifest = project.getSource().tables().getManifest();
    if (RepackPlan.countObjects(manifest) > resources.getMaxRepackObjectCount()) {
      return PackOffer.getDefaultInstance();
    }
    List<PackInfo> settled = RepackPlan.listSettledPacks(manifest);
    boolean isPending =
        manifest.getTombstoneCount() > 0
            || (RepackPlan.countObjects(settled) < minimumObjectCount && hasNewerObjects(manifest));
    if (isPending) {
      requests.put(project, settled);
    }
    return PackOffer.newBuilder().setPending(isPending).addAllPacks(settled).build();
  }

  /** Returns whether another node waits for a full repack of the project on this one. */
  boolean isRequested(ProjectObjects project, ObjectManifest manifest) {
    List<PackInfo> requested = requests.get(project);
    if (requested == null) {
      return false;
    }
    boolean isOpen =
        requested.equals(RepackPlan.listSettledPacks(manifest))
            && (manifest.getTombstoneCount() > 0 || hasNewerObjects(manifest))
            && RepackPlan.countObjects(manifest) <= resources.getMaxRepackObjectCount();
    if (!isOpen) {
      requests.remove(project, requested);
    }
    return isOpen;
  }

  private Decision pollPeer(
      ProjectObjects project, RepackSource.Peer peer, Wait wait, ObjectManifest manifest)
      throws IOException {
    // After a prune, any packs without the pruned objects will do.
    PackOffer offer =
        peer.requestOffer(manifest.getTombstoneCount() > 0 ? 0 : wait.minimumObjectCount());
    List<PackInfo> packs = offer.getPacksList();
    if (offer.getPending()) {
      // The peer's next repack is accepted even if it counts fewer objects than this copy expects.
      long nextCount = Math.min(wait.minimumObjectCount(), RepackPlan.countObjects(packs) + 1);
      waits.put(project, new Wait(wait.startNanos(), nextCount));
      return new Decision.PollAgain();
    }
    return packs.isEmpty() || packs.equals(RepackPlan.listSettledPacks(manifest))
        ? new Decision.RepackLocally()
        : new Decision.CopyPacks(peer, packs);
  }

  /** Accepts existing packs if they have half of the objects that made the repack due. */
  private Wait startWait(ObjectManifest manifest) {
    long settledCount = RepackPlan.countObjects(RepackPlan.listSettledPacks(manifest));
    return new Wait(
        System.nanoTime(), Math.ceilDiv(settledCount + RepackPlan.countObjects(manifest), 2));
  }

  private static boolean hasNewerObjects(ObjectManifest manifest) {
    return RepackPlan.countObjects(manifest)
        > RepackPlan.countObjects(RepackPlan.listSettledPacks(manifest));
  }
}

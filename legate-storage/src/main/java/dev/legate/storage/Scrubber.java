package dev.legate.storage;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.ingest.PackReceiver;
import dev.legate.storage.ingest.StagedPack;
import dev.legate.storage.io.VerifyingInputStream;
import dev.legate.storage.pack.ObjectSource;
import dev.legate.storage.pack.PackFiles;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies a project's files against their hashes, and replaces damaged ones from another node. */
final class Scrubber {
  private static final Logger logger = LoggerFactory.getLogger(Scrubber.class);

  private final NodeResources resources;
  private final DiskPacer pacer;
  private final Set<ProjectObjects> incompleteProjects = ConcurrentHashMap.newKeySet();
  private volatile @Nullable RepairSource repairSource;

  Scrubber(NodeResources resources, DiskPacer pacer) {
    this.resources = resources;
    this.pacer = pacer;
  }

  void setRepairSource(RepairSource repairSource) {
    this.repairSource = repairSource;
  }

  /** Makes the project's next {@link #repair} look for missing objects too. */
  void markIncomplete(ProjectObjects project) {
    incompleteProjects.add(project);
  }

  /** Returns whether every copy in the shard has answered that it stores none of {@code ids}. */
  boolean isMissingInAllCopies(ProjectObjects project, Set<ObjectId> ids) {
    try {
      return !project.storesAnyObject(ids) && !hasPeerWithAnyObject(project, ids);
    } catch (IOException e) {
      logger.info("Cannot look for missing objects in every copy: {}: {}", project, e.toString());
      return false;
    }
  }

  /** Returns the referenced files that are missing, unreadable or altered. */
  List<StoredFile> findDamagedFiles(ProjectObjects project) throws InterruptedIOException {
    List<StoredFile> damaged = new ArrayList<>();
    for (StoredFile file : listReferencedFiles(project)) {
      try (InputStream content =
          new VerifyingInputStream(
              Files.newInputStream(project.files().getPath(file)),
              file.getSize(),
              VerifyingInputStream.newSha256(),
              file.getSha256(),
              () -> {})) {
        resources
            .meters()
            .scrubbedBytes()
            .increment(
                (double) content.transferTo(pacer.throttle(OutputStream.nullOutputStream())));
        project.files().setDamaged(file, false);
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        // A repack may have replaced the file in the meantime.
        if (listReferencedFiles(project).contains(file)) {
          logger.error("Damaged file: {}, sha256={}: {}", project, file.getSha256(), e.toString());
          resources.meters().corruptions().increment();
          project.files().setDamaged(file, true);
          damaged.add(file);
        }
      }
    }
    return damaged;
  }

  /**
   * Repairs as much damage as it can, and returns the LFS objects that remain damaged.
   *
   * @throws IOException if a pack remains damaged
   */
  @CanIgnoreReturnValue
  List<StoredFile> repair(ProjectObjects project) throws IOException {
    List<StoredFile> unavailable = new ArrayList<>();
    for (StoredFile file : findDamagedFiles(project)) {
      if (!copyFile(project, file)) {
        unavailable.add(file);
      }
    }
    Inventory inventory = Inventory.take(project);
    List<PackInfo> packs =
        inventory.manifest().getPacksList().stream()
            .filter(pack -> unavailable.contains(PackFiles.toStoredFile(pack)))
            .toList();
    if (!packs.isEmpty()) {
      replacePacks(inventory, packs);
    }
    if (incompleteProjects.remove(project)) {
      copyMissingObjects(project);
    }
    deletePayloadPacks(project, unavailable);
    unavailable.retainAll(listReferencedFiles(project));
    requireRepaired(selectPacks(unavailable));
    return unavailable;
  }

  static List<StoredFile> selectPacks(List<StoredFile> files) {
    return files.stream().filter(file -> file.getKind() == StoredFile.Kind.PACK).toList();
  }

  static void requireRepaired(List<StoredFile> unavailable) throws IOException {
    if (!unavailable.isEmpty()) {
      throw new IOException(
          "No node supplied an intact copy of " + unavailable.getFirst().getSha256());
    }
  }

  /**
   * Deletes the altered packs that only payloads name, so that a sender packs their objects again.
   */
  private static void deletePayloadPacks(ProjectObjects project, List<StoredFile> damaged)
      throws IOException {
    try (ShardSnapshot snapshot = project.getShard().openSnapshot()) {
      Set<StoredFile> manifestPacks = snapshot.listManifestPacks(project.getProjectId());
      for (StoredFile file : damaged) {
        Path path = project.files().getPath(file);
        // A push can have stored an intact copy since the check.
        if (file.getKind() == StoredFile.Kind.PACK
            && !manifestPacks.contains(file)
            && Files.exists(path)
            && !MoreFiles.asByteSource(path)
                .hash(Hashing.sha256())
                .toString()
                .equals(file.getSha256())) {
          Files.delete(path);
        }
      }
    }
  }

  private boolean copyFile(ProjectObjects project, StoredFile file) {
    try (InputStream copy =
        requireRepairSource()
            .openFile(project.getShard().getShardId(), project.getProjectId(), file)) {
      if (project.files().receive(file, 0, copy)) {
        logger.info("Repaired a file: {}, sha256={}", project, file.getSha256());
        resources.meters().repairs().increment();
        return true;
      }
    } catch (IOException e) {
      logger.info(
          "No copy of a damaged file: {}, sha256={}: {}", project, file.getSha256(), e.toString());
    }
    return false;
  }

  /** A peer has the same objects, but often in other packs. */
  private void replacePacks(Inventory inventory, List<PackInfo> damaged) throws IOException {
    ProjectObjects project = inventory.project();
    // Bitmaps are computed again.
    List<PackInfo> replacements =
        damaged.stream().allMatch(pack -> pack.getKind() == PackInfo.Kind.BITMAPS)
            ? List.of()
            : obtainReplacements(project, damaged);
    installPacks(inventory, damaged, replacements);
    logger.info("Replaced {} damaged packs: {}", damaged.size(), project);
    resources.meters().repairs().increment(damaged.size());
    FileCleanup.deleteReplacedPacks(project, damaged);
  }

  /** Returns no pack if no peer supplies one and this copy is complete without {@code damaged}. */
  private List<PackInfo> obtainReplacements(ProjectObjects project, List<PackInfo> damaged)
      throws IOException {
    try {
      return List.of(copyAllObjects(project));
    } catch (IOException copyFailure) {
      try {
        RedundancyCheck.requireRedundant(project, damaged);
      } catch (IOException e) {
        copyFailure.addSuppressed(e);
        throw copyFailure;
      }
      return List.of();
    }
  }

  /** Tries once, because the objects may be missing on every node. */
  void copyMissingObjects(ProjectObjects project) throws IOException {
    Inventory inventory = Inventory.take(project);
    RefCheck.Result check = RefCheck.checkRefs(project);
    try {
      if (!check.isComplete()) {
        logger.error("{} refs lack objects: {}", check.missingIdsByRef().size(), project);
        resources.meters().corruptions().increment();
        copyObjects(inventory, check.missingIdsByRef().values());
      }
    } finally {
      // Not earlier, because no ref may be withheld for damage that another node can repair.
      project.getTipFindings().recordWalk(check.missingIdsByTip());
    }
  }

  /** Copies the missing objects {@code ids} if another node answers that it has one of them. */
  void copyFromPeers(ProjectObjects project, Set<ObjectId> ids) {
    try (var _ = resources.startTransfer()) {
      if (hasPeerWithAnyObject(project, ids)) {
        copyMissingObjects(project);
      }
    } catch (IOException e) {
      logger.info("Cannot copy missing objects: {}: {}", project, e.toString());
    }
  }

  private boolean hasPeerWithAnyObject(ProjectObjects project, Set<ObjectId> ids)
      throws IOException {
    ShardStore shard = project.getShard();
    RepairSource peers = repairSource;
    return peers != null
        && peers.storesAnyObject(
            shard.getShardId(), project.getProjectId(), shard.getAppliedPosition().index(), ids);
  }

  private void copyObjects(Inventory inventory, Collection<ObjectId> missingIds)
      throws IOException {
    ProjectObjects project = inventory.project();
    PackInfo copy = copyAllObjects(project);
    if (missingIds.stream().anyMatch(project.getSource().listIds(copy)::contains)) {
      installPacks(inventory, List.of(), List.of(copy));
      logger.info("Copied missing objects from another node: {}", project);
      resources.meters().repairs().increment();
    } else {
      FileCleanup.deleteReplacedPacks(project, List.of(copy));
    }
  }

  /** Throws after a prune, a drop or an import, which {@code added} could otherwise undo. */
  private void installPacks(Inventory inventory, List<PackInfo> removed, List<PackInfo> added)
      throws IOException {
    if (!inventory.updateManifest(List.of(), mutation -> mutation.replacePacks(removed, added))) {
      markIncomplete(inventory.project());
      FileCleanup.deleteReplacedPacks(inventory.project(), added);
      throw new IOException(
          "Objects were pruned or replaced during the repair: " + inventory.project());
    }
  }

  private PackInfo copyAllObjects(ProjectObjects project) throws IOException {
    ShardStore shard = project.getShard();
    ObjectSource source = project.getSource();
    try (InputStream copy =
            requireRepairSource()
                .openAllObjects(
                    shard.getShardId(),
                    project.getProjectId(),
                    shard.getAppliedPosition().index());
        ObjectReader store = source.newReader();
        var pack = new StagedPack(source)) {
      PackReceiver.receive(pack, store, copy, Long.MAX_VALUE, (_, _, _) -> {});
      return pack.publish();
    }
  }

  private RepairSource requireRepairSource() throws IOException {
    RepairSource peer = repairSource;
    if (peer == null) {
      throw new IOException("This node has no peer to repair from");
    }
    return peer;
  }

  private static Set<StoredFile> listReferencedFiles(ProjectObjects project) {
    try (ShardSnapshot snapshot = project.getShard().openSnapshot()) {
      return snapshot.listRequiredFiles(project.getProjectId());
    }
  }
}

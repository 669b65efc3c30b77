package dev.legate.cluster.admin;

import dev.legate.cluster.DataDirectory;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.backup.BackupDirectory;
import dev.legate.cluster.backup.SalvagedCopies;
import dev.legate.cluster.proto.BackupManifest;
import dev.legate.cluster.proto.SalvagedNode;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import dev.legate.storage.LogPosition;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Makes a backup from the stopped survivors of a site that has lost a majority. Each survivor adds
 * its copies to one directory, and the last one selects the newest copy of each shard.
 */
public final class Salvage {
  /** Has either the survivors that are still to be added, or the finished backup. */
  public record Result(List<String> remainingSurvivors, Optional<Path> manifestFile) {}

  private final NodeSettings settings;
  private final NodeStore store;
  private final OfflineNode node;
  private final SalvagedCopies copies;
  private final Consumer<String> lossListener;

  /** The caller holds the lock of {@code directory}. {@code lossListener} gets what is omitted. */
  public Salvage(
      NodeSettings settings,
      NodeStore store,
      BackupDirectory directory,
      Consumer<String> lossListener)
      throws IOException {
    this.settings = settings;
    this.store = store;
    this.lossListener = lossListener;
    node = new OfflineNode(settings, store);
    copies = new SalvagedCopies(directory);
  }

  /** Adds this node, which cannot start afterwards. It can be repeated after an interruption. */
  public Result addNode(Set<String> survivors) throws IOException {
    String self = settings.self().name();
    if (!survivors.contains(self)) {
      throw new RefusedException(
          Refusal.Code.INVALID, "--survivors=%s must include %s".formatted(survivors, self));
    }
    copies.requireNoBackup();
    // The node's state is about to include entries that its site may never have committed.
    DataDirectory.markSalvaged(settings);
    copies.writeNode(saveCopies());
    List<SalvagedNode> nodes = new ArrayList<>();
    List<String> remaining = new ArrayList<>();
    for (String survivor : new TreeSet<>(survivors)) {
      copies.findNode(survivor).ifPresentOrElse(nodes::add, () -> remaining.add(survivor));
    }
    if (!remaining.isEmpty()) {
      return new Result(remaining, Optional.empty());
    }
    BackupManifest.Builder manifest = SalvagePlanner.selectCopies(settings.site(), nodes);
    return new Result(List.of(), Optional.of(copies.writeManifest(manifest)));
  }

  private SalvagedNode saveCopies() throws IOException {
    SalvagedNode.Builder salvaged =
        SalvagedNode.newBuilder().setSite(settings.site()).setNode(settings.self().name());
    Set<Integer> shardIds = new TreeSet<>(GroupDirectory.listGroupIds(settings.dataDirectory()));
    shardIds.add(SiteCluster.METADATA_SHARD_ID);
    for (int shardId : shardIds) {
      GroupDirectory group = node.getDirectory(shardId);
      applyWholeLog(shardId);
      LogPosition position = node.getAppliedPosition(shardId);
      if (!position.equals(LogPosition.NONE)) {
        BackupManifest.Shard.Builder content =
            copies.saveShard(store.openShard(shardId), lossListener);
        salvaged.putCopies(
            shardId,
            SalvagedNode.Copy.newBuilder()
                .setContent(content.setNode(settings.self().name()))
                .setTerm(position.term())
                .setIndex(position.index())
                .setLineage(group.exists() ? group.readLineage() : 0)
                .build());
      }
    }
    return salvaged.setTopology(node.readTopology()).build();
  }

  /** Any entry of the log may have been acknowledged. */
  private void applyWholeLog(int shardId) throws IOException {
    try {
      node.getDirectory(shardId).applyWholeLog(node.createApplier(shardId));
    } catch (NoSuchFileException e) {
      lossListener.accept(
          "the log of shard %d from the entry that needs the missing file %s"
              .formatted(shardId, e.getFile()));
    }
  }
}

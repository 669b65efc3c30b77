package dev.legate.cluster.admin;

import com.google.protobuf.ByteString;
import dev.legate.cluster.DataDirectory;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.CommandBatch;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.GroupMembers;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.cluster.shard.ShardApplier;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.storage.LogPosition;
import dev.legate.storage.NodeStore;
import dev.legate.storage.ShardStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** The data directory of a stopped node. Holding its store open keeps the node from starting. */
final class OfflineNode {
  /** Puts a new lineage's terms above any that the abandoned one can have reached. */
  private static final long TERM_GAP = 1L << 32;

  private final NodeSettings settings;
  private final NodeStore store;

  OfflineNode(NodeSettings settings, NodeStore store) throws IOException {
    DataDirectory.claim(settings);
    this.settings = settings;
    this.store = store;
  }

  /** Returns the status of this node's member as of the last entry of its log. */
  MemberStatus readStatus(int shardId) throws IOException {
    GroupMembers membership = createApplier(shardId).getMembership();
    LogPosition last = getAppliedPosition(shardId);
    for (CommittedEntry entry : getDirectory(shardId).readEntriesAfter(last)) {
      CommandBatch batch = CommandBatch.parseFrom(entry.getContent());
      membership = batch.hasMembership() ? batch.getMembership() : membership;
      last = new LogPosition(entry.getTerm(), entry.getIndex());
    }
    return getDirectory(shardId).readStatus(last, membership).build();
  }

  Topology readTopology() {
    return SiteTopology.read(readCatalog());
  }

  ProjectView readCatalog() {
    KeyValueReader reader = store.openShard(SiteCluster.METADATA_SHARD_ID).reader();
    return new ProjectView(reader, settings.site(), ProjectView.CATALOG_ID);
  }

  GroupDirectory getDirectory(int shardId) {
    return new GroupDirectory(settings.dataDirectory(), shardId);
  }

  /** Returns an applier that throws {@link NoSuchFileException} for a file that this node lacks. */
  ShardApplier createApplier(int shardId) {
    ShardStore shard = store.openShard(shardId);
    ShardApplier.FileProvider localFiles =
        (projectId, file) -> {
          if (!shard.objects(projectId).files().has(file)) {
            throw new NoSuchFileException(file.getSha256());
          }
        };
    return new ShardApplier(
        settings.site(), shardId, shard, localFiles, (_, _, _) -> {}, _ -> {}, () -> {}, () -> {});
  }

  /**
   * Durably applies {@code content} as the first entry that the abandoned history does not share.
   */
  void beginLineage(int shardId, List<String> members, ByteString content) throws IOException {
    ShardApplier applier = createApplier(shardId);
    LogPosition last = applier.getAppliedPosition();
    // The new members may be too few to decide without one that the old history excluded.
    ByteString inclusion =
        CommandBatch.newBuilder()
            .setExclusion(Exclusion.getDefaultInstance())
            .setMembership(GroupMembers.newBuilder().addAllMembers(members))
            .build()
            .toByteString();
    applier.applyEntries(
        List.of(
            CommittedEntry.newBuilder()
                .setTerm(last.term() + TERM_GAP)
                .setIndex(last.index() + 1)
                .setContent(content.concat(inclusion))
                .build()));
    store.openShard(shardId).flush();
  }

  LogPosition getAppliedPosition(int shardId) {
    return store.openShard(shardId).getAppliedPosition();
  }
}

package dev.legate.cluster.admin;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.BackupManifest;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.cluster.shard.ShardRegistry;
import dev.legate.core.FormatVersion;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Streams a {@link BackupArchive} of the whole site while it serves requests. */
public final class BackupWriter {
  private final NodeContext context;
  private final ShardRegistry shards;

  public BackupWriter(NodeContext context, ShardRegistry shards) {
    this.context = context;
    this.shards = shards;
  }

  /**
   * Writes an archive with every write acknowledged before the call. It is invalid if this throws.
   */
  public void writeTo(OutputStream output) throws IOException {
    BackupManifest manifest =
        BackupManifest.newBuilder()
            .setFormatVersion(FormatVersion.CURRENT)
            .setSite(context.settings().site())
            .setStartedAtMillis(System.currentTimeMillis())
            .setBackupId(GroupDirectory.generateLineage())
            .build();
    ZipOutputStream zip = new ZipOutputStream(new BufferedOutputStream(output, 64 << 10));
    // Git objects, which are most of the bytes, are compressed already.
    zip.setLevel(Deflater.NO_COMPRESSION);
    shards.get(SiteCluster.METADATA_SHARD_ID).sync();
    context.topology().reload();
    // The catalog goes last, so that it has every user and project that the other shards name.
    for (ShardPlacement shard : context.topology().get().getShardsList().reversed()) {
      if (!shard.getCreating()) {
        zip.putNextEntry(new ZipEntry(BackupArchive.getEntryName(shard.getId())));
        try (InputStream snapshot = shards.get(shard.getId()).openSnapshotStream()) {
          snapshot.transferTo(zip);
        }
      }
    }
    zip.putNextEntry(new ZipEntry(BackupArchive.MANIFEST_ENTRY));
    manifest.writeTo(zip);
    zip.finish();
    zip.flush();
  }
}

package dev.legate.cluster.shard;

import com.google.common.io.CountingOutputStream;
import dev.legate.cluster.proto.DownloadRequest;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.RepairSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Supplies the storage layer with intact copies from the other nodes of a shard. */
public final class PeerRepairSource implements RepairSource {
  private final NodeContext context;
  private final ShardRegistry shards;

  public PeerRepairSource(NodeContext context, ShardRegistry shards) {
    this.context = context;
    this.shards = shards;
  }

  @Override
  public void copyFile(int shardId, long projectId, StoredFile file, OutputStream output)
      throws IOException {
    copyFromAnyPeer(ShardDownloads.createFileRequest(shardId, projectId, file), output);
  }

  @Override
  public void copyAllObjects(int shardId, long projectId, long minimumIndex, OutputStream output)
      throws IOException {
    copyFromAnyPeer(
        DownloadRequest.newBuilder()
            .setShardId(shardId)
            .setProjectId(projectId)
            .setMinimumIndex(minimumIndex)
            .setAllObjects(true)
            .build(),
        output);
  }

  private void copyFromAnyPeer(DownloadRequest request, OutputStream output) throws IOException {
    List<String> sources = new ArrayList<>(shards.get(request.getShardId()).locate().nodes());
    sources.remove(context.nodeName());
    // A repair that fails on one peer's damaged copy should find another when it is retried.
    Collections.shuffle(sources);
    IOException failure =
        new IOException("No other node can supply project " + request.getProjectId());
    CountingOutputStream counted = new CountingOutputStream(output);
    for (String source : sources) {
      try (InputStream content = new DownloadStream(context, source, request)) {
        content.transferTo(counted);
        return;
      } catch (IOException e) {
        if (counted.getCount() > 0) {
          throw e;
        }
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }
}

package dev.legate.cluster.shard;

import dev.legate.cluster.proto.DownloadRequest;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.RepairSource;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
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
  public InputStream openFile(int shardId, long projectId, StoredFile file) throws IOException {
    return openAtAnyPeer(ShardDownloads.createFileRequest(shardId, projectId, file));
  }

  @Override
  public InputStream openAllObjects(int shardId, long projectId, long minimumIndex)
      throws IOException {
    return openAtAnyPeer(
        DownloadRequest.newBuilder()
            .setShardId(shardId)
            .setProjectId(projectId)
            .setMinimumIndex(minimumIndex)
            .setLineage(shards.get(shardId).getCopy().applier().getLineage())
            .setAllObjects(true)
            .build());
  }

  private InputStream openAtAnyPeer(DownloadRequest request) throws IOException {
    List<String> sources = new ArrayList<>(shards.get(request.getShardId()).locate().nodes());
    sources.remove(context.nodeName());
    // A repair that fails on one peer's damaged copy should find another when it is retried.
    Collections.shuffle(sources);
    IOException failure =
        new IOException("No other node can supply project " + request.getProjectId());
    for (String source : sources) {
      InputStream content = new BufferedInputStream(new DownloadStream(context, source, request));
      try {
        // The first read shows whether the peer has the content.
        content.mark(1);
        var _ = content.read();
        content.reset();
        return content;
      } catch (IOException e) {
        content.close();
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }
}

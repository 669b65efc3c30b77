package dev.legate.cluster.shard;

import com.google.protobuf.BoolValue;
import dev.legate.cluster.proto.DownloadRequest;
import dev.legate.cluster.proto.ObjectLookup;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.RepairSource;
import dev.legate.storage.pack.RawIds;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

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
            .setLineage(shards.get(shardId).getLocalCopy().applier().getLineage())
            .setAllObjects(true)
            .build());
  }

  @Override
  public boolean storesAnyObject(int shardId, long projectId, long minimumIndex, Set<ObjectId> ids)
      throws IOException {
    try {
      ObjectLookup request =
          ObjectLookup.newBuilder()
              .setShardId(shardId)
              .setProjectId(projectId)
              .setMinimumIndex(minimumIndex)
              .setLineage(shards.get(shardId).getLocalCopy().applier().getLineage())
              .addAllObjectIds(ids.stream().map(RawIds::encode).toList())
              .build();
      return listPeers(shardId).stream()
          .map(peer -> context.getChannel(peer, RpcClient.SNAPSHOT_CHANNEL))
          .map(channel ->
              channel.call(
                  TransferService.LOOK_UP_OBJECTS, request, TransferService.DISK_WORK_TIMEOUT))
          .anyMatch(BoolValue::getValue);
    } catch (RpcException | RefusedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private List<String> listPeers(int shardId) {
    List<String> peers = new ArrayList<>(shards.get(shardId).locate().nodes());
    peers.remove(context.nodeName());
    return peers;
  }

  private InputStream openAtAnyPeer(DownloadRequest request) throws IOException {
    List<String> sources = listPeers(request.getShardId());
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

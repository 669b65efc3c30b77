package dev.legate.cluster.shard;

import com.google.common.hash.Hashing;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.PackOfferRequest;
import dev.legate.cluster.proto.PackOfferResponse;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.RefusedException;
import dev.legate.storage.RepackSource;
import dev.legate.storage.pack.PackFiles;
import dev.legate.storage.proto.PackInfo;
import dev.legate.storage.proto.PackOffer;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/**
 * Assigns each project's full repacks to one healthy member of its shard. Nodes that disagree about
 * the member only repeat work.
 */
public final class PeerRepackSource implements RepackSource {
  private final NodeContext context;
  private final ShardRegistry shards;

  public PeerRepackSource(NodeContext context, ShardRegistry shards) {
    this.context = context;
    this.shards = shards;
  }

  @Override
  public Optional<Peer> findPeer(int shardId, long projectId) {
    List<String> members =
        context.topology().getPlacement(shardId).getMembersList().stream()
            .filter(node -> context.consensus().health().canServeShard(node, shardId))
            .sorted()
            .toList();
    if (members.isEmpty()) {
      return Optional.empty();
    }
    // Shards are assigned by project ID too, so the plain remainder could name one member only.
    String node = members.get(Hashing.consistentHash(projectId, members.size()));
    return node.equals(context.nodeName())
        ? Optional.empty()
        : Optional.of(new RemoteCopy(node, shardId, projectId));
  }

  private final class RemoteCopy implements Peer {
    private final String node;
    private final int shardId;
    private final long projectId;

    RemoteCopy(String node, int shardId, long projectId) {
      this.node = node;
      this.shardId = shardId;
      this.projectId = projectId;
    }

    @Override
    public PackOffer requestOffer(long minimumObjectCount) throws IOException {
      try {
        ShardApplier applier = shards.get(shardId).getLocalCopy().applier();
        PackOfferResponse response =
            getChannel()
                .call(
                    TransferService.OFFER_PACKS,
                    PackOfferRequest.newBuilder()
                        .setShardId(shardId)
                        .setProjectId(projectId)
                        .setMinimumIndex(applier.getAppliedPosition().index())
                        .setLineage(applier.getLineage())
                        .setMinimumObjectCount(minimumObjectCount)
                        .build(),
                    TransferService.SILENCE_TIMEOUT);
        if (!applier.waitUntil(
            applied -> applied.index() >= response.getAppliedIndex(),
            Deadline.after(TransferService.SILENCE_TIMEOUT))) {
          throw new IOException("This copy has not applied entry " + response.getAppliedIndex());
        }
        return response.getOffer();
      } catch (RpcException | RefusedException e) {
        throw new IOException(e.getMessage(), e);
      }
    }

    @Override
    public InputStream openPack(PackInfo pack) throws IOException {
      try {
        return new DownloadStream(
            getChannel(),
            ShardDownloads.createFileRequest(shardId, projectId, PackFiles.toStoredFile(pack)));
      } catch (RpcException | RefusedException e) {
        throw new IOException(e.getMessage(), e);
      }
    }

    /** Not the channel for files, on which pushes wait for theirs. */
    private RpcChannel getChannel() {
      return context.getChannel(node, RpcClient.SNAPSHOT_CHANNEL);
    }
  }
}

package dev.legate.cluster;

import com.google.protobuf.Message;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.RefusedException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A read that any holder of a shard can answer. It runs on this node if possible. */
public final class ShardQuery<Q extends Message, R extends Message> {
  private static final Logger logger = LoggerFactory.getLogger(ShardQuery.class);
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(4);

  private final SiteCluster cluster;
  private final RpcMethod<Q, R> method;

  public ShardQuery(SiteCluster cluster, RpcMethod<Q, R> method) {
    this.cluster = cluster;
    this.method = method;
  }

  /** Returns the first response, or empty if every holder of {@code shard} fails or refuses. */
  public Optional<R> tryCall(ShardLocation shard, Q request, Function<Q, R> localHandler) {
    String localNode = cluster.nodeName();
    for (String node :
        shard.nodes().stream()
            .sorted(Comparator.comparing(name -> !name.equals(localNode)))
            .toList()) {
      try {
        return Optional.of(
            node.equals(localNode)
                ? localHandler.apply(request)
                : cluster.getChannel(node, "query").call(method, request, NODE_TIMEOUT));
      } catch (RpcException | RefusedException e) {
        logger.debug("{} failed: shardId={}, node={}", method.name(), shard.shardId(), node, e);
      }
    }
    return Optional.empty();
  }
}

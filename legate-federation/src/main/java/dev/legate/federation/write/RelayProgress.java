package dev.legate.federation.write;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SiteTransport;
import java.util.List;
import java.util.stream.Stream;

/** Lets a replica follow the primary's transfers for a command that it relays to a third site. */
final class RelayProgress {
  private static final SiteMethod<StringValue, Int64Value> READ =
      new SiteMethod<>("ReadRelayProgress", StringValue.parser(), Int64Value.parser());

  /** The streams that a relayed request waits for. */
  enum Direction {
    TO_CALLEE,
    FROM_CALLEE
  }

  /** {@code name} is a file's SHA-256, or names a request and a {@link Direction}. */
  private record TransferKey(long projectId, String name) {}

  private final Cache<TransferKey, Long> progressByTransfer =
      Caffeine.newBuilder().maximumSize(10_000).build();

  RelayProgress(SiteTransport transport) {
    transport.register(
        READ,
        SiteTransport.Callers.PEERS,
        (_, projectId, name) ->
            Int64Value.of(
                progressByTransfer
                    .asMap()
                    .getOrDefault(new TransferKey(projectId, name.getValue()), 0L)));
  }

  void recordStoredBytes(long projectId, String sha256, long byteCount) {
    progressByTransfer.put(new TransferKey(projectId, sha256), byteCount);
  }

  void recordStreamProgress(long projectId, String requestId, Direction direction, long count) {
    if (!requestId.isEmpty()) {
      progressByTransfer
          .asMap()
          .merge(new TransferKey(projectId, formatName(requestId, direction)), count, Math::max);
    }
  }

  /** Returns a number that grows while the peer's transfers advance, or 0 if it does not answer. */
  static long readProgress(Route route, String requestId, List<StoredFile> files) {
    try {
      return Stream.concat(
              files.stream().map(StoredFile::getSha256),
              Stream.of(Direction.values()).map(direction -> formatName(requestId, direction)))
          .mapToLong(name -> route.send(READ, StringValue.of(name)).getValue())
          .sum();
    } catch (RpcException | RefusedException | OutcomeUnknownException e) {
      return 0;
    }
  }

  private static String formatName(String requestId, Direction direction) {
    return direction + "/" + requestId;
  }
}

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

/** Lets a replica follow the primary's transfer of a forwarded command's files to a third site. */
final class RelayProgress {
  private static final SiteMethod<StringValue, Int64Value> READ =
      new SiteMethod<>("ReadRelayProgress", StringValue.parser(), Int64Value.parser());

  private record FileKey(long projectId, String sha256) {}

  private final Cache<FileKey, Long> storedBytesByFile =
      Caffeine.newBuilder().maximumSize(10_000).build();

  RelayProgress(SiteTransport transport) {
    transport.register(
        READ,
        SiteTransport.Callers.PEERS,
        (_, projectId, sha256) ->
            Int64Value.of(
                storedBytesByFile
                    .asMap()
                    .getOrDefault(new FileKey(projectId, sha256.getValue()), 0L)));
  }

  void recordStoredBytes(long projectId, String sha256, long byteCount) {
    storedBytesByFile.put(new FileKey(projectId, sha256), byteCount);
  }

  /** Returns how much of {@code files} the peer has passed on, or 0 if it does not answer. */
  static long readRelayedBytes(Route route, List<StoredFile> files) {
    try {
      return files.stream()
          .mapToLong(file -> route.send(READ, StringValue.of(file.getSha256())).getValue())
          .sum();
    } catch (RpcException | RefusedException | OutcomeUnknownException e) {
      return 0;
    }
  }
}

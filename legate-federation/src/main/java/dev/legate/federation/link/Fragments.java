package dev.legate.federation.link;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.federation.proto.SiteRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/**
 * Splits a request over several connections, and joins it at the receiver. A connection starts with
 * a congestion window of ten packets, so 100 KB take four round trips on one, and one on eight.
 */
final class Fragments {
  /** Fits into the initial congestion window, with the headers of HTTP/2 and TLS. */
  private static final int MIN_FRAGMENT_BYTES = 13_000;

  private static final long MAX_INCOMPLETE_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private record RequestKey(NodeIdentity caller, long id) {}

  private final Cache<RequestKey, Map<Integer, ByteString>> incomplete;

  /** Fragments that wait longer than {@code timeout} for the others are discarded. */
  Fragments(Duration timeout) {
    incomplete =
        Caffeine.newBuilder()
            .expireAfterWrite(timeout)
            .maximumWeight(MAX_INCOMPLETE_BYTES)
            .weigher((RequestKey _, Map<Integer, ByteString> bodies) ->
                bodies.values().stream().mapToInt(ByteString::size).sum())
            .build();
  }

  /** Returns up to {@code maxCount} fragments of {@code request}, whose body is not empty. */
  static List<SiteRequest> splitRequest(SiteRequest request, int maxCount) {
    ByteString body = request.getBody();
    int length = Math.max(MIN_FRAGMENT_BYTES, Math.ceilDiv(body.size(), maxCount));
    int count = Math.ceilDiv(body.size(), length);
    long id = ThreadLocalRandom.current().nextLong();
    return IntStream.range(0, count)
        .mapToObj(index ->
            request.toBuilder()
                .setFragment(
                    SiteRequest.Fragment.newBuilder().setId(id).setIndex(index).setCount(count))
                .setBody(
                    body.substring(index * length, Math.min(body.size(), (index + 1) * length)))
                .build())
        .toList();
  }

  /** Returns the whole request, unless {@code request} is a fragment and others are missing. */
  Optional<SiteRequest> joinRequest(NodeIdentity caller, SiteRequest request) {
    if (!request.hasFragment()) {
      return Optional.of(request);
    }
    SiteRequest.Fragment fragment = request.getFragment();
    AtomicReference<SiteRequest> whole = new AtomicReference<>();
    incomplete
        .asMap()
        .compute(
            new RequestKey(caller, fragment.getId()),
            (_, earlier) -> {
              Map<Integer, ByteString> bodies =
                  ImmutableSortedMap.<Integer, ByteString>naturalOrder()
                      .putAll(earlier == null ? Map.of() : earlier)
                      .put(fragment.getIndex(), request.getBody())
                      .buildOrThrow();
              if (bodies.size() < fragment.getCount()) {
                return bodies;
              }
              whole.set(
                  request.toBuilder()
                      .clearFragment()
                      .setBody(ByteString.copyFrom(bodies.values()))
                      .build());
              return null;
            });
    return Optional.ofNullable(whole.get());
  }
}

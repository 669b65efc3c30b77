package dev.legate.server.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Ticker;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts the distinct invalid tokens of each client address on this node. A job that keeps sending
 * one revoked token is not guessing, and counts once.
 */
final class FailureLimiter {
  static final int MAX_FAILURES_PER_WINDOW = 20;
  static final Duration WINDOW = Duration.ofMinutes(1);

  private static final int MAX_TRACKED_ADDRESSES = 10_000;

  private final Cache<String, Set<String>> failedHashesByAddress;

  FailureLimiter(Ticker ticker) {
    failedHashesByAddress =
        Caffeine.newBuilder()
            .ticker(ticker)
            .expireAfterWrite(WINDOW)
            .maximumSize(MAX_TRACKED_ADDRESSES)
            .build();
  }

  boolean isLimited(String address) {
    return getFailedHashes(address).size() >= MAX_FAILURES_PER_WINDOW;
  }

  boolean hasFailed(String address, String tokenHash) {
    return getFailedHashes(address).contains(tokenHash);
  }

  void recordFailure(String address, String tokenHash) {
    failedHashesByAddress.get(address, _ -> ConcurrentHashMap.newKeySet()).add(tokenHash);
  }

  private Set<String> getFailedHashes(String address) {
    return failedHashesByAddress.asMap().getOrDefault(address, Set.of());
  }
}

package dev.legate.server.http;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The client addresses of which most users have had a request refused in the present overload. One
 * user's flood therefore does not count against an office that shares its address.
 */
final class RefusedAddresses {
  private static final int MAX_ADDRESS_COUNT = 10_000;

  /** An address is read or written only during an overload. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(3);

  private record Users(Set<String> all, Set<String> refused) {}

  private final Cache<String, Users> usersByAddress =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_ADDRESS_COUNT)
          .expireAfterAccess(IDLE_TIMEOUT)
          .build();

  void recordUser(String address, String user, boolean isRefused) {
    Users users =
        usersByAddress.get(
            address, _ -> new Users(ConcurrentHashMap.newKeySet(), ConcurrentHashMap.newKeySet()));
    users.all().add(user);
    if (isRefused) {
      users.refused().add(user);
    }
  }

  boolean contains(String address) {
    Users users = usersByAddress.getIfPresent(address);
    return users != null && 2 * users.refused().size() > users.all().size();
  }
}

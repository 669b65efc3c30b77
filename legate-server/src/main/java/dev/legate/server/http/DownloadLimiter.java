package dev.legate.server.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;

/** Limits the downloads that this node relays, each of which can buffer a flow-control window. */
public final class DownloadLimiter {
  /** A quarter of the direct memory, which the JVM limits to the size of the heap. */
  private final int maxCount =
      (int) (Runtime.getRuntime().maxMemory() / 4 / RpcChannel.SAME_SITE_WINDOW_BYTES);

  private final Multiset<String> downloadsByUser = HashMultiset.create();

  /** One admitted download. */
  public interface Permit extends AutoCloseable {
    @Override
    void close();
  }

  /**
   * Returns how many of {@code permitCount} permits one user gets. A quarter stays free for others.
   */
  public static int computeUserLimit(int permitCount) {
    return permitCount - permitCount / 4;
  }

  /** Admits a download of the user {@code login}, or refuses it without waiting. */
  public synchronized Permit acquirePermit(String login) {
    int maxCountPerUser = computeUserLimit(maxCount);
    if (downloadsByUser.size() >= maxCount || downloadsByUser.count(login) >= maxCountPerUser) {
      throw new RefusedException(
          Code.OVERLOADED,
          "this node proxies at most %d downloads, and %d for one user; try again shortly"
              .formatted(maxCount, maxCountPerUser));
    }
    downloadsByUser.add(login);
    return () -> releasePermit(login);
  }

  private synchronized void releasePermit(String login) {
    downloadsByUser.remove(login);
  }
}

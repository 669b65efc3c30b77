package dev.legate.server.http;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.SitePlacement;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.auth.ProjectAccess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToIntFunction;

/** Finds a node that can serve a request for a project, whatever the request's protocol. */
public final class ProjectHolders {
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SEARCH_INTERVAL = Duration.ofMillis(50);

  private static final ByteString GIT_KEEPALIVE = ByteString.copyFromUtf8("0005\1");

  /** Passes one request to another node. */
  public interface Forwarder {
    /** Returns false if the request must go to another node. */
    boolean tryForward(String node) throws IOException;

    /**
     * Returns whether a failed attempt has read the request, so that even this node must get it by
     * a forward.
     */
    boolean hasConsumedRequest();

    /** Returns whether a node has failed after it may have begun to execute the write. */
    boolean hasLostAttempt();
  }

  private ProjectHolders() {}

  /** Returns whether a client that has received {@code bytes} can take no other node's response. */
  public static boolean isResponseContent(ByteString bytes) {
    return !bytes.isEmpty() && !bytes.equals(GIT_KEEPALIVE);
  }

  /**
   * Has another node serve the request and returns true, unless this node holds the project.
   *
   * @param load orders the healthy holders; among equals the leader comes first
   */
  public static boolean forwardUnlessLocal(
      SiteCluster cluster, ProjectAccess access, ToIntFunction<String> load, Forwarder forwarder)
      throws IOException {
    return forwardUnlessLocal(cluster, access, /* isFetch= */ false, load, forwarder);
  }

  /** Returns whether this node can serve the request. A fetch can also use a read copy. */
  public static boolean confirmLocal(SitePlacement cluster, long projectId, boolean isFetch) {
    return isFetch ? cluster.confirmLocalForFetch(projectId) : cluster.confirmLocal(projectId);
  }

  /** With {@code isFetch}, the nodes with read copies count as holders. */
  public static boolean forwardUnlessLocal(
      SiteCluster cluster,
      ProjectAccess access,
      boolean isFetch,
      ToIntFunction<String> load,
      Forwarder forwarder)
      throws IOException {
    try {
      return searchHolders(cluster, access, isFetch, load, forwarder);
    } catch (RefusedException e) {
      if (forwarder.hasLostAttempt()) {
        throw describeLostAttempt(e);
      }
      throw e;
    }
  }

  /** Replaces a failure of the second attempt that does not hold for the first. */
  static OutcomeUnknownException describeLostAttempt(RuntimeException failure) {
    return new OutcomeUnknownException(
        "outcome unknown: a node failed while it served the request, and so did the second attempt: "
            + failure.getMessage(),
        failure);
  }

  private static boolean searchHolders(
      SiteCluster cluster,
      ProjectAccess access,
      boolean isFetch,
      ToIntFunction<String> load,
      Forwarder forwarder)
      throws IOException {
    Deadline deadline = Deadline.after(SEARCH_TIMEOUT);
    while (forwarder.hasConsumedRequest() || !confirmLocal(cluster, access.projectId(), isFetch)) {
      List<String> candidates = new ArrayList<>(cluster.locate(access.projectId()).nodes());
      if (isFetch) {
        candidates.addAll(cluster.listReadCopyNodes(access.projectId()));
        // Otherwise the leader would get every fetch that finds the loads equal.
        Collections.shuffle(candidates, ThreadLocalRandom.current());
      }
      if (!forwarder.hasConsumedRequest()) {
        candidates.remove(cluster.nodeName());
      }
      while (!candidates.isEmpty()) {
        String node =
            Collections.min(
                candidates,
                Comparator.comparing((String name) -> !cluster.isHealthy(name))
                    .thenComparingInt(load));
        candidates.remove(node);
        if (forwarder.tryForward(node)) {
          return true;
        }
      }
      if (deadline.isExpired()) {
        throw new RefusedException(
            Code.UNAVAILABLE, "no node that holds %s is available".formatted(access.fullName()));
      }
      Uninterruptibles.sleepUninterruptibly(SEARCH_INTERVAL);
    }
    return false;
  }
}

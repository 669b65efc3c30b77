package dev.legate.server.http;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.auth.ProjectAccess;
import java.io.IOException;
import java.time.Duration;

/** Finds a node that can serve a request for a project, whatever the request's protocol. */
public final class ProjectHolders {
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SEARCH_INTERVAL = Duration.ofMillis(50);

  /** Passes one request to another node. */
  @FunctionalInterface
  public interface Forwarder {
    /** Returns false, with the request unread and unexecuted, if {@code node} does not take it. */
    boolean tryForward(String node) throws IOException;
  }

  private ProjectHolders() {}

  /** Has another node serve the request and returns true, unless this node holds the project. */
  public static boolean forwardUnlessLocal(
      SiteCluster cluster, ProjectAccess access, Forwarder forwarder) throws IOException {
    Deadline deadline = Deadline.after(SEARCH_TIMEOUT);
    while (!cluster.isLocal(access.projectId())) {
      for (String node : cluster.locate(access.projectId()).nodes()) {
        if (!node.equals(cluster.nodeName()) && forwarder.tryForward(node)) {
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

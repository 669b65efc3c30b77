package dev.legate.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Creates a site. An empty data directory alone never does. */
public final class SiteBootstrap {
  private SiteBootstrap() {}

  /**
   * Marks {@code dataDirectory} as that of a founding node. Every node of {@code nodes} needs the
   * same arguments before its first start.
   *
   * @return false, having changed nothing, if the directory already belongs to a site
   */
  @CanIgnoreReturnValue
  public static boolean prepare(
      Path dataDirectory, String site, List<NodeAddress> nodes, int shardCount) throws IOException {
    throw new UnsupportedOperationException();
  }
}

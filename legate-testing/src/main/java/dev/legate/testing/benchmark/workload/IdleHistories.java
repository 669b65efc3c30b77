package dev.legate.testing.benchmark.workload;

import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SyntheticCommit;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import org.eclipse.jgit.lib.ObjectId;

/** Incompressible histories that give an installation its size. */
public final class IdleHistories {
  private static final int MAX_UPLOAD_BYTES = 32 << 20;

  private IdleHistories() {}

  /** Divides {@code totalBytes} so that sizes fall with the rank to the power of 0.6. */
  public static long computeSize(int index, int projectCount, long totalBytes) {
    double share =
        Math.pow((index + 1.0) / projectCount, 0.4) - Math.pow((double) index / projectCount, 0.4);
    return Math.max(36, Math.round(totalBytes * share));
  }

  public static void pushHistory(Remote remote, long byteCount) throws IOException {
    SyntheticCommit tip = null;
    for (long remaining = byteCount; remaining > 0; remaining -= MAX_UPLOAD_BYTES) {
      byte[] content = new byte[(int) Math.min(remaining, MAX_UPLOAD_BYTES)];
      ThreadLocalRandom.current().nextBytes(content);
      PackBuilder pack = new PackBuilder();
      ObjectId oldId = tip == null ? ObjectId.zeroId() : tip.id();
      tip =
          tip == null
              ? SyntheticCommit.createRoot(pack, "data", content, "Add data")
              : tip.createChild(pack, "data", content, "Update data");
      remote
          .createClient()
          .push(new RefCommand("refs/heads/main", oldId, tip.id()), pack.build())
          .requireAcknowledged();
    }
  }
}

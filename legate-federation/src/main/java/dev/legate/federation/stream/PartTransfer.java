package dev.legate.federation.stream;

import dev.legate.core.proto.RecordPart;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SendWindow.Permit;
import dev.legate.federation.site.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;

/** Sends the parts of one large record, and skips those that the receiver already has. */
final class PartTransfer {
  private PartTransfer() {}

  /** Like {@link FileTransfer#sendAll}. Progress is counted in parts. */
  static CompletableFuture<Void> sendAll(
      Tasks tasks,
      Route route,
      List<RecordPart> parts,
      LongFunction<Permit> window,
      ProgressListener progress) {
    List<CompletableFuture<Void>> requests = new ArrayList<>();
    AtomicInteger nextIndex = new AtomicInteger();
    while (requests.stream().noneMatch(CompletableFuture::isCompletedExceptionally)) {
      int index = nextIndex.getAndIncrement();
      if (index >= parts.size()) {
        break;
      }
      Permit permit = window.apply(parts.get(index).getData().size());
      requests.add(
          tasks.runAsync(() -> {
            try (permit) {
              int missingIndex =
                  route.sendBulk(StreamReceiver.STORE_PART, parts.get(index)).getValue();
              nextIndex.accumulateAndGet(missingIndex, Math::max);
              progress.onStored("record parts", missingIndex);
            }
          }));
    }
    return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new));
  }
}

package dev.legate.federation.stream;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.Delivery;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Deliveries that wait for their predecessors. The one whose turn comes commits its successors'
 * records with its own; otherwise a busy project would advance by one delivery for each commit.
 */
final class WaitingDeliveries {
  /** Small, because live writes to the shard queue behind the commit of a group. */
  private static final int MAX_GROUP_BYTES = 128 << 10;

  /** Compared by identity, because a retry can equal a delivery that still waits. */
  static final class Entry {
    private final VersionVector after;
    private final List<IncomingRecord> records;
    private final int byteCount;

    Entry(Delivery delivery) {
      after = delivery.getAfter();
      records = delivery.getRecordsList().stream().map(IncomingRecord::decode).toList();
      byteCount = delivery.getSerializedSize();
    }

    long getCatalogVersion() {
      return records.stream()
          .mapToLong(incoming -> incoming.header().getCatalogVersion())
          .max()
          .orElse(0);
    }
  }

  private final ListMultimap<StreamKey, Entry> entries = ArrayListMultimap.create();

  synchronized void add(StreamKey key, Entry entry) {
    entries.put(key, entry);
  }

  synchronized void remove(StreamKey key, Entry entry) {
    entries.remove(key, entry);
  }

  /** Returns the records of {@code first} and of the waiting deliveries that continue it. */
  List<IncomingRecord> takeGroup(StreamKey key, Entry first, VersionVector received) {
    List<IncomingRecord> group = new ArrayList<>();
    VersionVector end = received;
    int remainingBytes = MAX_GROUP_BYTES;
    for (Entry entry = first; entry != null; entry = takeSuccessor(key, end, remainingBytes)) {
      remainingBytes -= entry.byteCount;
      for (IncomingRecord incoming : entry.records) {
        group.add(incoming);
        end = incoming.addTo(end);
      }
    }
    return group;
  }

  private synchronized @Nullable Entry takeSuccessor(
      StreamKey key, VersionVector end, int maxBytes) {
    List<Entry> waiting = entries.get(key);
    int index =
        Iterables.indexOf(
            waiting,
            entry -> VersionVectors.covers(end, entry.after) && entry.byteCount <= maxBytes);
    return index < 0 ? null : waiting.remove(index);
  }
}

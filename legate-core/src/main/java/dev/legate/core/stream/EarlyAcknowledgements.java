package dev.legate.core.stream;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Acknowledge;
import java.util.List;

/** This site's records that the primary has applied ahead of their stream. They are final. */
public final class EarlyAcknowledgements {
  /** The sequence number, by record hash, of each record that its stream has yet to reach. */
  static final Table<Long> APPLIED_EARLY = Table.ofLongs(0x08);

  /** Site-local sequence numbers, each its own key. The empty key has the highest. */
  private static final Table<Long> SEQUENCES = Table.ofLongs(0x8d);

  /** Later acknowledgements delete the remainder. */
  private static final int MAX_DELETION_COUNT = 10_000;

  private EarlyAcknowledgements() {}

  public static boolean contains(Tables tables, long sequence) {
    return tables.find(SEQUENCES, Key.of(sequence)).isPresent();
  }

  /** Stores the new rows, and deletes those that the stream has reached or a rewind has voided. */
  static void update(MutableTables tables, String stream, Acknowledge acknowledge) {
    long highest = tables.find(SEQUENCES, Key.EMPTY).orElse(0L);
    for (long sequence : acknowledge.getEarlySequencesList()) {
      highest = Math.max(highest, sequence);
      tables.put(SEQUENCES, Key.of(sequence), sequence);
    }
    if (highest == 0) {
      return;
    }
    long lastObsolete =
        acknowledge.getRewind()
            ? highest
            : VersionVectors.getSequence(acknowledge.getApplied(), stream);
    List<Long> obsolete =
        tables.listRange(
            SEQUENCES, Key.of(0L), Key.of(lastObsolete), ScanOrder.ASCENDING, MAX_DELETION_COUNT);
    obsolete.forEach(sequence -> tables.delete(SEQUENCES, Key.of(sequence)));
    tables.putOrDelete(
        SEQUENCES,
        Key.EMPTY,
        highest,
        highest > lastObsolete || obsolete.size() == MAX_DELETION_COUNT);
  }
}

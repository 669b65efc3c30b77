package dev.legate.core.stream;

import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RecordHeader;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import java.util.Map;
import java.util.TreeMap;

/** Operations on {@link VersionVector}. */
public final class VersionVectors {
  private VersionVectors() {}

  public static StreamHead getHead(VersionVector vector, String origin) {
    return vector.getHeadsOrDefault(origin, StreamHead.getDefaultInstance());
  }

  public static long getSequence(VersionVector vector, String origin) {
    return getHead(vector, origin).getSequence();
  }

  /** Returns the sequence numbers of all origins but one, sorted so that they encode alike. */
  public static Map<String, Long> getOtherSequences(VersionVector vector, String excludedOrigin) {
    Map<String, Long> sequences = new TreeMap<>();
    vector.getHeadsMap().forEach((origin, head) -> sequences.put(origin, head.getSequence()));
    sequences.remove(excludedOrigin);
    return sequences;
  }

  public static boolean covers(VersionVector vector, ProjectRecord record) {
    return getSequence(vector, record.getOrigin()) >= record.getSequence();
  }

  public static boolean covers(VersionVector vector, RecordHeader header) {
    return getSequence(vector, header.getOrigin()) >= header.getHead().getSequence();
  }

  /** Returns whether {@code vector} includes every record that {@code other} includes. */
  public static boolean covers(VersionVector vector, VersionVector other) {
    return other.getHeadsMap().entrySet().stream()
        .allMatch(entry -> getSequence(vector, entry.getKey()) >= entry.getValue().getSequence());
  }

  /**
   * Returns whether {@code vector} includes the other streams' records that precede {@code record}.
   */
  public static boolean coversDependencies(VersionVector vector, ProjectRecord record) {
    return record.getDependenciesMap().entrySet().stream()
        .allMatch(dependency -> getSequence(vector, dependency.getKey()) >= dependency.getValue());
  }

  /** Counts the records that {@code other} includes and {@code vector} does not. */
  public static long countUncovered(VersionVector vector, VersionVector other) {
    long count = 0;
    for (Map.Entry<String, StreamHead> entry : other.getHeadsMap().entrySet()) {
      count += Math.max(0, entry.getValue().getSequence() - getSequence(vector, entry.getKey()));
    }
    return count;
  }

  public static boolean covers(VersionVector vector, String site, long sequence) {
    return getSequence(vector, site) >= sequence;
  }

  /** Returns the later head of each stream. */
  public static VersionVector merge(VersionVector vector, VersionVector other) {
    VersionVector merged = vector;
    for (Map.Entry<String, StreamHead> entry : other.getHeadsMap().entrySet()) {
      merged = advance(merged, entry.getKey(), entry.getValue());
    }
    return merged;
  }

  /** Returns {@code vector} with the stream of {@code origin} at {@code head} or later. */
  public static VersionVector advance(VersionVector vector, String origin, StreamHead head) {
    return head.getSequence() > getSequence(vector, origin)
        ? vector.toBuilder().putHeads(origin, head).build()
        : vector;
  }
}

package dev.legate.core.stream;

import com.google.common.collect.Maps;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ProjectRecordOrBuilder;
import dev.legate.core.proto.RecordHeader;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import java.util.Map;
import java.util.TreeMap;

/** Operations on {@link VersionVector}. */
public final class VersionVectors {
  private VersionVectors() {}

  /** Returns the head of {@code stream}, which has no hash before the first record. */
  public static StreamHead getHead(VersionVector vector, String stream) {
    return vector.containsHeads(stream)
        ? vector.getHeadsOrThrow(stream)
        : StreamHead.newBuilder().setSequence(Streams.getBase(stream)).build();
  }

  public static long getSequence(VersionVector vector, String stream) {
    return getHead(vector, stream).getSequence();
  }

  /**
   * Returns whether {@code vector} includes the record of {@code site} numbered {@code sequence}.
   */
  public static boolean covers(VersionVector vector, String site, long sequence) {
    return getSequence(vector, Streams.getName(site, sequence)) >= sequence;
  }

  /** Returns whether the origin of {@code record} had applied that record of another stream. */
  public static boolean dependsOn(ProjectRecordOrBuilder record, String site, long sequence) {
    return record.getDependenciesOrDefault(Streams.getName(site, sequence), 0) >= sequence;
  }

  /** Returns the sequence numbers of all streams but one, sorted so that they encode alike. */
  public static Map<String, Long> getOtherSequences(VersionVector vector, String excludedStream) {
    Map<String, Long> sequences = new TreeMap<>();
    vector.getHeadsMap().forEach((origin, head) -> sequences.put(origin, head.getSequence()));
    sequences.remove(excludedStream);
    return sequences;
  }

  public static boolean covers(VersionVector vector, ProjectRecord record) {
    return covers(vector, record.getOrigin(), record.getSequence());
  }

  public static boolean covers(VersionVector vector, RecordHeader header) {
    return covers(vector, header.getOrigin(), header.getHead().getSequence());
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

  public static VersionVector removeHashes(VersionVector vector) {
    return ofSequences(Maps.transformValues(vector.getHeadsMap(), StreamHead::getSequence));
  }

  /** Returns a vector without hashes, which encodes alike on every node. */
  public static VersionVector ofSequences(Map<String, Long> sequencesByStream) {
    VersionVector.Builder vector = VersionVector.newBuilder();
    new TreeMap<>(sequencesByStream)
        .forEach((stream, sequence) ->
            vector.putHeads(stream, StreamHead.newBuilder().setSequence(sequence).build()));
    return vector.build();
  }

  /** Returns the records that both vectors include, without hashes. */
  public static VersionVector intersect(VersionVector vector, VersionVector other) {
    return ofSequences(
        Maps.toMap(
            vector.getHeadsMap().keySet(),
            stream -> Math.min(getSequence(vector, stream), getSequence(other, stream))));
  }

  /** Returns the later head of each stream. */
  public static VersionVector merge(VersionVector vector, VersionVector other) {
    VersionVector merged = vector;
    for (Map.Entry<String, StreamHead> entry : other.getHeadsMap().entrySet()) {
      merged = advance(merged, Streams.getSite(entry.getKey()), entry.getValue());
    }
    return merged;
  }

  /** Returns {@code vector} with the stream of {@code origin} at {@code head} or later. */
  public static VersionVector advance(VersionVector vector, String origin, StreamHead head) {
    return covers(vector, origin, head.getSequence())
        ? vector
        : vector.toBuilder().putHeads(Streams.getName(origin, head.getSequence()), head).build();
  }
}

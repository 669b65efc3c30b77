package dev.legate.server.webhook;

import com.google.common.collect.TreeMultiset;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.VersionVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Groups changes into their records, and sorts the records topologically. It keeps only the first
 * records of each stream; the others need another pass.
 */
final class RecordSorter {
  private static final int MAX_BYTES_PER_STREAM = 6 << 20;

  /** The heap that a change needs beyond its encoded size. */
  private static final int CHANGE_OVERHEAD_BYTES = 600;

  private static final long NO_LOGICAL_TIME = Long.MAX_VALUE;
  private static final Comparator<RecordId> STREAM_ORDER =
      Comparator.comparingLong(RecordId::sequence).thenComparingLong(RecordId::timeMillis);

  /** Records that were applied early are ordered only among themselves. */
  private record StreamKey(String origin, boolean appliedEarly) {}

  private static final class Node {
    final RecordId id;
    final Actor actor;
    final List<Change> changes = new ArrayList<>();
    final ProjectRecord.Builder header = ProjectRecord.newBuilder();
    final Set<RecordId> predecessors = new HashSet<>();
    long logicalTime = NO_LOGICAL_TIME;
    long byteCount;

    Node(RecordId id, Actor actor) {
      this.id = id;
      this.actor = actor;
    }
  }

  private static final class StreamPrefix {
    final NavigableMap<RecordId, Node> nodes = new TreeMap<>(STREAM_ORDER);
    @Nullable RecordId firstDroppedId;
    long byteCount;
  }

  private final VersionVector applied;
  private final Map<StreamKey, StreamPrefix> streams = new LinkedHashMap<>();
  private long minDroppedLogicalTime = NO_LOGICAL_TIME;

  RecordSorter(VersionVector applied) {
    this.applied = applied;
  }

  /** Returns false if the changes of {@code id} must wait for another pass. */
  boolean hasCapacityFor(RecordId id) {
    RecordId firstDroppedId = getStream(id).firstDroppedId;
    return firstDroppedId == null || STREAM_ORDER.compare(id, firstDroppedId) < 0;
  }

  /** Adds a change that only its stream and {@link #requireOrder} order. */
  void addChange(RecordId id, Actor actor, Change change) {
    addChange(id, actor, change, NO_LOGICAL_TIME);
  }

  /** Adds a change that follows all those with a lower {@code logicalTime}. */
  void addChange(RecordId id, Actor actor, Change change, long logicalTime) {
    if (!hasCapacityFor(id)) {
      minDroppedLogicalTime = Math.min(minDroppedLogicalTime, logicalTime);
      return;
    }
    StreamPrefix stream = getStream(id);
    Node node = stream.nodes.computeIfAbsent(id, _ -> new Node(id, actor));
    int byteCount = change.getSerializedSize() + CHANGE_OVERHEAD_BYTES;
    node.changes.add(findInsertionIndex(node.changes, change), change);
    node.logicalTime = Math.min(node.logicalTime, logicalTime);
    node.byteCount += byteCount;
    stream.byteCount += byteCount;
    while (stream.byteCount > MAX_BYTES_PER_STREAM && stream.nodes.size() > 1) {
      Node dropped = stream.nodes.pollLastEntry().getValue();
      stream.byteCount -= dropped.byteCount;
      stream.firstDroppedId = dropped.id;
      minDroppedLogicalTime = Math.min(minDroppedLogicalTime, dropped.logicalTime);
    }
  }

  /** Restores these fields of the record {@code id}, which has been added. */
  void addCausalHistory(RecordId id, long logicalTime, Map<String, Long> dependencies) {
    Node node = getStream(id).nodes.get(id);
    if (node != null) {
      node.header.setLogicalTime(logicalTime).putAllDependencies(dependencies);
    }
  }

  /** Sorts {@code later}, which has been added, after {@code earlier}. */
  void requireOrder(RecordId earlier, RecordId later) {
    Node node = getStream(later).nodes.get(later);
    if (node != null && !earlier.equals(later)) {
      node.predecessors.add(earlier);
    }
  }

  boolean isTruncated() {
    return streams.values().stream().anyMatch(stream -> stream.firstDroppedId != null);
  }

  /** Removes and returns the records. Clocks order only those that nothing else does. */
  List<ProjectRecord> drainRecords() {
    TreeMultiset<Long> unsortedTimes = TreeMultiset.create(List.of(minDroppedLogicalTime));
    streams
        .values()
        .forEach(
            stream -> stream.nodes.values().forEach(node -> unsortedTimes.add(node.logicalTime)));
    Map<RecordId, ProjectRecord> sorted = new LinkedHashMap<>();
    for (List<Node> heads = listHeads(); !heads.isEmpty(); heads = listHeads()) {
      long nextTime = unsortedTimes.elementSet().first();
      Optional<Node> ready =
          heads.stream()
              .filter(head -> head.logicalTime == nextTime || head.logicalTime == NO_LOGICAL_TIME)
              .filter(head -> sorted.keySet().containsAll(head.predecessors))
              .findFirst();
      if (ready.isEmpty() && isTruncated() && !sorted.isEmpty()) {
        break;
      }
      // Reused sequence numbers can form a cycle.
      Node next = ready.orElse(heads.getFirst());
      getStream(next.id).nodes.pollFirstEntry();
      unsortedTimes.remove(next.logicalTime);
      sorted.put(next.id, toRecord(next));
    }
    return List.copyOf(sorted.values());
  }

  /** A stack merge updates its target several times, and histories are read backward. */
  private static int findInsertionIndex(List<Change> changes, Change change) {
    int index = changes.size();
    while (index > 0
        && changes.get(index - 1).getRef().getName().equals(change.getRef().getName())
        && changes.get(index - 1).getRef().getVersion() > change.getRef().getVersion()) {
      index--;
    }
    return index;
  }

  private StreamPrefix getStream(RecordId id) {
    return streams.computeIfAbsent(
        new StreamKey(id.origin(), !id.isCoveredBy(applied)), _ -> new StreamPrefix());
  }

  private List<Node> listHeads() {
    return streams.values().stream()
        .filter(stream -> !stream.nodes.isEmpty())
        .map(stream -> stream.nodes.firstEntry().getValue())
        .sorted(Comparator.comparingLong(node -> node.id.timeMillis()))
        .toList();
  }

  private static ProjectRecord toRecord(Node node) {
    return node.header
        .setOrigin(node.id.origin())
        .setSequence(node.id.sequence())
        .setTimeMillis(node.id.timeMillis())
        .setActor(node.actor)
        .addAllChanges(node.changes)
        .build();
  }
}

package dev.legate.server.webhook;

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

/** Groups changes into their records, and sorts the records topologically. */
final class RecordSorter {
  /** Bounds the heap. The records beyond it need another pass. */
  private static final int MAX_RECORDS_PER_STREAM = 10_000;

  private static final Comparator<RecordId> STREAM_ORDER =
      Comparator.comparingLong(RecordId::sequence).thenComparingLong(RecordId::timeMillis);

  record RecordChange(RecordId id, Actor actor, Change change) {}

  /** Records that were applied early are ordered only among themselves. */
  private record StreamKey(String origin, boolean appliedEarly) {}

  private record Node(RecordId id, Actor actor, List<Change> changes, Set<RecordId> predecessors) {}

  private final VersionVector applied;
  private final Map<StreamKey, NavigableMap<RecordId, Node>> streams = new LinkedHashMap<>();
  private boolean truncated;

  RecordSorter(VersionVector applied) {
    this.applied = applied;
  }

  /** Adds {@code changes}, whose records must keep this order. */
  void addChain(List<RecordChange> changes) {
    RecordId previousId = null;
    for (RecordChange change : changes) {
      NavigableMap<RecordId, Node> stream = getStream(change.id());
      Node node =
          stream.computeIfAbsent(
              change.id(), id -> new Node(id, change.actor(), new ArrayList<>(), new HashSet<>()));
      node.changes().add(change.change());
      if (previousId != null && !previousId.equals(change.id())) {
        node.predecessors().add(previousId);
      }
      previousId = change.id();
      if (stream.size() > MAX_RECORDS_PER_STREAM) {
        stream.pollLastEntry();
        truncated = true;
      }
    }
  }

  boolean isTruncated() {
    return truncated;
  }

  /** Removes and returns the records. Clocks order only those that no stream or chain does. */
  List<ProjectRecord> drainRecords() {
    Map<RecordId, ProjectRecord> sorted = new LinkedHashMap<>();
    for (List<Node> heads = listHeads(); !heads.isEmpty(); heads = listHeads()) {
      Optional<Node> ready =
          heads.stream()
              .filter(head -> sorted.keySet().containsAll(head.predecessors()))
              .findFirst();
      if (ready.isEmpty() && truncated && !sorted.isEmpty()) {
        break;
      }
      // Reused sequence numbers can form a cycle.
      Node next = ready.orElse(heads.getFirst());
      getStream(next.id()).pollFirstEntry();
      sorted.put(next.id(), toRecord(next));
    }
    return List.copyOf(sorted.values());
  }

  private NavigableMap<RecordId, Node> getStream(RecordId id) {
    return streams.computeIfAbsent(
        new StreamKey(id.origin(), !id.isCoveredBy(applied)), _ -> new TreeMap<>(STREAM_ORDER));
  }

  private List<Node> listHeads() {
    return streams.values().stream()
        .filter(stream -> !stream.isEmpty())
        .map(stream -> stream.firstEntry().getValue())
        .sorted(Comparator.comparingLong(node -> node.id().timeMillis()))
        .toList();
  }

  private static ProjectRecord toRecord(Node node) {
    return ProjectRecord.newBuilder()
        .setOrigin(node.id().origin())
        .setSequence(node.id().sequence())
        .setTimeMillis(node.id().timeMillis())
        .setActor(node.actor())
        .addAllChanges(node.changes())
        .build();
  }
}

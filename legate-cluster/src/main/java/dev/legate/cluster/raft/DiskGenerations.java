package dev.legate.cluster.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.legate.cluster.DurableFiles;
import dev.legate.cluster.proto.Generations;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.StoredGenerations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the members of a group recognize an old copy of a disk.
 *
 * <p>A member's generation is a counter on its disk that advances while the member is recovered.
 * The other members remember it, so a member that returns with a lower one has been rolled back.
 */
final class DiskGenerations {
  private static final Logger logger = LoggerFactory.getLogger(DiskGenerations.class);

  private final String self;
  private final Path file;

  /** Holds only durable values, because a witness takes a lower one later for a rollback. */
  private final Map<Integer, Long> ownGenerations = new ConcurrentHashMap<>();

  /** Outlives this node's membership, since old disks may still name it as a member. */
  private final Map<Integer, Map<String, Long>> witnessedGenerations = new ConcurrentHashMap<>();

  DiskGenerations(String self, Path dataDirectory) throws IOException {
    this.self = self;
    file = GroupDirectory.resolveParent(dataDirectory).resolve("generations");
    try {
      StoredGenerations.parseFrom(Files.notExists(file) ? new byte[0] : Files.readAllBytes(file))
          .getGroupsMap()
          .forEach((groupId, stored) -> {
            ownGenerations.put(groupId, stored.getOwn());
            getWitnessed(groupId).putAll(stored.getWitnessedMap());
          });
    } catch (InvalidProtocolBufferException e) {
      logger.warn("{} is damaged, so this disk counts as an old copy", file, e);
    }
  }

  /** Returns whether {@code witness} proves that {@code member} runs on an old copy of its disk. */
  static boolean isOutdated(MemberStatus member, MemberStatus witness) {
    return !member.getRecovered()
        && !witness.getNode().equals(member.getNode())
        && witness.getGenerations().getWitnessedOrDefault(member.getNode(), 0)
            > member.getGenerations().getOwn();
  }

  Generations getGenerations(int groupId) {
    return Generations.newBuilder()
        .setOwn(ownGenerations.getOrDefault(groupId, 0L))
        .putAllWitnessed(witnessedGenerations.getOrDefault(groupId, Map.of()))
        .build();
  }

  void recordStatus(int groupId, MemberStatus status) {
    Map<String, Long> witnessed = getWitnessed(groupId);
    witnessed.merge(status.getNode(), status.getGenerations().getOwn(), Math::max);
    witnessed.merge(self, status.getGenerations().getWitnessedOrDefault(self, 0), Math::max);
  }

  /** Advances the generations of {@code recoveredGroupIds}, and stores all that was witnessed. */
  synchronized void advanceGenerations(Set<Integer> recoveredGroupIds) throws IOException {
    StoredGenerations.Builder stored = StoredGenerations.newBuilder();
    for (int groupId : witnessedGenerations.keySet()) {
      Generations.Builder generations = getGenerations(groupId).toBuilder();
      if (recoveredGroupIds.contains(groupId)) {
        generations.setOwn(
            Math.max(generations.getOwn(), generations.getWitnessedOrDefault(self, 0)) + 1);
      }
      stored.putGroups(groupId, generations.build());
    }
    DurableFiles.write(file, stored.build().toByteArray());
    stored
        .getGroupsMap()
        .forEach((groupId, written) -> ownGenerations.put(groupId, written.getOwn()));
  }

  private Map<String, Long> getWitnessed(int groupId) {
    return witnessedGenerations.computeIfAbsent(groupId, _ -> new ConcurrentHashMap<>());
  }
}

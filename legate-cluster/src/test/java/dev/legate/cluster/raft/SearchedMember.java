package dev.legate.cluster.raft;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.storage.LogPosition;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The immutable state of one member in {@link GroupSearch}.
 *
 * @param floor what its {@link RecoveryGuard} has learned, or empty before it has compared logs
 * @param matchIndexes a leader's followers with the ends of their logs, or a candidate's voters
 */
record SearchedMember(
    String name,
    ModelDisk disk,
    Optional<Floor> floor,
    Role role,
    Map<String, Integer> matchIndexes,
    int commitIndex) {
  enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  /** {@code lastEntry} is {@link LogPosition#NONE} once the member has recovered. */
  record Floor(long term, LogPosition lastEntry) {}

  SearchedMember {
    // Forgetting a floor that is reached merges states that behave alike.
    floor =
        floor.map(known ->
            new Floor(
                known.term() > disk.term() ? known.term() : 0,
                Quorums.LOG_ORDER.compare(disk.getPosition(), known.lastEntry()) < 0
                    ? known.lastEntry()
                    : LogPosition.NONE));
  }

  static SearchedMember start(String name, ModelDisk disk) {
    return new SearchedMember(name, disk, Optional.empty(), Role.FOLLOWER, Map.of(), 0);
  }

  /** Returns a real guard that has learned {@link #floor}. */
  RecoveryGuard createGuard() {
    RecoveryGuard guard = new RecoveryGuard(name, Set.of(), 0);
    floor.ifPresent(known -> {
      MemberStatus report =
          MemberStatus.newBuilder()
              .addMembers(name)
              .setHasHistory(true)
              .setTerm(known.term())
              .setLastTerm(known.lastEntry().term())
              .setLastIndex(known.lastEntry().index())
              .build();
      guard.compareLogs(Map.of(name, report), /* maySkipExcluded= */ false);
    });
    return guard;
  }

  SearchedMember compareLogs(Map<String, MemberStatus> reports) {
    RecoveryGuard guard = createGuard();
    if (!guard.compareLogs(reports, /* maySkipExcluded= */ true)) {
      return this;
    }
    LogPosition lastEntry =
        Stream.concat(
                reports.values().stream().map(Quorums::getLastEntry),
                floor.stream().map(Floor::lastEntry))
            .filter(guard::permitsPreVote)
            .min(Quorums.LOG_ORDER)
            .orElseThrow();
    Floor learned = new Floor(guard.findTermFloor().orElseThrow(), lastEntry);
    return new SearchedMember(name, disk, Optional.of(learned), role, matchIndexes, commitIndex);
  }

  SearchedMember becomeRole(Role newRole, ModelDisk newDisk) {
    return new SearchedMember(name, newDisk, floor, newRole, Map.of(), 0);
  }

  SearchedMember withDisk(ModelDisk newDisk) {
    return new SearchedMember(name, newDisk, floor, role, matchIndexes, commitIndex);
  }

  SearchedMember withCommitIndex(int index) {
    Map<String, Integer> ahead =
        Map.copyOf(Maps.filterValues(matchIndexes, match -> match > index));
    return new SearchedMember(name, disk, floor, role, ahead, index);
  }

  SearchedMember recordMatch(String peer, int index) {
    Map<String, Integer> updated =
        ImmutableMap.<String, Integer>builder()
            .putAll(matchIndexes)
            .put(peer, Math.max(index, matchIndexes.getOrDefault(peer, 0)))
            .buildKeepingLast();
    return new SearchedMember(name, disk, floor, role, updated, commitIndex);
  }

  boolean isSupportedBy(String member, int index) {
    return member.equals(name) || matchIndexes.getOrDefault(member, -1) >= index;
  }
}

package dev.legate.cluster.raft;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.storage.LogPosition;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the promises that a member may have forgotten.
 *
 * <p>Raft assumes that a disk never loses an acknowledged entry or a vote, but a node cannot tell
 * that its disk is an old copy. Whatever it once promised, another member witnessed. So after every
 * start it takes no part in the group until the other members have reported their terms and logs,
 * and from then on it acts as if it had seen the highest of each. Only a member whose exclusion is
 * confirmed need not report.
 */
final class RecoveryGuard {
  private record Floor(long term, LogPosition lastEntry) {}

  private final String self;
  private final AtomicBoolean abandonedEarlier = new AtomicBoolean();
  private volatile Set<String> lostMembers;
  private volatile @Nullable Floor floor;
  private volatile boolean recovered;
  private volatile long inheritedIndex;
  private volatile String waitReason = "comparing logs with the other members";

  /**
   * Creates a guard that does not wait for {@code lostMembers}, which an operator declared lost.
   *
   * @param appliedIndex the last entry that this member applied before it started
   */
  RecoveryGuard(String self, Set<String> lostMembers, long appliedIndex) {
    this.self = self;
    this.lostMembers = lostMembers;
    inheritedIndex = appliedIndex;
  }

  /**
   * Evaluates statuses that were all taken after this member started.
   *
   * @param statuses by node name, including this member's own
   * @param maySkipExcluded whether an excluded member has had the time to answer
   * @return whether they include a witness of every promise
   */
  boolean compareLogs(Map<String, MemberStatus> statuses, boolean maySkipExcluded) {
    MemberStatus own = statuses.get(self);
    if (own == null || abandonedEarlier.get()) {
      return false;
    }
    Map<String, MemberStatus> related =
        Maps.filterValues(
            statuses,
            status -> status.getLineage() == 0 || status.getLineage() == own.getLineage());
    Set<String> lost = lostMembers;
    // A lost member may have known that the exclusion has ended.
    Set<String> skipped =
        maySkipExcluded && lost.isEmpty() ? findSkippedMembers(related) : Set.of();
    boolean sufficient = updateFloor(related, skipped, lost);
    if (!sufficient && related.size() < statuses.size()) {
      waitReason = describeSeparation(Sets.difference(statuses.keySet(), related.keySet()));
    }
    return sufficient;
  }

  void setLostMembers(Set<String> lostMembers) {
    this.lostMembers = lostMembers;
  }

  /** Makes all later comparisons fail, and returns false if an earlier call has done so. */
  @CanIgnoreReturnValue
  boolean markAbandoned(String reason) {
    waitReason = reason;
    return !abandonedEarlier.getAndSet(true);
  }

  static String describeSeparation(Set<String> nodes) {
    return "a restore separated this node's history from that of %s; a node with the abandoned history needs an empty data directory"
        .formatted(String.join(", ", nodes));
  }

  private static Set<String> findSkippedMembers(Map<String, MemberStatus> statuses) {
    MemberStatus newest =
        Collections.max(
            statuses.values(), Comparator.comparing(Quorums::getLastEntry, Quorums.LOG_ORDER));
    return ExclusionRules.findSkippableMember(newest.getExclusion())
        .filter(member -> !statuses.containsKey(member))
        .map(Set::of)
        .orElse(Set.of());
  }

  private boolean updateFloor(
      Map<String, MemberStatus> statuses, Set<String> skipped, Set<String> lost) {
    Optional<MemberStatus> newestMembership =
        statuses.values().stream()
            .filter(status -> status.getMembersCount() > 0)
            .max(Comparator.comparing(Quorums::getLastEntry, Quorums.LOG_ORDER));
    if (newestMembership.isEmpty()
        || !hasWitnesses(newestMembership.get(), statuses, skipped, lost)) {
      return false;
    }
    long term = statuses.values().stream().mapToLong(MemberStatus::getTerm).max().orElseThrow();
    LogPosition lastEntry =
        statuses.values().stream().map(Quorums::getLastEntry).max(Quorums.LOG_ORDER).orElseThrow();
    inheritedIndex =
        statuses.values().stream().mapToLong(MemberStatus::getInheritedIndex).max().orElseThrow();
    Floor previous = floor;
    // Each comparison suffices alone. A later one is lower if an uncommitted entry has vanished.
    floor =
        previous == null
            ? new Floor(term, lastEntry)
            : new Floor(
                previous.term(),
                Collections.min(List.of(previous.lastEntry(), lastEntry), Quorums.LOG_ORDER));
    waitReason = "catching up to entry " + lastEntry.index();
    return true;
  }

  /** Returns whether this member has recovered, given the last entry of its own log. */
  boolean checkRecovered(LogPosition lastEntry) {
    if (!recovered && reachesFloor(lastEntry)) {
      recovered = true;
    }
    return recovered;
  }

  /** Returns the highest term that this member may have seen before it started, once known. */
  OptionalLong findTermFloor() {
    Floor current = floor;
    return current == null ? OptionalLong.empty() : OptionalLong.of(current.term());
  }

  /** Returns a position at or after each entry that was committed before this member started. */
  Optional<LogPosition> findEntryFloor() {
    return Optional.ofNullable(floor).map(Floor::lastEntry);
  }

  /** Applies to a vote for another member and to this member's own candidacy alike. */
  boolean permitsVote(long term, LogPosition candidateLastEntry) {
    // This member may already have voted in the floor's term.
    return term > findTermFloor().orElse(Long.MAX_VALUE) && permitsPreVote(candidateLastEntry);
  }

  boolean permitsPreVote(LogPosition candidateLastEntry) {
    return recovered || reachesFloor(candidateLastEntry);
  }

  /** Covers all members once their logs have been compared, which precedes any append. */
  long getInheritedIndex() {
    return inheritedIndex;
  }

  boolean isRecovered() {
    return recovered;
  }

  String getWaitReason() {
    return waitReason;
  }

  private boolean reachesFloor(LogPosition lastEntry) {
    Floor current = floor;
    return current != null && Quorums.LOG_ORDER.compare(lastEntry, current.lastEntry()) >= 0;
  }

  private boolean hasWitnesses(
      MemberStatus membership,
      Map<String, MemberStatus> statuses,
      Set<String> skipped,
      Set<String> lost) {
    Function<String, MemberStatus> lookup =
        node -> statuses.getOrDefault(node, MemberStatus.getDefaultInstance());
    if (Quorums.isQuorum(
        membership, node -> !node.equals(self) && lookup.apply(node).getRecovered())) {
      return true;
    }
    Set<String> members = Sets.difference(Quorums.listAllMembers(membership), skipped);
    Set<String> silent = Sets.difference(members, Sets.union(statuses.keySet(), lost));
    if (!silent.isEmpty()) {
      waitReason = "waiting to compare logs with " + String.join(", ", silent);
      return false;
    }
    Set<String> emptied = Sets.filter(members, node -> !lookup.apply(node).getHasHistory());
    if (!Quorums.isQuorum(membership, node -> !emptied.contains(node))) {
      waitReason =
          "acknowledged writes may be missing because the log was lost on "
              + String.join(", ", emptied);
      return false;
    }
    Set<String> outdated =
        Sets.filter(
            Sets.difference(members, emptied),
            node ->
                members.stream()
                    .map(lookup)
                    .anyMatch(witness -> DiskGenerations.isOutdated(lookup.apply(node), witness)));
    Set<String> incomplete = Sets.union(emptied, outdated);
    if (Quorums.isMajority(membership.getMembersList(), incomplete::contains)
        || Quorums.isMajority(membership.getOldMembersList(), incomplete::contains)) {
      waitReason =
          "acknowledged writes may be missing because the disk is an old copy on "
              + String.join(", ", new TreeSet<>(outdated))
              + (emptied.isEmpty() ? "" : " and the log was lost on " + String.join(", ", emptied));
      return false;
    }
    return true;
  }
}

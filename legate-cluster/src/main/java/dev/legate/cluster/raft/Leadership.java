package dev.legate.cluster.raft;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.legate.cluster.proto.AppendReply;
import dev.legate.cluster.proto.AppendRequest;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.LeaderNotice;
import dev.legate.cluster.proto.RaftEntry;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A {@link RaftMember}'s work as the leader of one term: replication, commitment, changes of
 * membership and the transfer to a successor.
 *
 * <p>Each follower has one request in flight, so entries batch up under load. A follower may lose
 * entries that it acknowledged; see {@link RecoveryGuard}.
 */
final class Leadership {
  private static final long NO_MATCH = Long.MIN_VALUE;

  /** A new member becomes a voter once it lacks no more committed entries than this. */
  private static final int MAX_JOINING_LAG_ENTRIES = 100;

  private static final class Follower {
    final String name;
    long nextIndex;
    long matchIndex = NO_MATCH;
    long sentCommitIndex = NO_MATCH;
    int silentTickCount;

    /** Set while {@link #nextIndex} is a guess, when requests carry no entries. */
    boolean probing;

    boolean awaitingReply;
    boolean awaitingTick;

    Follower(String name, long nextIndex) {
      this.name = name;
      this.nextIndex = nextIndex;
    }
  }

  private final RaftMember.Settings settings;
  private final long term;
  private final RaftLog log;
  private final Supplier<Exclusion> exclusion;
  private final Consumer<RaftMessage> outbox;
  private final long firstIndex;
  private final Map<String, Follower> followers = new LinkedHashMap<>();

  /** The members of a change that waits for new ones to catch up. Empty if there is none. */
  private List<String> stagedMembers = List.of();

  private Optional<String> successor = Optional.empty();
  private boolean successorNotified;

  Leadership(
      RaftMember.Settings settings,
      long term,
      RaftLog log,
      Supplier<Exclusion> exclusion,
      Consumer<RaftMessage> outbox) {
    this.settings = settings;
    this.term = term;
    this.log = log;
    this.exclusion = exclusion;
    this.outbox = outbox;
    firstIndex = log.getLastIndex() + 1;
    // Entries of earlier terms commit only with one of this term.
    appendMembership(log.getMembership());
  }

  /**
   * Returns whether the leader is a full member, and has applied the entries of all earlier terms.
   */
  boolean isReady() {
    return log.getAppliedIndex() >= firstIndex && isFullMember();
  }

  /** Returns the position of the new entry, or empty if the leader takes none at present. */
  Optional<LogPosition> propose(ByteString content) {
    if (!isReady() || successor.isPresent()) {
      return Optional.empty();
    }
    appendEntry(
        RaftEntry.newBuilder().setPayload(RaftEntry.Payload.newBuilder().setContent(content)));
    return Optional.of(log.getLastEntry());
  }

  void beginMemberChange(List<String> members) throws IOException {
    requireNoChange();
    if (!isReady() || !log.isMembershipCommitted()) {
      throw new IOException("the present membership is not committed");
    }
    stagedMembers = List.copyOf(members);
    updateFollowers();
  }

  boolean hasStagedMembers() {
    return !stagedMembers.isEmpty();
  }

  /** Abandons a change that is not in the log yet. */
  void endMemberChange() {
    stagedMembers = List.of();
    updateFollowers();
  }

  /** Takes no entries until {@link #endTransfer}, and asks {@code node} to lead once it has all. */
  void beginTransfer(String node) throws IOException {
    requireNoChange();
    if (!followers.containsKey(node)) {
      throw new IOException(node + " is not a follower");
    }
    successor = Optional.of(node);
    successorNotified = false;
  }

  void endTransfer() {
    successor = Optional.empty();
  }

  /** Returns whether a quorum has answered within the last {@code maxSilentTickCount} ticks. */
  boolean runTick(int maxSilentTickCount) {
    for (Follower follower : followers.values()) {
      follower.silentTickCount = Math.min(follower.silentTickCount, maxSilentTickCount) + 1;
      follower.awaitingTick = false;
    }
    return isQuorum(follower -> follower.silentTickCount <= maxSilentTickCount);
  }

  void recordHeartbeatReply(String node, boolean logMatched) {
    Follower follower = followers.get(node);
    if (follower != null) {
      follower.silentTickCount = 0;
      follower.probing |= !logMatched;
    }
  }

  void recordAppendReply(String node, AppendRequest request, Optional<AppendReply> reply) {
    Follower follower = followers.get(node);
    if (follower == null) {
      return;
    }
    follower.awaitingReply = false;
    follower.probing = reply.isEmpty() || !reply.get().getAccepted();
    if (reply.isEmpty()) {
      follower.awaitingTick = true;
      return;
    }
    follower.silentTickCount = 0;
    if (reply.get().getAccepted()) {
      follower.matchIndex = request.getPreviousIndex() + request.getEntriesCount();
      follower.nextIndex = follower.matchIndex + 1;
      follower.sentCommitIndex = request.getCommitIndex();
    } else {
      follower.matchIndex = NO_MATCH;
      follower.nextIndex = Math.min(reply.get().getNextIndex(), log.getLastIndex() + 1);
      follower.awaitingTick = follower.nextIndex > request.getPreviousIndex();
    }
  }

  /** Commits and sends whatever has become due. */
  void advance() {
    commitIfReplicated(log.getDurableIndex());
    for (Follower follower : followers.values()) {
      commitIfReplicated(Math.min(follower.matchIndex, log.getDurableIndex()));
    }
    advanceMembership();
    for (Follower follower : followers.values()) {
      if (!follower.awaitingReply && !follower.awaitingTick && isIncluded(follower.name)) {
        sendIfDue(follower);
      }
    }
  }

  /** Returns whether this leader is joining or leaving, and a quorum has its entries. */
  boolean isRemoved() {
    return !isFullMember() && isQuorum(follower -> follower.matchIndex == log.getLastIndex());
  }

  List<String> listIncludedFollowers() {
    List<String> names = new ArrayList<>(followers.keySet());
    names.removeIf(name -> !isIncluded(name));
    return names;
  }

  /** Returns the last entry that no follower with a known position still needs. */
  long getSentIndex() {
    long index = log.getLastIndex();
    for (Follower follower : followers.values()) {
      index = follower.probing ? index : Math.min(index, follower.nextIndex - 1);
    }
    return index;
  }

  private boolean isFullMember() {
    return log.getMembership().isFullMember(settings.name());
  }

  private boolean isIncluded(String follower) {
    return ExclusionRules.permitsEntries(exclusion.get(), follower);
  }

  private void requireNoChange() throws IOException {
    if (successor.isPresent() || !stagedMembers.isEmpty() || log.getMembership().isJoint()) {
      throw new IOException("another change of the members or the leader is in progress");
    }
  }

  private void commitIfReplicated(long index) {
    // A follower that forgets an entry is sure to ask only full members, so only they can witness
    // it.
    if (index > log.getCommitIndex()
        && index >= firstIndex
        && isFullMember()
        && isQuorum(follower -> follower.matchIndex >= index)) {
      log.markCommitted(index);
    }
  }

  private boolean isQuorum(Predicate<Follower> supports) {
    return log.getMembership()
        .isQuorum(node ->
            node.equals(settings.name()) || supports.test(requireNonNull(followers.get(node))));
  }

  private void advanceMembership() {
    Membership current = log.getMembership();
    if (!log.isMembershipCommitted()) {
      return;
    }
    if (current.isJoint()) {
      appendMembership(new Membership(current.members(), List.of()));
    } else if (!stagedMembers.isEmpty()
        && followers.values().stream()
            .allMatch(follower ->
                current.members().contains(follower.name)
                    || follower.matchIndex >= log.getCommitIndex() - MAX_JOINING_LAG_ENTRIES)) {
      appendMembership(new Membership(stagedMembers, current.members()));
      stagedMembers = List.of();
    }
  }

  private void appendMembership(Membership membership) {
    appendEntry(RaftEntry.newBuilder().setMembership(membership.encode()));
    updateFollowers();
  }

  private void appendEntry(RaftEntry.Builder entry) {
    log.putEntry(entry.setTerm(term).setIndex(log.getLastIndex() + 1).build());
  }

  private void updateFollowers() {
    Set<String> names = log.getMembership().listVoters();
    names.addAll(stagedMembers);
    names.remove(settings.name());
    followers.keySet().retainAll(names);
    names.forEach(name -> followers.putIfAbsent(name, new Follower(name, log.getLastIndex())));
  }

  private void sendIfDue(Follower follower) {
    if (follower.nextIndex <= log.getBaseIndex()) {
      outbox.accept(new RaftMessage.RequireSnapshot(follower.name, createNotice(follower)));
      follower.nextIndex = log.getLastIndex() + 1;
      follower.probing = true;
      follower.awaitingTick = true;
    } else if (follower.probing
        || follower.nextIndex <= log.getLastIndex()
        || (settings.announcesCommits() && follower.sentCommitIndex < log.getCommitIndex())) {
      follower.awaitingReply = true;
      outbox.accept(createAppend(follower));
    } else if (!successorNotified && follower.name.equals(successor.orElse(""))) {
      successorNotified = true;
      outbox.accept(new RaftMessage.StartElection(follower.name, createNotice(follower)));
    }
  }

  private RaftMessage createAppend(Follower follower) {
    AppendRequest.Builder request =
        AppendRequest.newBuilder()
            .setLineage(settings.lineage())
            .setTerm(term)
            .setLeader(settings.name())
            .setPreviousIndex(follower.nextIndex - 1)
            .setPreviousTerm(log.getTerm(follower.nextIndex - 1))
            .setCommitIndex(log.getCommitIndex());
    OptionalLong lastStoredIndex = OptionalLong.empty();
    if (!follower.probing && follower.nextIndex < log.getFirstCachedIndex()) {
      lastStoredIndex = OptionalLong.of(log.getFirstCachedIndex() - 1);
    } else if (!follower.probing) {
      request.addAllEntries(log.readCached(follower.nextIndex, log.getLastIndex()));
    }
    return new RaftMessage.Append(follower.name, request.build(), lastStoredIndex);
  }

  private LeaderNotice createNotice(Follower follower) {
    return LeaderNotice.newBuilder()
        .setLineage(settings.lineage())
        .setTerm(term)
        .setNextIndex(follower.nextIndex)
        .build();
  }
}

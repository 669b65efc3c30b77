package dev.legate.cluster.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.raft.ModelDisk.Entry;
import dev.legate.cluster.raft.SearchedMember.Role;
import dev.legate.storage.LogPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Visits every state of a Raft group within {@link Bounds}, under the real {@link RecoveryGuard},
 * {@link ExclusionRules} and {@link Quorums}. Unlike in {@link GroupModel}, a request arrives at
 * once or never.
 */
final class GroupSearch {
  /**
   * How often each kind of step can still happen. All other steps are unbounded.
   *
   * @param restartCount restarts with the same disk, an old one, or a snapshot
   * @param entryCount entries other than the first of a term
   */
  record Bounds(int electionCount, int restartCount, int entryCount) {}

  /** There is one instance for each {@link SearchedMember}, which makes states cheap to compare. */
  private final class Member {
    final SearchedMember state;
    final String name;
    final ModelDisk disk;
    final RecoveryGuard guard;
    final MemberStatus status;

    Member(SearchedMember state) {
      this.state = state;
      name = state.name();
      disk = state.disk();
      guard = state.createGuard();
      status =
          disk.createStatus(name, guard, state.role() == Role.LEADER, state.commitIndex(), defect);
    }
  }

  /** Only {@code rolledBackName}, if there is one, can be rolled back before it has recovered. */
  private record State(
      List<Member> members, List<Entry> committed, Optional<String> rolledBackName, Bounds bounds) {
    State consumeSteps(int electionCount, int restartCount, int entryCount) {
      return new State(
          members,
          committed,
          rolledBackName,
          new Bounds(
              bounds.electionCount() - electionCount,
              bounds.restartCount() - restartCount,
              bounds.entryCount() - entryCount));
    }

    @Override
    public String toString() {
      return Lists.transform(members, member -> "\n" + member.state).toString();
    }
  }

  private final ExclusionDefect defect;
  private final Map<SearchedMember, Member> instances = new HashMap<>();
  private final Map<List<Member>, Member> comparisons = new HashMap<>();
  private final Set<State> visited = new HashSet<>();
  private final Deque<State> pending = new ArrayDeque<>();

  private GroupSearch(ExclusionDefect defect) {
    this.defect = defect;
  }

  /**
   * Returns the number of states, or throws {@link IllegalStateException} if one has a lost write,
   * a stale read or a deadlock. At first a leads, and has committed {@code phase} of c's exclusion.
   */
  static int searchStates(
      Exclusion.Phase phase, boolean hasSpareMember, Bounds bounds, ExclusionDefect defect) {
    GroupSearch search = new GroupSearch(defect);
    search.addState(search.createInitialState(phase, hasSpareMember, bounds));
    while (!search.pending.isEmpty()) {
      search.visitState(search.pending.removeFirst());
    }
    return search.visited.size();
  }

  private State createInitialState(Exclusion.Phase phase, boolean hasSpareMember, Bounds bounds) {
    ModelDisk beforeExclusion = ModelDisk.INITIAL;
    ModelDisk disk = beforeExclusion;
    while (disk.getLastEntry().exclusion().getPhase() != phase) {
      disk =
          disk.appendExclusion(
              ExclusionRules.createNextPhase(disk.getLastEntry().exclusion(), "c"));
    }
    var recovered = Optional.of(new SearchedMember.Floor(0, LogPosition.NONE));
    int lastIndex = disk.getLastEntry().index();
    List<SearchedMember> members =
        List.of(
            new SearchedMember("a", disk, recovered, Role.LEADER, Map.of(), lastIndex),
            new SearchedMember("b", disk, recovered, Role.FOLLOWER, Map.of(), 0),
            new SearchedMember("c", beforeExclusion, recovered, Role.FOLLOWER, Map.of(), 0),
            SearchedMember.start("d", beforeExclusion));
    return new State(
        members.stream().limit(hasSpareMember ? 4 : 3).map(this::getInstance).toList(),
        disk.log(),
        Optional.empty(),
        bounds);
  }

  private void visitState(State state) {
    checkReads(state);
    checkProgress(state);
    for (Member member : state.members()) {
      if (!member.status.getRecovered()) {
        addComparisons(state, member);
      }
      if (state.bounds().restartCount() > 0) {
        addRestarts(state.consumeSteps(0, 1, 0), member);
      }
      if (member.state.role() == Role.LEADER) {
        addReplication(state, member);
        if (defect.permitsCommit(member.status)) {
          addCommits(state, member);
          addAppends(state, member);
        }
      } else {
        addElectionSteps(state, member);
      }
    }
  }

  private void addComparisons(State state, Member member) {
    for (Set<Member> peers : Sets.powerSet(Set.copyOf(listPeers(state.members(), member)))) {
      addState(
          state,
          compareLogs(member, state.members().stream().filter(peers::contains).toList()).state);
    }
  }

  private Member compareLogs(Member member, List<Member> peers) {
    return comparisons.computeIfAbsent(
        Lists.asList(member, peers.toArray(Member[]::new)),
        reporters -> getInstance(member.state.compareLogs(getStatuses(reporters))));
  }

  private void addRestarts(State state, Member member) {
    addState(state, SearchedMember.start(member.name, member.disk));
    // Compaction can make a snapshot of any committed prefix.
    for (Entry entry : state.committed()) {
      if (!member.disk.contains(entry)) {
        ModelDisk snapshot = truncateAfter(state.committed(), entry).raiseTerm(member.disk.term());
        addState(state, SearchedMember.start(member.name, snapshot));
      }
    }
    if (state.rolledBackName().orElse(member.name).equals(member.name)) {
      State rolledBack =
          new State(state.members(), state.committed(), Optional.of(member.name), state.bounds());
      for (Entry entry : member.disk.log()) {
        addState(
            rolledBack, SearchedMember.start(member.name, truncateAfter(member.disk.log(), entry)));
      }
    }
  }

  private void addElectionSteps(State state, Member member) {
    long nextTerm = member.status.getTerm() + 1;
    if (state.bounds().electionCount() > 0 && canStand(member, nextTerm)) {
      addState(
          state.consumeSteps(1, 0, 0),
          member.state.becomeRole(Role.CANDIDATE, member.disk.raiseTerm(nextTerm)));
    }
    if (member.state.role() != Role.CANDIDATE) {
      return;
    }
    for (Member voter : listPeers(state.members(), member)) {
      if (grantsVote(voter, member, member.disk.term())) {
        addState(
            state,
            voter.state.becomeRole(Role.FOLLOWER, voter.disk.raiseTerm(member.disk.term())),
            member.state.recordMatch(voter.name, 0));
      }
    }
    if (defect.winsElection(member.status, name -> member.state.isSupportedBy(name, 0))) {
      addState(state, member.state.becomeRole(Role.LEADER, member.disk.appendWrite()));
    }
  }

  private static boolean canStand(Member candidate, long term) {
    return candidate.guard.permitsVote(term, candidate.disk.getPosition());
  }

  private boolean grantsVote(Member voter, Member candidate, long term) {
    return defect.permitsVoteRequest(candidate.status, voter.name)
        && voter.disk.permitsVote(voter.guard, term, candidate.disk.getPosition());
  }

  private void addAppends(State state, Member leader) {
    if (state.bounds().entryCount() > 0) {
      listAppends(state, leader)
          .forEach(disk -> addState(state.consumeSteps(0, 0, 1), leader.state.withDisk(disk)));
    }
  }

  private static List<ModelDisk> listAppends(State state, Member leader) {
    List<ModelDisk> disks = Lists.newArrayList(leader.disk.appendWrite());
    if (!leader.status.getLeading()) {
      return disks;
    }
    Entry last = leader.disk.getLastEntry();
    Entry committed = leader.disk.log().get(leader.state.commitIndex());
    if (!committed.oldMembers().isEmpty() && !last.oldMembers().isEmpty()) {
      disks.add(leader.disk.endReplacement());
    }
    for (String peer : Sets.difference(Set.copyOf(last.members()), Set.of(leader.name))) {
      if (last.exclusion().equals(committed.exclusion())
          && (last.exclusion().getPhase() != Exclusion.Phase.INCLUDED
              || (last.oldMembers().isEmpty() && committed.oldMembers().isEmpty()))) {
        disks.add(
            leader.disk.appendExclusion(ExclusionRules.createNextPhase(last.exclusion(), peer)));
      }
      if (state.members().size() == 4 && !last.members().contains("d")) {
        disks.add(leader.disk.beginReplacement(peer));
      }
    }
    return disks;
  }

  private void addReplication(State state, Member leader) {
    for (Member follower : listPeers(state.members(), leader)) {
      if (!Quorums.listAllMembers(leader.status).contains(follower.name)
          || !defect.permitsEntries(leader.disk.getLastEntry().exclusion(), follower.name)) {
        continue;
      }
      if (follower.status.getTerm() > leader.disk.term()) {
        addState(
            state,
            leader.state.becomeRole(
                Role.FOLLOWER, leader.disk.raiseTerm(follower.status.getTerm())));
      } else if (follower.status.getTermKnown()) {
        for (Entry entry : leader.disk.log()) {
          List<Entry> prefix = leader.disk.log().subList(0, entry.index() + 1);
          ModelDisk disk = follower.disk.acceptEntries(leader.disk.term(), prefix);
          Entry committed = state.committed().getLast();
          checkState(
              disk.contains(committed) || !follower.disk.contains(committed),
              "A write is lost: %s",
              state);
          addState(
              state,
              follower.state.becomeRole(Role.FOLLOWER, disk),
              isCommittable(leader, entry)
                  ? leader.state.recordMatch(follower.name, entry.index())
                  : leader.state);
        }
      }
    }
  }

  private void addCommits(State state, Member leader) {
    for (Entry entry : leader.disk.log()) {
      if (isCommittable(leader, entry)
          && Quorums.isQuorum(
              leader.status, name -> leader.state.isSupportedBy(name, entry.index()))) {
        int commonIndex = Math.min(entry.index(), state.committed().size() - 1);
        checkState(
            leader.disk.contains(state.committed().get(commonIndex)), "A write is lost: %s", state);
        List<Entry> committed =
            entry.index() > commonIndex
                ? leader.disk.log().subList(0, entry.index() + 1)
                : state.committed();
        addState(
            new State(state.members(), committed, state.rolledBackName(), state.bounds()),
            leader.state.withCommitIndex(entry.index()));
      }
    }
  }

  private static boolean isCommittable(Member leader, Entry entry) {
    return entry.term() == leader.disk.term() && entry.index() > leader.state.commitIndex();
  }

  private static void checkReads(State state) {
    int requiredIndex = state.committed().getLast().index();
    if (state.members().stream()
        .noneMatch(
            member -> member.status.getLeading() && member.state.commitIndex() < requiredIndex)) {
      return;
    }
    for (Set<Member> reporters : Sets.powerSet(Set.copyOf(state.members()))) {
      Quorums.findConfirmedLeader(getStatuses(reporters))
          .ifPresent(leader ->
              checkState(leader.getCommitIndex() >= requiredIndex, "A read is stale: %s", state));
    }
  }

  /** All members together can elect a leader, and so can two that agree on excluding the third. */
  private void checkProgress(State state) {
    if (defect != ExclusionDefect.NONE) {
      return;
    }
    checkState(canElectLeader(state.members()), "No member can be elected: %s", state);
    for (Member absent : state.members()) {
      List<Member> others = listPeers(state.members(), absent);
      if (others.size() == 2
          && others.stream()
              .map(member -> ExclusionRules.findSkippableMember(member.status.getExclusion()))
              .allMatch(Optional.of(absent.name)::equals)) {
        checkState(canElectLeader(others), "The excluded member is needed: %s", state);
      }
    }
  }

  private boolean canElectLeader(List<Member> running) {
    List<Member> members =
        running.stream()
            .map(member ->
                member.status.getRecovered()
                    ? member
                    : compareLogs(member, listPeers(running, member)))
            .toList();
    return members.stream().anyMatch(candidate -> canWin(candidate, members));
  }

  private boolean canWin(Member candidate, List<Member> members) {
    long term = Integer.MAX_VALUE;
    List<String> voters =
        members.stream()
            .filter(voter -> voter.equals(candidate) || grantsVote(voter, candidate, term))
            .map(voter -> voter.name)
            .toList();
    return canStand(candidate, term) && defect.winsElection(candidate.status, voters::contains);
  }

  private void addState(State state, SearchedMember... changed) {
    List<Member> members = new ArrayList<>(state.members());
    Optional<String> rolledBackName = state.rolledBackName();
    for (SearchedMember change : changed) {
      Member member = getInstance(change);
      members.set(ModelDisk.NAMES.indexOf(member.name), member);
      rolledBackName =
          rolledBackName.filter(name -> !name.equals(member.name) || !member.status.getRecovered());
    }
    State next = new State(List.copyOf(members), state.committed(), rolledBackName, state.bounds());
    if (visited.add(next)) {
      pending.add(next);
    }
  }

  private Member getInstance(SearchedMember member) {
    return instances.computeIfAbsent(member, Member::new);
  }

  private static ModelDisk truncateAfter(List<Entry> log, Entry last) {
    return new ModelDisk(last.term(), log.subList(0, last.index() + 1));
  }

  private static List<Member> listPeers(List<Member> members, Member member) {
    return members.stream().filter(other -> !other.equals(member)).toList();
  }

  private static Map<String, MemberStatus> getStatuses(Iterable<Member> members) {
    return Maps.transformValues(
        Maps.uniqueIndex(members, member -> member.name), member -> member.status);
  }
}

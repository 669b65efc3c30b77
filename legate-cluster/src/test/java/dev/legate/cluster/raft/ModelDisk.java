package dev.legate.cluster.raft;

import com.google.common.collect.ImmutableList;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.storage.LogPosition;
import java.util.List;

/** What a member of a modeled group keeps through a restart. */
record ModelDisk(long term, List<Entry> log) {
  /** The last one starts outside the group, and can replace another. */
  static final List<String> NAMES = List.of("a", "b", "c", "d");

  static final ModelDisk INITIAL =
      new ModelDisk(
          0,
          List.of(new Entry(0, 0, Exclusion.getDefaultInstance(), NAMES.subList(0, 3), List.of())));

  /** An entry, with the exclusion and the membership that hold from it on. */
  record Entry(
      long term, int index, Exclusion exclusion, List<String> members, List<String> oldMembers) {}

  Entry getLastEntry() {
    return log.getLast();
  }

  LogPosition getPosition() {
    return new LogPosition(log.getLast().term(), log.getLast().index());
  }

  boolean contains(Entry entry) {
    return entry.index() < log.size() && log.get(entry.index()).equals(entry);
  }

  ModelDisk raiseTerm(long minimum) {
    return new ModelDisk(Math.max(term, minimum), log);
  }

  ModelDisk appendWrite() {
    return appendExclusion(getLastEntry().exclusion());
  }

  ModelDisk appendExclusion(Exclusion exclusion) {
    return appendEntry(exclusion, getLastEntry().members(), getLastEntry().oldMembers());
  }

  /** Enters the joint consensus in which the spare member replaces {@code name}. */
  ModelDisk beginReplacement(String name) {
    return appendEntry(
        getLastEntry().exclusion(),
        NAMES.stream().filter(other -> !other.equals(name)).toList(),
        getLastEntry().members());
  }

  ModelDisk endReplacement() {
    return appendEntry(getLastEntry().exclusion(), getLastEntry().members(), List.of());
  }

  /** Takes {@code prefix} of the log of the leader of {@code leaderTerm}. */
  ModelDisk acceptEntries(long leaderTerm, List<Entry> prefix) {
    return new ModelDisk(leaderTerm, contains(prefix.getLast()) ? log : prefix);
  }

  boolean permitsVote(RecoveryGuard guard, long candidateTerm, LogPosition candidatePosition) {
    return candidateTerm > term
        && guard.permitsVote(candidateTerm, candidatePosition)
        && Quorums.LOG_ORDER.compare(candidatePosition, getPosition()) >= 0;
  }

  MemberStatus createStatus(
      String name, RecoveryGuard guard, boolean isLeader, int commitIndex, ExclusionDefect defect) {
    Entry last = getLastEntry();
    return MemberStatus.newBuilder()
        .setNode(name)
        .setHasHistory(true)
        .setRecovered(guard.checkRecovered(getPosition()))
        .setTermKnown(guard.findTermFloor().isPresent())
        .setTerm(Math.max(term, guard.findTermFloor().orElse(0)))
        .setLeading(isLeader && log.get(commitIndex).term() == term)
        .setCommitIndex(commitIndex)
        .setLastTerm(last.term())
        .setLastIndex(last.index())
        .addAllMembers(last.members())
        .addAllOldMembers(last.oldMembers())
        .setExclusion(defect.reportExclusion(last.exclusion()))
        .build();
  }

  private ModelDisk appendEntry(
      Exclusion exclusion, List<String> members, List<String> oldMembers) {
    Entry entry = new Entry(term, log.size(), exclusion, members, oldMembers);
    return new ModelDisk(term, ImmutableList.<Entry>builder().addAll(log).add(entry).build());
  }
}

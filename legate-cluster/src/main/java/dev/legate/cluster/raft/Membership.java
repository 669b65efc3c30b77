package dev.legate.cluster.raft;

import dev.legate.cluster.proto.GroupMembers;
import dev.legate.cluster.proto.RaftEntry;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The voters of a group.
 *
 * @param oldMembers set during a change, when decisions need a majority of both lists
 */
record Membership(List<String> members, List<String> oldMembers) {
  static Membership decode(RaftEntry.Members encoded) {
    return new Membership(
        decodeNames(encoded.getMembersList()), decodeNames(encoded.getOldMembersList()));
  }

  static Membership decode(GroupMembers stored) {
    return new Membership(stored.getMembersList(), stored.getOldMembersList());
  }

  GroupMembers toGroupMembers() {
    return GroupMembers.newBuilder().addAllMembers(members).addAllOldMembers(oldMembers).build();
  }

  RaftEntry.Members encode() {
    RaftEntry.Members.Builder encoded = RaftEntry.Members.newBuilder();
    members.forEach(name -> encoded.addMembersBuilder().setName(name));
    oldMembers.forEach(name -> encoded.addOldMembersBuilder().setName(name));
    return encoded.build();
  }

  boolean isJoint() {
    return !oldMembers.isEmpty();
  }

  /** Returns whether {@code node} is a member that is neither joining nor leaving. */
  boolean isFullMember(String node) {
    return members.contains(node) && (!isJoint() || oldMembers.contains(node));
  }

  boolean isQuorum(Predicate<String> supports) {
    return Quorums.isMajority(members, supports)
        && (!isJoint() || Quorums.isMajority(oldMembers, supports));
  }

  Set<String> listVoters() {
    Set<String> voters = new LinkedHashSet<>(members);
    voters.addAll(oldMembers);
    return voters;
  }

  private static List<String> decodeNames(List<RaftEntry.Member> members) {
    return members.stream().map(RaftEntry.Member::getName).toList();
  }
}

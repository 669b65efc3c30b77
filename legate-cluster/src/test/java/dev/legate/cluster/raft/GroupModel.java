package dev.legate.cluster.raft;

import static com.google.common.base.Preconditions.checkState;
import static dev.legate.cluster.raft.ModelDisk.NAMES;

import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.raft.ModelDisk.Entry;
import dev.legate.storage.LogPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A Raft group that takes random steps under the real {@link RecoveryGuard}, {@link ExclusionRules}
 * and {@link Quorums}. Messages are delayed, reordered and lost. Members restart, import snapshots
 * and are replaced, and one disk at a time is rolled back.
 */
final class GroupModel {
  private record Message(Member sender, Member receiver, Runnable delivery) {}

  private static final int MAX_MESSAGE_COUNT = 12;

  /** One process. A restart replaces it. */
  private final class Member {
    final String name;
    final RecoveryGuard guard;
    final Map<String, MemberStatus> reports = new HashMap<>();
    final Map<String, Integer> matchIndexes = new HashMap<>();
    ModelDisk disk;
    long ledTerm = -1;
    int commitIndex;

    Member(String name, ModelDisk disk) {
      this.name = name;
      this.disk = disk;
      guard = new RecoveryGuard(name, Set.of(), 0);
    }

    boolean isLeader() {
      return ledTerm == disk.term();
    }

    MemberStatus getStatus() {
      return disk.createStatus(name, guard, isLeader(), commitIndex, defect);
    }
  }

  private final Random random;
  private final ExclusionDefect defect;
  private final Map<String, Member> members = new HashMap<>();
  private final Map<String, ModelDisk> savedDisks = new HashMap<>();
  private final List<Message> messages = new ArrayList<>();
  private List<Entry> committed = ModelDisk.INITIAL.log();
  private String isolatedName = "d";
  private Optional<String> rolledBackName = Optional.empty();

  GroupModel(long seed, ExclusionDefect defect) {
    random = new Random(seed);
    this.defect = defect;
    NAMES.forEach(name -> restart(name, ModelDisk.INITIAL));
  }

  /** Throws {@link IllegalStateException} if the step loses a write or reads an old value. */
  void takeStep() {
    Member member = members.get(pickElement(NAMES));
    int choice = random.nextInt(100);
    if (choice < 2) {
      isolatedName = member.name;
    } else if (choice < 3) {
      restart(member.name, member.disk);
    } else if (choice < 5) {
      rollBack(member);
    } else if (choice < 10) {
      savedDisks.put(member.name, member.disk);
    } else if (choice < 12) {
      importSnapshot(member, members.get(pickElement(NAMES)));
    } else if (choice < 15) {
      startElection(member);
    } else if (choice < 17) {
      startRead(member);
    } else if (!member.guard.checkRecovered(member.disk.getPosition()) && choice < 40) {
      compareLogs(member);
    } else if (member.isLeader() && choice < 70) {
      appendEntry(member);
      replicate(member, members.get(pickElement(NAMES)));
    }
    deliverMessages();
  }

  private void restart(String name, ModelDisk disk) {
    members.put(name, new Member(name, disk));
  }

  private void rollBack(Member member) {
    if (rolledBackName
        .filter(name -> !name.equals(member.name) && !members.get(name).guard.isRecovered())
        .isEmpty()) {
      rolledBackName = Optional.of(member.name);
      restart(member.name, savedDisks.getOrDefault(member.name, ModelDisk.INITIAL));
    }
  }

  private void importSnapshot(Member member, Member source) {
    List<Entry> snapshot = source.disk.log().subList(0, source.commitIndex + 1);
    if (!member.disk.contains(snapshot.getLast())) {
      restart(
          member.name,
          new ModelDisk(Math.max(member.disk.term(), snapshot.getLast().term()), snapshot));
    }
  }

  private void compareLogs(Member member) {
    pollStatuses(
        member,
        status -> {
          member.reports.put(status.getNode(), status);
          member.reports.put(member.name, member.getStatus());
          member.guard.compareLogs(member.reports, /* maySkipExcluded= */ true);
        });
  }

  private void startRead(Member reader) {
    int requiredIndex = committed.getLast().index();
    Map<String, MemberStatus> statuses = new HashMap<>();
    pollStatuses(
        reader,
        status -> {
          statuses.put(status.getNode(), status);
          Quorums.findConfirmedLeader(statuses)
              .ifPresent(leader ->
                  checkState(
                      leader.getCommitIndex() >= requiredIndex,
                      "A read misses entry %s",
                      requiredIndex));
        });
  }

  private void pollStatuses(Member caller, Consumer<MemberStatus> consumer) {
    for (Member callee : members.values()) {
      send(
          caller,
          callee,
          () -> {
            MemberStatus status = callee.getStatus();
            send(callee, caller, () -> consumer.accept(status));
          });
    }
  }

  private void startElection(Member candidate) {
    MemberStatus status = candidate.getStatus();
    long term = status.getTerm() + 1;
    LogPosition position = candidate.disk.getPosition();
    if (candidate.isLeader()
        || !status.getMembersList().contains(candidate.name)
        || !candidate.guard.permitsVote(term, position)) {
      return;
    }
    candidate.disk = new ModelDisk(term, candidate.disk.log());
    Set<String> votes = new HashSet<>(Set.of(candidate.name));
    for (Member voter : members.values()) {
      if (!voter.equals(candidate)
          && defect.permitsVoteRequest(status.getExclusion(), candidate.name, voter.name)) {
        send(
            candidate,
            voter,
            () -> {
              if (tryVote(voter, term, position)) {
                send(
                    voter,
                    candidate,
                    () -> {
                      votes.add(voter.name);
                      if (candidate.disk.term() == term
                          && !candidate.isLeader()
                          && Quorums.isQuorum(status, votes::contains)) {
                        becomeLeader(candidate);
                      }
                    });
              }
            });
      }
    }
  }

  private static boolean tryVote(Member voter, long term, LogPosition position) {
    boolean granted = voter.disk.permitsVote(voter.guard, term, position);
    if (granted) {
      voter.disk = new ModelDisk(term, voter.disk.log());
    }
    return granted;
  }

  private static void becomeLeader(Member member) {
    member.ledTerm = member.disk.term();
    member.matchIndexes.clear();
    extendLog(member, member.disk.appendWrite());
  }

  private void appendEntry(Member leader) {
    Entry last = leader.disk.getLastEntry();
    Entry lastCommitted = leader.disk.log().get(leader.commitIndex);
    String other = random.nextBoolean() ? isolatedName : pickElement(last.members());
    boolean ready = lastCommitted.term() == leader.disk.term();
    boolean isOtherMember = !other.equals(leader.name) && last.members().contains(other);
    int choice = random.nextInt(100);
    if (choice < 10) {
      extendLog(leader, leader.disk.appendWrite());
    } else if (ready && choice < 20 && !lastCommitted.oldMembers().isEmpty()) {
      extendLog(leader, leader.disk.endReplacement());
    } else if (ready && choice < 11 && isOtherMember && !last.members().contains("d")) {
      extendLog(leader, leader.disk.beginReplacement(other));
    } else if (ready
        && choice < 50
        && isOtherMember
        && last.exclusion().equals(lastCommitted.exclusion())) {
      extendLog(
          leader,
          leader.disk.appendExclusion(ExclusionRules.createNextPhase(last.exclusion(), other)));
    }
  }

  private static void extendLog(Member leader, ModelDisk extended) {
    leader.disk = extended;
    leader.matchIndexes.put(leader.name, extended.getLastEntry().index());
  }

  private void replicate(Member leader, Member follower) {
    ModelDisk sent = leader.disk;
    if (follower.equals(leader)
        || !defect.permitsEntries(sent.getLastEntry().exclusion(), follower.name)) {
      return;
    }
    List<Entry> prefix = sent.log().subList(0, sent.log().size() - random.nextInt(4) / 3);
    send(
        leader,
        follower,
        () -> {
          MemberStatus status = follower.getStatus();
          if (status.getTerm() > sent.term()) {
            send(
                follower,
                leader,
                () ->
                    leader.disk =
                        new ModelDisk(
                            Math.max(leader.disk.term(), status.getTerm()), leader.disk.log()));
          } else if (status.getTermKnown()) {
            follower.disk =
                new ModelDisk(
                    sent.term(),
                    follower.disk.contains(prefix.getLast()) ? follower.disk.log() : prefix);
            send(
                follower,
                leader,
                () -> {
                  if (leader.disk.term() == sent.term()) {
                    recordMatch(leader, follower.name, prefix);
                  }
                });
          }
        });
  }

  private void recordMatch(Member leader, String follower, List<Entry> prefix) {
    Entry last = prefix.getLast();
    leader.matchIndexes.merge(follower, last.index(), Math::max);
    if (last.term() == leader.disk.term()
        && Quorums.isQuorum(
            leader.getStatus(),
            name -> leader.matchIndexes.getOrDefault(name, 0) >= last.index())) {
      leader.commitIndex = Math.max(leader.commitIndex, last.index());
      int commonIndex = Math.min(last.index(), committed.getLast().index());
      checkState(
          prefix.get(commonIndex).equals(committed.get(commonIndex)),
          "Two entries were committed at index %s",
          commonIndex);
      committed = prefix.size() > committed.size() ? prefix : committed;
    }
  }

  private void send(Member sender, Member receiver, Runnable delivery) {
    if (messages.size() == MAX_MESSAGE_COUNT) {
      messages.remove(random.nextInt(MAX_MESSAGE_COUNT));
    }
    messages.add(new Message(sender, receiver, delivery));
  }

  private void deliverMessages() {
    for (int count = random.nextInt(8); count > 0 && !messages.isEmpty(); count--) {
      Message message = pickElement(messages);
      if (!message.sender().name.equals(isolatedName)
          && !message.receiver().name.equals(isolatedName)) {
        messages.remove(message);
        if (members.containsValue(message.receiver())) {
          message.delivery().run();
        }
      }
    }
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}

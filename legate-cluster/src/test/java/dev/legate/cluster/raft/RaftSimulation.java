package dev.legate.cluster.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.legate.cluster.proto.AppendRequest;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.LeaderNotice;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.NodePing;
import dev.legate.cluster.proto.RaftEntry;
import dev.legate.cluster.proto.VoteRequest;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Real {@link RaftMember}s under a random schedule. Messages are delayed, reordered and lost, and
 * writes are slow and torn. Members crash, import snapshots, purge their logs, and are excluded and
 * replaced, and one disk at a time is rolled back.
 */
final class RaftSimulation {
  /** A duty of a member's owner to leave out, which must lead to a violation. */
  enum Defect {
    NONE,
    REPLY_BEFORE_SYNC,
    TRUST_OWN_DISK
  }

  private static final List<String> NAMES = List.of("a", "b", "c", "d");
  private static final Membership FOUNDERS = new Membership(NAMES.subList(0, 3), List.of());
  private static final int TIMEOUT_TICK_COUNT = 2;

  /** Large enough for entries to leave a member's memory. */
  private static final ByteString PADDING = ByteString.copyFrom(new byte[20_000]);

  private record Disk(Ballot ballot, List<RaftEntry> entries, int appliedCount, int purgedCount) {
    List<RaftEntry> listApplied() {
      return entries.subList(0, appliedCount);
    }
  }

  private record Packet(Node sender, Node receiver, Delivery delivery, Runnable onLoss) {}

  private interface Delivery {
    void run() throws IOException;
  }

  private interface Handler<T> {
    T handle(Node receiver) throws IOException;
  }

  /** One process. A restart replaces it. */
  private final class Node {
    final String name;
    final RecoveryGuard guard;
    final RaftMember member;
    final Map<String, MemberStatus> reports = new HashMap<>();
    final Queue<Packet> unsentReplies = new ArrayDeque<>();
    final Queue<Runnable> writeSteps = new ArrayDeque<>();
    Disk disk;
    MemberState state;

    Node(String name, Disk disk) {
      this.name = name;
      this.disk = disk;
      RaftLog applied = new RaftLog(LogPosition.NONE, FOUNDERS, Exclusion.getDefaultInstance());
      disk.listApplied().forEach(applied::restoreEntry);
      RaftLog log =
          new RaftLog(applied.getLastEntry(), applied.getMembership(), applied.getExclusion());
      disk.entries().stream().skip(disk.purgedCount()).forEach(log::restoreEntry);
      guard = new RecoveryGuard(name, Set.of(), 0);
      member =
          new RaftMember(
              new RaftMember.Settings(
                  name, 1, TIMEOUT_TICK_COUNT, random.nextBoolean(), random.nextBoolean()),
              disk.ballot(),
              log,
              guard,
              random);
      state = member.finishStep(new ArrayList<>());
    }

    MemberStatus getStatus() {
      return state.toStatus(name).setLineage(1).setHasHistory(true).build();
    }
  }

  private final Random random;
  private final Defect defect;
  private final Map<String, Node> nodes = new TreeMap<>();
  private final Map<String, Disk> savedDisks = new HashMap<>();
  private final List<Packet> packets = new ArrayList<>();
  private final Map<Long, String> leadersByTerm = new HashMap<>();
  private final List<RaftEntry> committed = new ArrayList<>();
  private String isolatedName = "";
  private String rolledBackName = "a";
  private int proposalCount;

  RaftSimulation(long seed, Defect defect) {
    random = new Random(seed);
    this.defect = defect;
    for (String name : NAMES) {
      savedDisks.put(name, new Disk(new Ballot(0, ""), List.of(), 0, 0));
      restartNode(name, savedDisks.get(name));
    }
  }

  List<RaftEntry> listCommitted() {
    return committed;
  }

  /** Throws {@link IllegalStateException} for a violation of Raft's guarantees. */
  void takeFaultyStep() {
    Node node = nodes.get(pickElement(NAMES));
    switch (random.nextInt(300)) {
      case 0, 1, 2 -> isolatedName = random.nextBoolean() ? node.name : "";
      case 3 -> restartNode(node.name, node.disk);
      case 4 -> rollBackNode(node);
      case 5, 6 -> savedDisks.put(node.name, node.disk);
      case 7 -> purgeLog(node);
      case 8, 9, 10, 11, 12, 13 -> {
        if (!packets.isEmpty()) {
          packets.remove(random.nextInt(packets.size())).onLoss().run();
        }
      }
      case 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25 ->
          node.member.findLeadership().ifPresent(leadership -> changeGroup(node, leadership));
      default -> takeStep(node);
    }
    nodes.values().forEach(this::finishStep);
  }

  /** Ends the faults, and returns whether every member then applies a new entry. */
  boolean healAndConverge(int maxStepCount) {
    isolatedName = "";
    int earlierCount = committed.size();
    for (int step = 0; step < maxStepCount; step++) {
      Node node = nodes.get(pickElement(NAMES));
      if (node.state.leading()) {
        if (node.state.membership().listVoters().stream()
            .allMatch(name -> nodes.get(name).disk.appliedCount() > earlierCount)) {
          return true;
        }
        Leadership leadership = node.member.findLeadership().orElseThrow();
        leadership.endTransfer();
        if (node.state.exclusion().getPhase() != Exclusion.Phase.INCLUDED) {
          advanceExclusion(node, leadership, node.state.exclusion().getMember());
        }
      }
      takeStep(node);
      nodes.values().forEach(this::finishStep);
    }
    return false;
  }

  @Override
  public String toString() {
    return Maps.transformValues(nodes, node -> node.state).toString();
  }

  private void takeStep(Node node) {
    int choice = random.nextInt(10);
    if (choice == 0) {
      runTick(node);
    } else if (choice == 1) {
      ByteString content = ByteString.copyFromUtf8("value " + proposalCount++).concat(PADDING);
      var _ = node.member.findLeadership().flatMap(leadership -> leadership.propose(content));
    } else if (choice < 4) {
      applyEntries(node);
    } else {
      advanceWrite(node);
    }
    for (int count = random.nextInt(6); count > 0 && !packets.isEmpty(); count--) {
      deliverPacket(packets.remove(random.nextInt(packets.size())));
    }
  }

  private void restartNode(String name, Disk disk) {
    Node crashed = nodes.put(name, new Node(name, disk));
    if (crashed != null) {
      crashed.unsentReplies.forEach(reply -> reply.onLoss().run());
    }
  }

  private void rollBackNode(Node node) {
    if (node.name.equals(rolledBackName) || nodes.get(rolledBackName).state.recovered()) {
      rolledBackName = node.name;
      restartNode(node.name, savedDisks.get(node.name));
    }
  }

  private static void purgeLog(Node node) {
    Disk disk = node.disk;
    int count = Math.max(disk.purgedCount(), disk.appliedCount() - 1);
    node.disk = new Disk(disk.ballot(), disk.entries(), disk.appliedCount(), count);
    node.member.log().markPurged(count - 1);
  }

  private void changeGroup(Node leader, Leadership leadership) {
    String other = pickElement(NAMES);
    List<String> others = NAMES.stream().filter(name -> !name.equals(other)).toList();
    leadership.endTransfer();
    leadership.endMemberChange();
    try {
      switch (random.nextInt(5)) {
        case 0 -> leadership.beginTransfer(other);
        case 1 -> leadership.beginMemberChange(others);
        default -> advanceExclusion(leader, leadership, other);
      }
    } catch (IOException _) {
      // The leader refuses a second change.
    }
  }

  private static void advanceExclusion(Node leader, Leadership leadership, String member) {
    MemberState state = leader.state;
    if (leader.disk.appliedCount() > state.lastEntry().index()
        && (!member.equals(leader.name)
            || state.exclusion().getPhase() != Exclusion.Phase.INCLUDED)) {
      var _ =
          leadership.propose(
              RaftLog.encodeExclusion(ExclusionRules.createNextPhase(state.exclusion(), member)));
    }
  }

  private void runTick(Node node) {
    node.member.runTick(TIMEOUT_TICK_COUNT);
    NodePing.Group heartbeat =
        NodePing.Group.newBuilder()
            .setLineage(1)
            .setTerm(node.state.term())
            .setCommitIndex(node.state.commitIndex())
            .build();
    for (String follower : node.state.followers()) {
      startCall(
          node,
          follower,
          receiver -> receiver.member.receiveHeartbeat(node.name, heartbeat),
          /* syncs= */ false,
          reply -> reply.ifPresent(found -> node.member.receiveHeartbeatReply(follower, found)));
    }
    int requiredIndex = committed.size() - 1;
    Map<String, MemberStatus> statuses = new HashMap<>();
    for (String name : NAMES) {
      startCall(
          node,
          name,
          Node::getStatus,
          /* syncs= */ false,
          reply -> {
            reply.ifPresent(status -> statuses.put(name, status));
            compareLogs(node, statuses);
            Quorums.findConfirmedLeader(statuses)
                .ifPresent(leader -> {
                  checkState(leader.getCommitIndex() >= requiredIndex, "A read misses an entry");
                  node.member.recordCommit(leader.getTerm(), leader.getCommitIndex());
                });
          });
    }
  }

  private void compareLogs(Node node, Map<String, MemberStatus> statuses) {
    if (!node.state.recovered()) {
      node.reports.putAll(statuses);
      for (String name : defect == Defect.TRUST_OWN_DISK ? NAMES : List.of(node.name)) {
        node.reports.put(name, node.getStatus());
      }
      var _ = node.guard.compareLogs(node.reports, /* maySkipExcluded= */ true);
    }
  }

  private void advanceWrite(Node node) {
    if (node.writeSteps.isEmpty()) {
      RaftMember.Write write = node.member.takeWrite();
      write.ballot().ifPresent(ballot -> node.writeSteps.add(() -> storeBallot(node, ballot)));
      write.entries().forEach(entry -> node.writeSteps.add(() -> storeEntry(node, entry)));
      node.writeSteps.add(() -> node.member.completeWrite(write));
      node.unsentReplies.forEach(
          _ -> node.writeSteps.add(() -> packets.add(node.unsentReplies.remove())));
    }
    for (int count = random.nextInt(8); count > 0 && !node.writeSteps.isEmpty(); count--) {
      node.writeSteps.remove().run();
    }
  }

  private static void storeBallot(Node node, Ballot ballot) {
    node.disk =
        new Disk(ballot, node.disk.entries(), node.disk.appliedCount(), node.disk.purgedCount());
  }

  private static void storeEntry(Node node, RaftEntry entry) {
    Disk disk = node.disk;
    checkState(entry.getIndex() >= disk.appliedCount(), "An applied entry is overwritten");
    List<RaftEntry> entries = new ArrayList<>(disk.entries().subList(0, (int) entry.getIndex()));
    entries.add(entry);
    node.disk = new Disk(disk.ballot(), entries, disk.appliedCount(), disk.purgedCount());
  }

  private void applyEntries(Node node) {
    Disk disk = node.disk;
    int count = (int) node.state.getApplicableIndex() + 1;
    for (RaftEntry entry : disk.entries().subList(disk.appliedCount(), count)) {
      if (entry.getIndex() == committed.size()) {
        committed.add(entry);
      }
      checkState(committed.get((int) entry.getIndex()).equals(entry), "Two entries were committed");
    }
    node.disk = new Disk(disk.ballot(), disk.entries(), count, disk.purgedCount());
    node.member.log().markApplied(count - 1);
  }

  private void finishStep(Node node) {
    List<RaftMessage> messages = new ArrayList<>();
    node.state = node.member.finishStep(messages);
    if (node.state.leader().equals(node.name)) {
      String leader = leadersByTerm.computeIfAbsent(node.state.term(), _ -> node.name);
      checkState(leader.equals(node.name), "Two members lead term %s", node.state.term());
    }
    messages.forEach(message -> sendMessage(node, message));
  }

  private void sendMessage(Node node, RaftMessage message) {
    switch (message) {
      case RaftMessage.Append(String name, AppendRequest header, OptionalLong lastStoredIndex) -> {
        AppendRequest.Builder builder = header.toBuilder();
        lastStoredIndex.ifPresent(last ->
            builder.addAllEntries(
                node.disk.entries().subList((int) header.getPreviousIndex() + 1, (int) last + 1)));
        AppendRequest request = builder.build();
        startCall(
            node,
            name,
            receiver -> receiver.member.receiveAppend(request),
            /* syncs= */ true,
            reply -> node.member.receiveAppendReply(name, request, reply));
      }
      case RaftMessage.RequestVote(String name, VoteRequest request) ->
          startCall(
              node,
              name,
              receiver -> receiver.member.receiveVoteRequest(request),
              !request.getPreVote(),
              reply -> reply.ifPresent(vote -> node.member.receiveVoteReply(name, request, vote)));
      case RaftMessage.StartElection(String name, LeaderNotice notice) ->
          sendNotice(node, name, () -> nodes.get(name).member.receiveElectionRequest(notice));
      case RaftMessage.RequireSnapshot(String name, LeaderNotice _) ->
          sendNotice(node, name, () -> importSnapshot(nodes.get(name), node.disk.listApplied()));
    }
  }

  private void importSnapshot(Node node, List<RaftEntry> snapshot) {
    if (!node.disk.entries().contains(snapshot.getLast())) {
      restartNode(
          node.name, new Disk(node.disk.ballot(), snapshot, snapshot.size(), snapshot.size()));
    }
  }

  private void sendNotice(Node sender, String receiver, Delivery delivery) {
    packets.add(new Packet(sender, nodes.get(receiver), delivery, () -> {}));
  }

  private <T> void startCall(
      Node caller, String name, Handler<T> handler, boolean syncs, Consumer<Optional<T>> onResult) {
    Node callee = nodes.get(name);
    Runnable onLoss = () -> onResult.accept(Optional.empty());
    Delivery delivery =
        () -> {
          Optional<T> result = Optional.of(handler.handle(callee));
          Packet reply = new Packet(callee, caller, () -> onResult.accept(result), onLoss);
          if (syncs && defect != Defect.REPLY_BEFORE_SYNC) {
            callee.unsentReplies.add(reply);
          } else {
            packets.add(reply);
          }
        };
    packets.add(new Packet(caller, callee, delivery, onLoss));
  }

  private void deliverPacket(Packet packet) {
    if (packet.sender().name.equals(isolatedName)
        || packet.receiver().name.equals(isolatedName)
        || !nodes.containsValue(packet.receiver())) {
      packet.onLoss().run();
      return;
    }
    try {
      packet.delivery().run();
    } catch (IOException _) {
      packet.onLoss().run();
    }
    finishStep(nodes.get(packet.receiver().name));
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}

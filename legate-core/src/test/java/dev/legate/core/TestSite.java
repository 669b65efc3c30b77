package dev.legate.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.lease.Placement;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.Push;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.UploadedCommit;
import java.util.ArrayList;
import java.util.List;

/** A site's state machine over memory, driven by hand. */
public final class TestSite {
  public static final long PROJECT_ID = 7;
  public static final Actor ADMIN =
      Actor.newBuilder().setUserId(1).setLogin("admin").setAdmin(true).build();

  public final String name;
  public long projectId = PROJECT_ID;
  public MemoryStore store = new MemoryStore();
  public long timeMillis = 1000;
  public int incarnation;
  private int reviewCount;

  public TestSite(String name) {
    this.name = name;
  }

  public static void createProject(TestSite primary, TestSite replica) {
    primary.accept(
        Command.newBuilder()
            .setJoinSites(JoinSites.newBuilder().addSites(primary.name).addSites(replica.name)));
    primary.accept(primary.buildPush("main", 1));
    primary.deliverTo(replica);
  }

  public static String formatId(int number) {
    return number == 0 ? "" : "%040x".formatted(number);
  }

  public ProjectView view() {
    return new ProjectView(store, name, projectId);
  }

  public String getOwner(String branch) {
    return view().leases().getOwner("refs/heads/" + branch);
  }

  public Command.Builder buildPush(String branch, int commit) {
    String refName = "refs/heads/" + branch;
    return Command.newBuilder()
        .setActor(ADMIN)
        .setPush(
            Push.newBuilder()
                .addUpdates(
                    RefUpdate.newBuilder()
                        .setName(refName)
                        .setOldId(view().refs().getObjectId(refName))
                        .setNewId(formatId(commit))
                        .setFastForward(true)));
  }

  /** Returns the number of a new review. */
  public int openReview() {
    return accept(buildUpload()).getReviews(0).getNumber();
  }

  public Command.Builder buildUpload() {
    String id = "%020x%020x".formatted(name.hashCode(), ++reviewCount);
    RefUpdate.Builder update = RefUpdate.newBuilder().setName("refs/for/main").setNewId(id);
    update
        .getReviewUploadBuilder()
        .setTargetBranch("main")
        .addCommits(
            UploadedCommit.newBuilder().setId(id).setChangeId("I" + id).setSubject("Subject"));
    return Command.newBuilder().setActor(ADMIN).setPush(Push.newBuilder().addUpdates(update));
  }

  public void grant(String scope, TestSite site) {
    accept(
        Command.newBuilder().setGrantLease(Lease.newBuilder().setScope(scope).setSite(site.name)));
  }

  public CommandResult apply(Command.Builder command) {
    WriteBuffer buffer = new WriteBuffer(store);
    Outcome outcome =
        new ShardStateMachine(name, 1)
            .apply(
                buffer,
                command
                    .setProjectId(projectId)
                    .setTimeMillis(timeMillis)
                    .setIncarnation(incarnation)
                    .setFormatVersion(FormatVersion.CURRENT)
                    .build());
    buffer.writeTo(store);
    return outcome.result();
  }

  public CommandResult accept(Command.Builder command) {
    return RefusedException.requireAccepted(apply(command));
  }

  public Refusal expectRefusal(Command.Builder command, Code code) {
    CommandResult result = apply(command);
    assertThat(result.hasRefusal()).isTrue();
    assertThat(result.getRefusal().getCode()).as(result.getRefusal().getMessage()).isEqualTo(code);
    return result.getRefusal();
  }

  public List<Command.Builder> buildDeliveries(TestSite receiver) {
    List<Command.Builder> deliveries = new ArrayList<>();
    view()
        .log()
        .scanMissing(
            receiver.view().log().getApplied(),
            logged ->
                deliveries.add(
                    Command.newBuilder()
                        .setSender(view().getEffectiveTerm().toBuilder().setSite(name))
                        .setApplyRecord(
                            ApplyRecord.newBuilder()
                                .setSender(name)
                                .setEncodedRecord(logged.encoded()))));
    return deliveries;
  }

  public Command.Builder buildAcknowledgement() {
    return Command.newBuilder()
        .setAcknowledge(
            Acknowledge.newBuilder().setPeer(name).setApplied(view().log().getApplied()));
  }

  /** Exchanges all records with {@code replica}, and moves every lease to its desired owner. */
  public void reconcileLeases(TestSite replica) {
    Command.Builder command = Command.newBuilder();
    do {
      deliverTo(replica);
      replica.deliverTo(this);
      deliverTo(replica);
      command
          .getPlaceScopesBuilder()
          .clearScopes()
          .addAllScopes(Placement.planMoves(view()).stream().map(Placement.Move::scope).toList());
    } while (accept(command).getSequence() > 0);
  }

  public void deliverTo(TestSite receiver) {
    buildDeliveries(receiver).forEach(receiver::accept);
    accept(receiver.buildAcknowledgement());
  }
}

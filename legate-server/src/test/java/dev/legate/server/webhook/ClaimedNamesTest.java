package dev.legate.server.webhook;

import static dev.legate.core.RefusedException.requireAccepted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.FormatVersion;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.alias.ClaimPlan;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.RefChange;
import dev.legate.server.webhook.proto.DeliveryCursor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClaimedNamesTest {
  private static final long PROJECT_ID = 7;
  private static final String REF = "refs/heads/fix";
  private static final String DELETED_ID = "a".repeat(40);
  private static final String CLAIMED_ID = "b".repeat(40);

  private final Site frankfurt = new Site("frankfurt", new WriteBuffer(new MemoryStore()));
  private final Site bangalore = new Site("bangalore", new WriteBuffer(new MemoryStore()));

  @Test
  void eventsOfAClaimedBranchFollowThoseOfAnEarlierBranchWithItsName() {
    frankfurt.apply(
        Command.newBuilder()
            .setJoinSites(JoinSites.newBuilder().addSites("frankfurt").addSites("bangalore")));
    frankfurt.apply(
        Command.newBuilder()
            .setGrantLease(Lease.newBuilder().setScope("refs/heads").setSite("bangalore")));
    frankfurt.deliverTo(bangalore);
    frankfurt.pushRef(1, REF, CLAIMED_ID);
    bangalore.pushRef(2, REF, DELETED_ID);
    bangalore.pushRef(2, REF, "");
    finishClaims();
    assertThat(frankfurt.view().refs().getObjectId(REF)).isEqualTo(CLAIMED_ID);

    ClaimedNames names = new ClaimedNames(frankfurt.view(), DeliveryCursor.newBuilder());
    List<Change> changes = new ArrayList<>();
    frankfurt
        .view()
        .log()
        .scan(
            0,
            logged -> {
              changes.addAll(names.renameBranches(logged.record()).getChangesList());
              return true;
            });

    List<RefChange> events =
        changes.stream().map(Change::getRef).filter(ref -> ref.getName().equals(REF)).toList();
    assertThat(events).hasSize(3);
    assertThat(events.getLast().getNewId()).as("new ID of the last event").isEqualTo(CLAIMED_ID);
  }

  private void finishClaims() {
    for (int round = 0; round < 3; round++) {
      frankfurt.deliverTo(bangalore);
      bangalore.deliverTo(frankfurt);
      ClaimPlan plan = ClaimPlan.create(frankfurt.view());
      plan.ready()
          .forEach(alias -> frankfurt.apply(ClaimPlan.toClaim(alias, /* abandon= */ false)));
      plan.waitingByOwner()
          .values()
          .forEach(waiting -> bangalore.apply(ClaimPlan.toCession("frankfurt", waiting)));
    }
  }

  private record Site(String name, WriteBuffer store) {
    ProjectView view() {
      return new ProjectView(store, name, PROJECT_ID);
    }

    void apply(Command.Builder command) {
      command.setProjectId(PROJECT_ID).setFormatVersion(FormatVersion.CURRENT).setTimeMillis(1000);
      requireAccepted(new ShardStateMachine(name, 1).apply(store, command.build()).result());
    }

    void pushRef(long userId, String ref, String newId) {
      Command.Builder command =
          Command.newBuilder()
              .setActor(Actor.newBuilder().setUserId(userId).setLogin("user" + userId));
      command
          .getPushBuilder()
          .setAllowsProvisional(true)
          .addUpdatesBuilder()
          .setName(ref)
          .setOldId(view().refs().getObjectId(ref))
          .setNewId(newId);
      apply(command);
    }

    void deliverTo(Site receiver) {
      List<ApplyRecord.Builder> deliveries = new ArrayList<>();
      view()
          .log()
          .scanMissing(
              receiver.view().log().getApplied(),
              logged ->
                  deliveries.add(
                      ApplyRecord.newBuilder().setSender(name).setEncodedRecord(logged.encoded())));
      deliveries.forEach(delivery -> receiver.apply(Command.newBuilder().setApplyRecord(delivery)));
    }
  }
}

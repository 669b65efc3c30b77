package dev.legate.server.webhook;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.FormatVersion;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Push;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordRebuilderTest {
  private static final long PROJECT_ID = 7;
  private static final String BASE_ID = "a".repeat(40);
  private static final String HEAD_ID = "b".repeat(40);

  private final WriteBuffer store = new WriteBuffer(new MemoryStore());
  private final ShardStateMachine machine = new ShardStateMachine("frankfurt", 0);

  @Test
  void rebuildsTheBranchNamesOfEachEvent() {
    executeCommand(Command.newBuilder().setJoinSites(JoinSites.newBuilder().addSites("frankfurt")));
    executeCommand(Command.newBuilder().setPush(createPush("base", BASE_ID)));
    executeCommand(Command.newBuilder().setPush(createPush("topic", HEAD_ID)));
    Command.Builder creation = Command.newBuilder();
    creation
        .getReviewBuilder()
        .getCreateBuilder()
        .setSourceBranch("topic")
        .getPropertiesBuilder()
        .setTitle("Title")
        .setTargetBranch("base");
    executeCommand(creation);
    renameBranch("topic", "feature", HEAD_ID);
    renameBranch("base", "topic", BASE_ID);
    renameBranch("topic", "next", BASE_ID);

    List<Change> changes =
        new RecordRebuilder(
                new ProjectView(store, "frankfurt", PROJECT_ID),
                new CatalogView(new ProjectView(store, "frankfurt", CATALOG_ID)),
                _ -> true)
            .rebuildRecords(Project.getDefaultInstance()).records().stream()
                .flatMap(record -> record.getChangesList().stream())
                .toList();

    assertThat(changes)
        .filteredOn(change -> change.getReview().hasUpdate())
        .map(change -> change.getReview().getUpdate().getReview())
        .map(review -> review.getSourceBranch() + " into " + review.getTargetBranch())
        .as("branch names")
        .containsExactly(
            "topic into base", "feature into base", "feature into topic", "feature into next");
    assertThat(changes)
        .map(change -> change.getRef().getRenamedTo())
        .filteredOn(name -> !name.isEmpty())
        .containsExactly("refs/heads/feature", "refs/heads/topic", "refs/heads/next");
  }

  @Test
  void rebuildsTheDependenciesOfANewBranch() {
    executeCommand(
        Command.newBuilder()
            .setJoinSites(JoinSites.newBuilder().addSites("frankfurt").addSites("bangalore")));
    executeCommand(Command.newBuilder().setPush(createPush("main", BASE_ID)).setTimeMillis(9000));
    WriteBuffer replicaStore = new WriteBuffer(new MemoryStore());
    ShardStateMachine replica = new ShardStateMachine("bangalore", 0);
    ProjectView primary = new ProjectView(store, "frankfurt", PROJECT_ID);
    primary
        .log()
        .scan(
            1,
            logged -> {
              Command.Builder delivery = Command.newBuilder().setSender(primary.getEffectiveTerm());
              delivery
                  .getApplyRecordBuilder()
                  .setSender("frankfurt")
                  .setEncodedRecord(logged.encoded());
              requireAccepted(replica.apply(replicaStore, completeCommand(delivery)).result());
              return true;
            });
    Command.Builder push =
        Command.newBuilder().setPush(createPush("bangalore/a", HEAD_ID)).setTimeMillis(1000);
    requireAccepted(replica.apply(replicaStore, completeCommand(push)).result());
    ProjectView view = new ProjectView(replicaStore, "bangalore", PROJECT_ID);

    ProjectRecord rebuilt =
        new RecordRebuilder(
                view,
                new CatalogView(new ProjectView(replicaStore, "bangalore", CATALOG_ID)),
                _ -> true)
            .rebuildRecords(Project.getDefaultInstance())
            .records()
            .getLast();

    assertThat(rebuilt.getOrigin()).as("origin of the last record").isEqualTo("bangalore");
    assertThat(RefEvents.findTipAtRecord(view.refs(), "refs/heads/main", rebuilt))
        .isEqualTo(BASE_ID);
  }

  private static Push.Builder createPush(String branch, String tipId) {
    Push.Builder push = Push.newBuilder();
    push.addUpdatesBuilder().setName("refs/heads/" + branch).setNewId(tipId);
    return push;
  }

  private void renameBranch(String oldName, String newName, String tipId) {
    Push.Builder push = createPush(newName, tipId);
    push.addUpdatesBuilder()
        .setName("refs/heads/" + oldName)
        .setOldId(tipId)
        .setRenamedTo("refs/heads/" + newName);
    executeCommand(Command.newBuilder().setPush(push));
  }

  private void executeCommand(Command.Builder command) {
    requireAccepted(machine.apply(store, completeCommand(command)).result());
  }

  private static Command completeCommand(Command.Builder command) {
    return command
        .setFormatVersion(FormatVersion.CURRENT)
        .setProjectId(PROJECT_ID)
        .setActor(Actor.newBuilder().setUserId(1).setLogin("asha").setAdmin(true))
        .build();
  }
}

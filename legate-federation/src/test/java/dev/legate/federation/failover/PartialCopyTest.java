package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static dev.legate.core.site.Incarnations.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.FormatVersion;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Term;
import dev.legate.core.stream.ArrivalStamp;
import dev.legate.core.stream.LogWriter;
import dev.legate.core.stream.RecordReceiver;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.site.Identities;
import org.junit.jupiter.api.Test;

/** A copy that began empty, and has only the first records of its project. */
class PartialCopyTest {
  private static final long PROJECT_ID = 7;
  private static final String SITE = "frankfurt";

  private final WriteBuffer store = new WriteBuffer(new MemoryStore());

  @Test
  void copyThatReplaysItsSitesFormerTermReportsNoNumberCursor() {
    WriteBuffer original = new WriteBuffer(new MemoryStore());
    applyCommand(original, PROJECT_ID, buildJoin());
    ProjectView originalView = new ProjectView(original, SITE, PROJECT_ID);
    new LogWriter(new MutableTables(store, PROJECT_ID), SITE).raiseIncarnation(FIRST);
    ApplyRecord delivery =
        ApplyRecord.newBuilder()
            .setEncodedRecord(originalView.log().find(1).orElseThrow().encoded())
            .build();
    new RecordReceiver(new MutableTables(store, PROJECT_ID), SITE, delivery)
        .apply(ObjectPayload.getDefaultInstance(), ArrivalStamp.NONE);
    ProjectView replaying = new ProjectView(store, SITE, PROJECT_ID);

    assertThat(replaying.isPrimary()).isTrue();
    assertThat(Copies.describeCopy(replaying, FIRST).hasNumberCursor()).isFalse();
    assertThat(Copies.describeCopy(originalView, 0).hasNumberCursor()).isTrue();
  }

  @Test
  void incompleteCopyOfAProjectOfFormat6BlocksAPromotion() {
    applyCommand(store, CATALOG_ID, buildJoin());

    assertThat(blocksPromotion(ProjectCopy.newBuilder())).isTrue();
    assertThat(blocksPromotion(ProjectCopy.newBuilder().setComplete(true))).isFalse();
  }

  @Test
  void copyThatARejoinOfFormat6HasAdoptedBlocksAPromotionUntilItsAdmission() {
    applyCommand(store, CATALOG_ID, buildJoin());
    SiteIdentity.Builder identity =
        SiteIdentity.newBuilder()
            .setIncarnation(FIRST)
            .setRejoin(Term.newBuilder().setSite("bangalore"));
    ProjectCopy.Builder copy = ProjectCopy.newBuilder().setComplete(true).setAdopted(true);

    storeIdentity(identity);
    assertThat(blocksPromotion(copy)).isTrue();
    assertThat(blocksPromotion(copy.clone().setAdmitted(true))).isFalse();
    storeIdentity(identity.setBeganEmpty(false));
    assertThat(blocksPromotion(copy)).isFalse();
  }

  @Test
  void deletedProjectBlocksAPromotionUntilTheSiteHasCopiedAllProjects() {
    applyCommand(store, CATALOG_ID, buildJoin());
    ProjectView catalog = new ProjectView(store, SITE, CATALOG_ID);
    Project deleted =
        Project.newBuilder().setId(PROJECT_ID).setLifecycle(Project.Lifecycle.DELETED).build();
    ProjectCopy empty = ProjectCopy.getDefaultInstance();
    assertThat(MissingProjects.blocksPromotion(catalog, deleted, empty)).isFalse();

    storeIdentity(
        SiteIdentity.newBuilder()
            .setIncarnation(FIRST)
            .setBeganEmpty(true)
            .setRejoin(Term.newBuilder().setSite("bangalore")));

    assertThat(MissingProjects.blocksPromotion(catalog, deleted, empty)).isTrue();
  }

  private boolean blocksPromotion(ProjectCopy.Builder copy) {
    Project project =
        Project.newBuilder().setId(PROJECT_ID).setOwnerLogin("asha").setName("app").build();
    return MissingProjects.blocksPromotion(
        new ProjectView(store, SITE, CATALOG_ID), project, copy.build());
  }

  private void storeIdentity(SiteIdentity.Builder identity) {
    applyCommand(
        store,
        CATALOG_ID,
        Command.newBuilder()
            .setLocalWrite(LocalWrite.newBuilder().addMutations(Identities.put(identity.build()))));
  }

  private static Command.Builder buildJoin() {
    return Command.newBuilder()
        .setJoinSites(JoinSites.newBuilder().addSites(SITE).addSites("bangalore"));
  }

  private static void applyCommand(WriteBuffer buffer, long projectId, Command.Builder command) {
    command.setProjectId(projectId).setFormatVersion(FormatVersion.CURRENT);
    int shardId = projectId == CATALOG_ID ? 0 : 1;
    requireAccepted(new ShardStateMachine(SITE, shardId).apply(buffer, command.build()).result());
  }
}

package dev.legate.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.placement.ProjectPlacements;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.PlacementStep;
import dev.legate.core.proto.PlacementStep.Kind;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.TrimLog;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProjectPlacementsTest {
  private final TestSite source = new TestSite("frankfurt");
  private final TestSite target = new TestSite("frankfurt");

  @BeforeEach
  void createProjectWithPendingRecord() {
    TestSite.createProject(source, new TestSite("bangalore"));
    source.accept(source.buildPush("main", 2));
  }

  @Test
  void frozenProjectRefusesCommandsAndLeavesTheIndexesUntilItIsActive() {
    ShardView shard = new ShardView(source.store);
    TrimLog trim = TrimLog.newBuilder().setRecordsBeforeMillis(Long.MAX_VALUE).build();

    source.accept(createStep(1, Kind.FREEZE));
    source.expectRefusal(source.buildPush("main", 3), Code.PROJECT_MOVED);
    assertThat(shard.listPendingProjects("bangalore")).isEmpty();
    assertThat(shard.listTrimmableProjects(trim)).isEmpty();

    source.accept(createStep(1, Kind.ACTIVATE));
    assertThat(shard.listPendingProjects("bangalore")).containsExactly(TestSite.PROJECT_ID);
    assertThat(shard.listTrimmableProjects(trim)).containsExactly(TestSite.PROJECT_ID);
    source.accept(source.buildPush("main", 3));
  }

  @Test
  void noDelayedStepChangesAnActiveProject() {
    source.accept(createStep(2, Kind.FREEZE));
    source.accept(createStep(2, Kind.ACTIVATE));

    for (int kind = 0; Kind.forNumber(kind) != null; kind++) {
      source.expectRefusal(createStep(1, Kind.forNumber(kind)), Code.CONFLICT);
      source.expectRefusal(createStep(2, Kind.forNumber(kind)), Code.CONFLICT);
    }
    source.expectRefusal(createStep(3, Kind.BEGIN_IMPORT), Code.CONFLICT);
  }

  @Test
  void importNeedsTheOldCopyToBeDropped() {
    target.accept(createStep(1, Kind.BEGIN_IMPORT));
    target.expectRefusal(createStep(2, Kind.BEGIN_IMPORT), Code.CONFLICT);
    target.accept(createStep(1, Kind.DROP));
    target.expectRefusal(createStep(1, Kind.ACTIVATE), Code.CONFLICT);
    target.accept(createStep(2, Kind.BEGIN_IMPORT));

    target.expectRefusal(createStep(1, Kind.IMPORT_ROWS), Code.CONFLICT);
    target.expectRefusal(createStep(1, Kind.DROP), Code.CONFLICT);
  }

  @Test
  void dropDeletesTheRowsAndKeepsRefusingCommands() {
    source.accept(createStep(1, Kind.FREEZE));
    source.accept(createStep(1, Kind.DROP));

    assertThat(source.view().tables().isEmpty()).isTrue();
    assertThat(ProjectPlacements.listUnsettled(source.store)).isEmpty();
    source.expectRefusal(source.buildPush("main", 3), Code.PROJECT_MOVED);
  }

  private static Command.Builder createStep(long epoch, Kind kind) {
    return Command.newBuilder()
        .setPlacementStep(PlacementStep.newBuilder().setEpoch(epoch).setKind(kind));
  }
}

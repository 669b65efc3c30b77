package dev.legate.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.SurvivorReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryPlannerTest {
  @Test
  void namesShardWithoutSurvivingCopy() {
    SurvivorReport.Builder report = createReport("b", "c", "d");
    report.getTopologyBuilder().addShardsBuilder().setId(1).addAllMembers(List.of("b", "c", "d"));
    report.getTopologyBuilder().addShardsBuilder().setId(2).addMembers("b").setCreating(true);

    assertThat(createPlanner(report).computePlan()).containsOnlyKeys(1);
  }

  @Test
  void requiresAllReportsBeforeDeclaringShardLost() {
    SurvivorReport.Builder report = createReport("b", "c", "d");
    report.getTopologyBuilder().addNodesBuilder().setName("e");
    report.getTopologyBuilder().addShardsBuilder().setId(1).addAllMembers(List.of("b", "c", "d"));

    assertThatThrownBy(() -> createPlanner(report).computePlan())
        .hasMessageContaining("missing or expired: e.");
  }

  @Test
  void requiresReportOfMemberThatTopologyLacks() {
    SurvivorReport.Builder report = createReport("b", "c");
    report.getTopologyBuilder().addShardsBuilder().setId(1).addAllMembers(List.of("a", "b", "c"));
    MemberStatus.Builder status =
        MemberStatus.newBuilder()
            .setNode("a")
            .setHasHistory(true)
            .addAllOldMembers(List.of("a", "b", "c"))
            .addAllMembers(List.of("a", "b", "d"));
    report.putCopies(1, SurvivorReport.Copy.newBuilder().setStatus(status).build());

    assertThatThrownBy(() -> createPlanner(report).computePlan())
        .hasMessageContaining("missing or expired: d.");
  }

  private static SurvivorReport.Builder createReport(String... lostNodes) {
    SurvivorReport.Builder report = SurvivorReport.newBuilder().setNode("a");
    report.getTopologyBuilder().addNodesBuilder().setName("a");
    for (String node : lostNodes) {
      report.addLostNodes(node).getTopologyBuilder().addNodesBuilder().setName(node);
    }
    return report;
  }

  private static RecoveryPlanner createPlanner(SurvivorReport.Builder report) {
    return new RecoveryPlanner(report.build(), List.of(), List.of());
  }
}

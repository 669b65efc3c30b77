package dev.legate.core.rescue;

import static dev.legate.core.TestSite.formatId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.site.Incarnations;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.VersionVectors;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedHistoryTest extends TwoSiteFixture {
  @Test
  void replacedCopyNeedsOnlyTheRecordsAfterTheFork() {
    bangalore.accept(bangalore.buildPush("bangalore/shared", 2));
    bangalore.deliverTo(frankfurt);
    VersionVector expected = frankfurt.view().log().getApplied();
    frankfurt.accept(frankfurt.buildPush("main", 3));
    TestFailovers.promoteSite(bangalore, Incarnations.FIRST);
    TestFailovers.sealSite(frankfurt, bangalore);
    TestRescues.rescueSite(frankfurt, bangalore);
    LogView log = frankfurt.view().log();
    VersionVector shared = findPrimaryHeads(frankfurt, bangalore);
    assertThat(SharedHistory.matchesPrimary(log, shared)).isTrue();
    List<LoggedRecord> records = new ArrayList<>();
    log.scan(1, logged -> !VersionVectors.covers(shared, logged.record()) || records.add(logged));

    frankfurt.accept(Command.newBuilder().setDiscardHistory(log.getApplied()));
    for (LoggedRecord logged : records) {
      SharedHistory.planDelivery(logged, bangalore.name, log.state().getPruneEpoch())
          .forEach(frankfurt::accept);
    }

    assertThat(log.getApplied()).isEqualTo(expected);
    assertThat(frankfurt.view().isServed(frankfurt.incarnation)).isFalse();
    TestFailovers.admitSite(frankfurt, bangalore);
    assertThat(frankfurt.view().isAdmitted(frankfurt.incarnation)).isTrue();
    assertThat(frankfurt.view().state()).isEqualTo(bangalore.view().state());
    assertThat(frankfurt.view().refs().getObjectId("refs/heads/bangalore/shared"))
        .isEqualTo(formatId(2));
  }

  @Test
  void recordsWithEqualNumbersAndOtherContentAreNotShared() {
    TestSite rolledBack = new TestSite(frankfurt.name);
    TestSite.createProject(rolledBack, new TestSite(bangalore.name));
    frankfurt.accept(frankfurt.buildPush("main", 2));
    frankfurt.deliverTo(bangalore);
    rolledBack.accept(rolledBack.buildPush("main", 3));

    VersionVector heads = findPrimaryHeads(bangalore, rolledBack);

    assertThat(SharedHistory.matchesPrimary(bangalore.view().log(), heads)).isFalse();
  }

  @Test
  void recordsThatNeitherSiteCanVerifyAreNotShared() {
    TestRescues.dropLog(frankfurt.store, TestSite.PROJECT_ID);
    TestRescues.dropLog(bangalore.store, TestSite.PROJECT_ID);

    VersionVector heads = findPrimaryHeads(bangalore, frankfurt);

    assertThat(SharedHistory.isComplete(bangalore.view().log())).isFalse();
    assertThat(SharedHistory.matchesPrimary(bangalore.view().log(), heads)).isFalse();
  }

  private static VersionVector findPrimaryHeads(TestSite site, TestSite primary) {
    return SharedHistory.findCommonHeads(primary.view().log(), site.view().log().getApplied());
  }
}

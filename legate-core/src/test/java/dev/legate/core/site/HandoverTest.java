package dev.legate.core.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.HandOver;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReserveNumbers;
import dev.legate.core.proto.Term;
import dev.legate.core.proto.TrimLog;
import dev.legate.core.stream.LogRetention;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HandoverTest extends TwoSiteFixture {
  private final TestSite austin = new TestSite("austin");

  @BeforeEach
  void addThirdSite() {
    frankfurt.accept(
        Command.newBuilder()
            .setJoinSites(
                JoinSites.newBuilder().addAllSites(List.of("frankfurt", "bangalore", "austin"))));
    frankfurt.deliverTo(bangalore);
    frankfurt.deliverTo(austin);
  }

  @Test
  void repeatedHandoversUseUpNoNumbers() {
    for (int round = 0; round < 500; round++) {
      handOver(frankfurt, bangalore);
      handOver(bangalore, frankfurt);
    }

    assertThat(List.of(frankfurt.openReview(), bangalore.openReview()))
        .allMatch(number -> number < 100);
    assertThat(frankfurt.view().log().getApplied().getHeadsCount()).isEqualTo(2);
    assertThat(frankfurt.view().state().getNumberCursor().getNextOverflowNumber())
        .isEqualTo(13_000_000);
  }

  @Test
  void protectedBranchFollowsTheRoleEvenIfItsRowNamedTheSite() {
    frankfurt.accept(frankfurt.buildPush("topic", 2));
    bangalore.accept(bangalore.buildPush("bangalore/stable", 3));
    handOver(frankfurt, bangalore);
    assertThat(bangalore.getOwner("main")).isEqualTo("bangalore");
    assertThat(bangalore.getOwner("topic")).isEqualTo("frankfurt");
    handOver(bangalore, frankfurt);

    frankfurt.accept(
        Command.newBuilder().setProtect(ProtectionRule.newBuilder().setPattern("topic")));
    handOver(frankfurt, bangalore);

    assertThat(bangalore.getOwner("topic")).isEqualTo("bangalore");
    assertThat(frankfurt.getOwner("bangalore/stable")).isEqualTo("bangalore");
  }

  @Test
  void thirdSiteSendsItsPendingRecordsToTheNewPrimary() {
    long sequence = austin.accept(austin.buildPush("austin/topic", 2)).getSequence();
    Term term = handOver(frankfurt, bangalore);

    austin.expectRefusal(bangalore.buildDeliveries(austin).getFirst(), Code.STREAM_GAP);
    bangalore
        .buildDeliveries(austin)
        .forEach(delivery -> austin.accept(delivery.setSiteTerm(term)));

    assertThat(austin.view().log().getOutbox("bangalore").getPendingRecords()).isOne();
    assertThat(austin.view().isFinal("austin", sequence)).isFalse();
    frankfurt.expectRefusal(austin.buildDeliveries(frankfurt).getFirst(), Code.STREAM_GAP);
    austin.deliverTo(bangalore);
    assertThat(austin.view().isFinal("austin", sequence)).isTrue();
  }

  @Test
  void recordsOfTheFormerPrimaryStayFinal() {
    long sequence = frankfurt.accept(frankfurt.buildPush("main", 2)).getSequence();

    frankfurt.accept(buildHandover(frankfurt, bangalore));

    assertThat(frankfurt.view().isFinal("frankfurt", sequence)).isTrue();
    assertThat(frankfurt.expectRefusal(frankfurt.buildPush("main", 3), Code.NOT_OWNER).getOwner())
        .isEqualTo("bangalore");
  }

  @Test
  void formerPrimaryThatSurvivesAPromotionWritesNothingUntilItsRecord() {
    Term term = TestFailovers.createTerm(austin, Incarnations.FIRST);
    frankfurt.accept(TestFailovers.buildFence(term, austin));
    frankfurt.expectRefusal(frankfurt.buildPush("main", 2), Code.UNAVAILABLE);

    TestFailovers.promoteSite(austin, Incarnations.FIRST, frankfurt);
    austin.deliverTo(frankfurt);

    assertThat(frankfurt.view().isAdmitted()).isTrue();
    assertThat(frankfurt.openReview()).isPositive();
  }

  @Test
  void everySiteReturnsToShortNumbersAboveThoseOfTheLostPrimary() {
    int orphanedNumber = frankfurt.openReview();
    TestFailovers.promoteSite(bangalore, Incarnations.FIRST, austin);
    bangalore.accept(
        Command.newBuilder()
            .setReserveNumbers(ReserveNumbers.newBuilder().setSite("austin").setCount(40)));
    bangalore.deliverTo(austin);
    List<Integer> concurrentNumbers =
        IntStream.range(0, 21).mapToObj(_ -> austin.openReview()).toList();

    bangalore.accept(
        Command.newBuilder().setResumeNumbers(frankfurt.view().state().getNumberCursor()));
    austin.deliverTo(bangalore);
    bangalore.accept(
        Command.newBuilder()
            .setReserveNumbers(ReserveNumbers.newBuilder().setSite("austin").setCount(1)));
    bangalore.deliverTo(austin);

    assertThat(concurrentNumbers.getLast()).isGreaterThan(55_000_000);
    assertThat(List.of(bangalore.openReview(), austin.openReview()))
        .allMatch(number -> number > orphanedNumber && number < 100);
  }

  @Test
  void replicaTrimsOnlyWhatEverySiteHas() {
    bangalore.accept(bangalore.buildPush("bangalore/topic", 2));
    bangalore.deliverTo(frankfurt);

    trimLog(bangalore);
    assertThat(bangalore.view().log().needsSnapshot(austin.view().log().getApplied())).isFalse();

    frankfurt.deliverTo(austin);
    trimLog(bangalore);
    assertThat(bangalore.view().log().state().getTrimmedPosition())
        .isEqualTo(bangalore.view().log().state().getPosition());
  }

  private void trimLog(TestSite replica) {
    replica.accept(
        Command.newBuilder()
            .setTrimLog(
                TrimLog.newBuilder()
                    .setPayloadsBeforeMillis(Long.MAX_VALUE)
                    .setRecordsBeforeMillis(Long.MAX_VALUE)
                    .setDelivered(LogRetention.getDelivered(frankfurt.view()))));
  }

  @CanIgnoreReturnValue
  private static Term handOver(TestSite primary, TestSite target) {
    primary.accept(buildHandover(primary, target));
    primary.deliverTo(target);
    target.deliverTo(primary);
    return target.view().getTerm();
  }

  private static Command.Builder buildHandover(TestSite primary, TestSite target) {
    Term term =
        Terms.createNext(
            primary.view().getTerm(), primary.view().findSite(target.name).orElseThrow());
    return Command.newBuilder().setHandOver(HandOver.newBuilder().setTerm(term));
  }
}

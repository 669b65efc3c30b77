package dev.legate.core.number;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReserveNumbers;
import dev.legate.testsupport.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReviewNumbersTest extends TwoSiteFixture {
  @Test
  @ExpectedFailure(journal = "bugs/rollback-reuses-numbers.md", message = "after the rollback")
  void siteThatIsRolledBackDuringACutIssuesANewNumber() {
    var oldDisk = bangalore.store.copy();
    int issuedNumber = bangalore.openReview();
    bangalore.deliverTo(frankfurt);

    bangalore.store = oldDisk;

    assertThat(bangalore.openReview())
        .as("the number after the rollback")
        .isNotEqualTo(issuedNumber);
  }

  @Test
  void continuesInOverflowBlockAndReturnsToShortNumbers() {
    List<Integer> numbers = IntStream.range(0, 22).mapToObj(_ -> bangalore.openReview()).toList();
    bangalore.deliverTo(frankfurt);
    frankfurt.accept(buildReserve(5));
    frankfurt.deliverTo(bangalore);

    assertThat(numbers).startsWith(1, 2).endsWith(20, 10_000_000, 10_000_001);
    assertThat(bangalore.openReview()).isEqualTo(21);
    assertThat(frankfurt.openReview()).isEqualTo(26);
  }

  @Test
  void discardsBlocksOfRestoredReplicaEvenIfGrantedConcurrently() {
    frankfurt.accept(buildReserve(30));
    bangalore.incarnation = 1;
    bangalore.accept(Command.newBuilder().setAdoptIncarnation(true));
    bangalore.expectRefusal(bangalore.buildUpload(), Code.NUMBERS_EXHAUSTED);
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(frankfurt);
    frankfurt.accept(buildReserve(5));
    frankfurt.deliverTo(bangalore);

    assertThat(bangalore.openReview()).isEqualTo(31);
  }

  @Test
  void activatesBlocksGrantedBeforeTheBacklogOfEarlierIncarnationsArrives() {
    List<Integer> numbers = new ArrayList<>(List.of(bangalore.openReview()));
    for (int incarnation = 1; incarnation <= 2; incarnation++) {
      Command.Builder reserve = buildReserve(5);
      reserve.getReserveNumbersBuilder().setIncarnation(incarnation);
      frankfurt.accept(reserve);
      frankfurt.deliverTo(bangalore);
      bangalore.incarnation = incarnation;
      numbers.add(bangalore.openReview());
    }
    bangalore.deliverTo(frankfurt);

    assertThat(numbers).containsExactly(1, 21, 26);
    assertThat(frankfurt.view().findSite("bangalore"))
        .isEqualTo(bangalore.view().findSite("bangalore"));
  }

  @Test
  void skipsImportedNumbersInBlocksOfFutureIncarnation() {
    frankfurt.accept(
        Command.newBuilder()
            .setJoinSites(
                JoinSites.newBuilder()
                    .addSites("frankfurt")
                    .addSites("bangalore")
                    .putIncarnations("bangalore", 1)));
    frankfurt.accept(Command.newBuilder().setSkipNumbersThrough(500));
    frankfurt.deliverTo(bangalore);
    bangalore.incarnation = 1;

    assertThat(bangalore.openReview()).isEqualTo(501);
  }

  @Test
  void movesRestoredPrimaryToUnusedSpan() {
    frankfurt.incarnation = 1;

    assertThat(frankfurt.openReview()).isEqualTo(100_000_001);
  }

  @Test
  void skipsImportedNumbersOfOverflowBlocksAndLaterIncarnations() {
    for (int number : List.of(11_000_005, 100_000_007)) {
      frankfurt.accept(Command.newBuilder().setSkipNumbersThrough(number));
    }
    frankfurt.deliverTo(bangalore);

    assertThat(IntStream.range(0, 21).mapToObj(_ -> bangalore.openReview()))
        .startsWith(1)
        .endsWith(20, 12_000_000);
    assertThat(frankfurt.openReview()).isEqualTo(21);
    frankfurt.incarnation = 1;
    assertThat(frankfurt.openReview()).isEqualTo(100_000_008);
  }

  @Test
  void convergesIfReplicaUsesOverflowNumbersDuringTheirImport() {
    IntStream.range(0, 23).forEach(_ -> bangalore.openReview());
    frankfurt.accept(Command.newBuilder().setSkipNumbersThrough(10_000_001));
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(frankfurt);

    assertThat(frankfurt.view().findSite("bangalore"))
        .isEqualTo(bangalore.view().findSite("bangalore"));
    assertThat(bangalore.openReview()).isEqualTo(10_000_003);
  }

  @Test
  void skipsImportedNumbersAtEverySite() {
    frankfurt.accept(Command.newBuilder().setSkipNumbersThrough(500));
    frankfurt.deliverTo(bangalore);

    assertThat(bangalore.openReview()).isEqualTo(501);
    assertThat(frankfurt.openReview()).isEqualTo(521);
  }

  private static Command.Builder buildReserve(int count) {
    return Command.newBuilder()
        .setReserveNumbers(ReserveNumbers.newBuilder().setSite("bangalore").setCount(count));
  }
}

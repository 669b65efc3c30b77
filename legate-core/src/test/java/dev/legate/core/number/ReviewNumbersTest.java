package dev.legate.core.number;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Ints;
import dev.legate.core.TestFailovers;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReserveNumbers;
import dev.legate.core.proto.SiteState;
import dev.legate.core.site.Incarnations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReviewNumbersTest extends TwoSiteFixture {
  @Test
  void siteThatIsRolledBackDuringACutIssuesANewNumber() {
    var oldDisk = bangalore.store.copy();
    int issuedNumber = bangalore.openReview();

    bangalore.store = oldDisk;
    bangalore.incarnation = Incarnations.NONE;
    bangalore.expectRefusal(bangalore.buildUpload(), Code.UNAVAILABLE);
    bangalore.incarnation = 0;
    TestFailovers.rejoinSite(bangalore, frankfurt);

    assertThat(bangalore.openReview()).isGreaterThan(issuedNumber);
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
  void discardsBlocksOfSealedReplicaEvenIfUndelivered() {
    frankfurt.accept(buildReserve(30));

    TestFailovers.rejoinSite(bangalore, frankfurt);

    assertThat(bangalore.openReview()).isEqualTo(31);
  }

  @Test
  void givesEachIncarnationItsOwnBlocks() {
    List<Integer> numbers = new ArrayList<>(List.of(bangalore.openReview()));
    for (int count = 0; count < 2; count++) {
      TestFailovers.rejoinSite(bangalore, frankfurt);
      numbers.add(bangalore.openReview());
    }
    bangalore.deliverTo(frankfurt);

    assertThat(numbers).containsExactly(1, 21, 46);
    assertThat(frankfurt.view().findSite("bangalore"))
        .isEqualTo(bangalore.view().findSite("bangalore"));
  }

  @Test
  void skipsImportedNumbersInBlocksOfFutureIncarnation() {
    TestFailovers.sealSite(bangalore, frankfurt);
    frankfurt.accept(Command.newBuilder().setSkipNumbersThrough(500));
    TestFailovers.admitSite(bangalore, frankfurt);

    assertThat(bangalore.openReview()).isEqualTo(501);
  }

  @Test
  void movesRestoredPrimaryToUnusedSpan() {
    frankfurt.incarnation = Incarnations.FIRST;
    TestFailovers.promoteSite(frankfurt, Incarnations.FIRST, bangalore);

    assertThat(frankfurt.openReview()).isEqualTo(55_000_001);
  }

  @Test
  void spansOfAllSitesAndIncarnationsAreDisjoint() {
    RangeSet<Integer> used = TreeRangeSet.create();
    List<NumberSpan> spans = new ArrayList<>();
    IntStream.rangeClosed(0, 20).mapToObj(NumberSpan::ofFounder).forEach(spans::add);
    for (int index = 0; index < UniqueIds.MAX_SITE_COUNT; index++) {
      for (int incarnation = Incarnations.FIRST;
          incarnation <= NumberSpan.getLastIncarnation(index);
          incarnation++) {
        spans.add(NumberSpan.ofPromotion(index, incarnation));
      }
    }

    for (NumberSpan span : spans) {
      Range<Integer> numbers = Range.closedOpen(span.start(), span.end());
      assertThat(span.start()).isPositive();
      assertThat(used.intersects(numbers)).as("overlap of %s", span).isFalse();
      assertThat(NumberSpan.containing(span.start())).isEqualTo(span);
      assertThat(NumberSpan.containing(span.end() - 1)).isEqualTo(span);
      used.add(numbers);
    }
  }

  @Test
  void idPrefixesOfAllSitesAndIncarnationsAreDisjoint() {
    Set<Integer> prefixes = new HashSet<>();
    for (int index = 0; index < UniqueIds.MAX_SITE_COUNT; index++) {
      for (int incarnation :
          Ints.concat(
              IntStream.rangeClosed(0, 20).toArray(),
              IntStream.rangeClosed(Incarnations.FIRST, Incarnations.LAST).toArray())) {
        SiteState site = SiteState.newBuilder().setIndex(index).setIncarnation(incarnation).build();
        for (int low = 0; low < 1 << UniqueIds.countExtraCounterBits(site); low++) {
          assertThat(prefixes.add(UniqueIds.computePrefix(site) + low)).isTrue();
        }
      }
    }

    assertThat(Collections.max(prefixes)).isLessThan(1 << 15);
  }

  @Test
  void skipsImportedNumbersOfOverflowBlocksAndLaterIncarnations() {
    for (int number : List.of(11_000_005, 55_000_007)) {
      frankfurt.accept(Command.newBuilder().setSkipNumbersThrough(number));
    }
    frankfurt.deliverTo(bangalore);

    assertThat(IntStream.range(0, 21).mapToObj(_ -> bangalore.openReview()))
        .startsWith(1)
        .endsWith(20, 12_000_000);
    assertThat(frankfurt.openReview()).isEqualTo(21);
    frankfurt.incarnation = Incarnations.FIRST;
    TestFailovers.promoteSite(frankfurt, Incarnations.FIRST, bangalore);
    assertThat(frankfurt.openReview()).isEqualTo(55_000_008);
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

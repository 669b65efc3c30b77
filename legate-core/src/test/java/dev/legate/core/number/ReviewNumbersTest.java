package dev.legate.core.number;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestSite;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Push;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.ReserveNumbers;
import dev.legate.core.proto.UploadedCommit;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReviewNumbersTest {
  private final TestSite frankfurt = new TestSite("frankfurt");
  private final TestSite bangalore = new TestSite("bangalore");
  private int commit = 1;

  @BeforeEach
  void createProject() {
    TestSite.createProject(frankfurt, bangalore);
  }

  @Test
  void continuesInOverflowBlockAndReturnsToShortNumbers() {
    List<Integer> numbers = IntStream.range(0, 22).mapToObj(_ -> openReview(bangalore)).toList();
    bangalore.deliverTo(frankfurt);
    frankfurt.accept(buildReserve(5));
    frankfurt.deliverTo(bangalore);

    assertThat(numbers).startsWith(1, 2).endsWith(20, 10_000_000, 10_000_001);
    assertThat(openReview(bangalore)).isEqualTo(21);
    assertThat(openReview(frankfurt)).isEqualTo(26);
  }

  @Test
  void discardsBlocksOfRestoredReplicaEvenIfGrantedConcurrently() {
    frankfurt.accept(buildReserve(30));
    bangalore.incarnation = 1;
    bangalore.accept(Command.newBuilder().setAdoptIncarnation(true));
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(frankfurt);
    frankfurt.accept(buildReserve(5));
    frankfurt.deliverTo(bangalore);

    assertThat(openReview(bangalore)).isEqualTo(31);
  }

  @Test
  void movesRestoredPrimaryToUnusedSpan() {
    frankfurt.incarnation = 1;

    assertThat(openReview(frankfurt)).isEqualTo(100_000_001);
  }

  @Test
  void skipsImportedNumbersAtEverySite() {
    frankfurt.accept(Command.newBuilder().setSkipNumbersThrough(500));
    frankfurt.deliverTo(bangalore);

    assertThat(openReview(bangalore)).isEqualTo(501);
    assertThat(openReview(frankfurt)).isEqualTo(521);
  }

  private static Command.Builder buildReserve(int count) {
    return Command.newBuilder()
        .setReserveNumbers(ReserveNumbers.newBuilder().setSite("bangalore").setCount(count));
  }

  private int openReview(TestSite site) {
    String id = TestSite.formatId(++commit);
    RefUpdate.Builder update = RefUpdate.newBuilder().setName("refs/for/main").setNewId(id);
    update
        .getReviewUploadBuilder()
        .setTargetBranch("main")
        .addCommits(
            UploadedCommit.newBuilder().setId(id).setChangeId("I" + id).setSubject("Subject"));
    return site.accept(
            Command.newBuilder()
                .setActor(TestSite.ADMIN)
                .setPush(Push.newBuilder().addUpdates(update)))
        .getReviews(0)
        .getNumber();
  }
}

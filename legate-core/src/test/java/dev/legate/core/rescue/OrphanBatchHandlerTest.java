package dev.legate.core.rescue;

import static dev.legate.core.TestSite.formatId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestFailovers;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.OrphanBatch;
import dev.legate.core.proto.RecordPart;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.review.ReviewView;
import dev.legate.core.stream.RecordParts;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OrphanBatchHandlerTest extends TwoSiteFixture {
  @Test
  void keepsTheOtherChangesOfARefusedOrphanAndReplaysLaterOrphans() {
    int number = bangalore.openReview();
    bangalore.accept(bangalore.buildPush("bangalore/first", 2));
    bangalore.accept(bangalore.buildPush("bangalore/second", 3));
    TestFailovers.sealSite(bangalore, frankfurt);
    Command.Builder rescue = TestRescues.buildRescue(bangalore.view(), frankfurt.view());
    for (Orphan.Builder orphan :
        rescue.getRescueOrphansBuilder().getOrphansBuilderList().subList(0, 2)) {
      orphan.addRevocationsBuilder().setKindValue(999);
    }

    frankfurt.accept(rescue);

    assertThat(new ReviewView(frankfurt.view()).findReview(number)).isPresent();
    assertThat(getObjectId("refs/rescue/bangalore/heads/bangalore/first")).isEqualTo(formatId(2));
    assertThat(getObjectId("refs/heads/bangalore/second")).isEqualTo(formatId(3));
    assertThat(TestRescues.listUnappliedEdits(frankfurt.store)).hasSize(2);
  }

  @Test
  void rescuesAnOrphanAboveTheCommandLimitOnceAllItsPartsAreStored() {
    bangalore.accept(bangalore.buildPush("bangalore/large", 2));
    TestFailovers.sealSite(bangalore, frankfurt);
    OrphanBatch.Builder batch =
        TestRescues.buildRescue(bangalore.view(), frankfurt.view()).getRescueOrphansBuilder();
    List<String> edits =
        IntStream.range(0, 70).mapToObj(index -> index + "x".repeat(64_000)).toList();
    batch.getOrphansBuilder(0).addAllUnappliedEdits(edits);
    assertThat(batch.build().getSerializedSize()).isGreaterThan(RecordParts.MAX_COMMAND_BYTES);
    List<RecordPart> parts = new ArrayList<>();
    OrphanBatch stored =
        OrphanParts.storeIfLarge(
            batch.build(), "bangalore", OrphanParts.Stage.UPLOADED, parts::add);
    Command.Builder rescue = Command.newBuilder().setRescueOrphans(stored);
    assertThat(stored.getSerializedSize()).isLessThan(1000);

    for (RecordPart part : parts) {
      frankfurt.expectRefusal(rescue, Code.STREAM_GAP);
      frankfurt.accept(Command.newBuilder().setStoreRecordPart(part));
    }
    assertThat(OrphanParts.readOrphans(frankfurt.view(), stored)).isEqualTo(batch.getOrphansList());
    frankfurt.accept(rescue);

    assertThat(getObjectId("refs/heads/bangalore/large")).isEqualTo(formatId(2));
    assertThat(TestRescues.listUnappliedEdits(frankfurt.store)).hasSameSizeAs(edits);
    assertThat(RecordParts.findNextMissingIndex(frankfurt.view(), parts.getFirst())).isOne();
  }

  private String getObjectId(String refName) {
    return frankfurt.view().refs().getObjectId(refName);
  }
}

package dev.legate.core.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

class DraftRestoreTest extends TwoSiteFixture {
  @Test
  @ExpectedFailure(journal = "bug-restore-loses-drafts.md", message = "the draft after the restore")
  void draftSurvivesRestoreOfEarlierBackup() {
    String key = "review-draft/1/" + frankfurt.openReview();
    frankfurt.deliverTo(bangalore);
    var backup = bangalore.store.copy();
    ByteString draft = ReviewDraft.newBuilder().setBody("Draft").build().toByteString();
    Command.Builder write = Command.newBuilder();
    write.getLocalWriteBuilder().addMutationsBuilder().setKey(key).setValue(draft);
    bangalore.accept(write);
    bangalore.deliverTo(frankfurt);
    assertThat(bangalore.view().local().find(key)).contains(draft);

    bangalore.store = backup;
    frankfurt.deliverTo(bangalore);

    assertThat(bangalore.view().local().find(key))
        .as("the draft after the restore")
        .contains(draft);
  }
}

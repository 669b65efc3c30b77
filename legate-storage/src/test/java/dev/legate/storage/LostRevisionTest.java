package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.Command;
import dev.legate.testsupport.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** An earlier release could prune the commit of a review's revision. */
class LostRevisionTest extends StoreFixture {
  @Test
  @ExpectedFailure(
      journal = "bug-prune-drops-live-refs.md",
      message = "incomplete: ref=refs/(changes|pull)/")
  void prunesDespiteALostRevision() throws IOException {
    pushEdits("topic", 1);
    pushEdits("abandoned", 1);
    node.deleteBranch("abandoned");
    Command.Builder push = Command.newBuilder();
    push.getPushBuilder()
        .addUpdatesBuilder()
        .setName("refs/heads/lost")
        .setNewId("1".repeat(40))
        .getReviewUploadBuilder()
        .setCreate(true)
        .setTargetBranch("topic");
    node.execute(push);
    node.deleteBranch("lost");
    node.trimLog();

    assertThat(node.objects.planPrune()).isPresent();
  }
}

package dev.legate.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.rescue.TestRescues;
import org.junit.jupiter.api.Test;

class FrozenHistoryTest extends TwoSiteFixture {
  /**
   * With any other fault, the frozen copy would count as evidence of the replica's own rollback.
   */
  @Test
  void handshakeWithTheRolledBackPrimaryLeavesTheCopyFrozen() {
    var oldDisk = frankfurt.store.copy();
    frankfurt.accept(frankfurt.buildPush("lost", 2));
    frankfurt.deliverTo(bangalore);
    frankfurt.store = oldDisk;
    frankfurt.accept(frankfurt.buildPush("kept", 3));
    bangalore.accept(Command.newBuilder().setFreezeHistory(true));

    bangalore.expectRefusal(frankfurt.buildAcknowledgement(), Code.STREAM_FAULT);

    assertThat(bangalore.view().log().state().getStreamFault())
        .isEqualTo(LogRetention.FROZEN_FAULT);
  }

  /** An upgrade after a power loss can evaluate a delivered push again, with other bytes. */
  @Test
  void projectResumesWithoutDuplicatesAfterOnePushGaveTwoRecords() {
    var oldDisk = frankfurt.store.copy();
    frankfurt.accept(frankfurt.buildPush("topic", 2));
    frankfurt.deliverTo(bangalore);
    frankfurt.store = oldDisk;
    frankfurt.accept(frankfurt.buildPush("topic", 2).setRequestId("other bytes"));
    bangalore.expectRefusal(frankfurt.buildAcknowledgement(), Code.STREAM_FAULT);

    bangalore.accept(Command.newBuilder().setFreezeHistory(true));
    TestRescues.rescueSite(bangalore, frankfurt);
    bangalore.accept(Command.newBuilder().setDiscardHistory(bangalore.view().log().getApplied()));
    frankfurt.buildDeliveries(bangalore).forEach(bangalore::accept);

    assertThat(frankfurt.view().refs().list("refs/rescue/")).isEmpty();
    assertThat(frankfurt.view().refs().getState("refs/heads/topic").getVersion()).isOne();
    assertThat(bangalore.view().log().getApplied()).isEqualTo(frankfurt.view().log().getApplied());
    bangalore.accept(frankfurt.buildAcknowledgement());
  }
}

package dev.legate.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RescueItem;
import dev.legate.core.site.HistoryRescue;
import java.util.ArrayList;
import java.util.List;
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
    List<RescueItem> items = new ArrayList<>();
    HistoryRescue.forEachItem(bangalore.view(), items::add);
    bangalore.accept(Command.newBuilder().setDiscardHistory(bangalore.view().log().getApplied()));
    frankfurt.buildDeliveries(bangalore).forEach(bangalore::accept);

    assertThat(items)
        .isNotEmpty()
        .noneMatch(item -> HistoryRescue.isMissing(frankfurt.view(), bangalore.name, item));
    assertThat(bangalore.view().log().getApplied()).isEqualTo(frankfurt.view().log().getApplied());
    bangalore.accept(frankfurt.buildAcknowledgement());
  }
}

package dev.legate.server.webhook;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.server.webhook.proto.StartPoint;
import dev.legate.server.webhook.proto.Webhook;
import dev.legate.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** A hook was active from 2000 to 3000 ms, and was reactivated after the record had arrived. */
class StartPointsTest {
  private static final String ORIGIN = "frankfurt";

  @Test
  @ExpectedFailure(journal = "bugs/reactivated-hook-skips-events.md", message = "record is skipped")
  void includesBacklogRecordThatArrivedWhileTheHookWasActive() {
    // Written at 1000 ms in a cut, and applied at 2500 ms.
    RecordId id = new RecordId(ORIGIN, 1, 1000);

    assertThat(StartPoints.coversId(createRestoredPoint(), id)).as("record is skipped").isFalse();
  }

  @Test
  @ExpectedFailure(journal = "bugs/reactivated-hook-skips-events.md", message = "record is skipped")
  void skipsBacklogRecordThatArrivedWhileTheHookWasInactive() {
    // Written at 2500 ms in a cut, and applied at 3500 ms.
    RecordId id = new RecordId(ORIGIN, 1, 2500);

    assertThat(StartPoints.coversId(createRestoredPoint(), id)).as("record is skipped").isTrue();
  }

  private static StartPoint createRestoredPoint() {
    Webhook.Builder hook = Webhook.newBuilder().setActivatedAtMillis(2000).setUpdatedAtMillis(3000);
    StartPoints.addEndedPeriod(hook);
    return StartPoint.newBuilder()
        .putSequences(ORIGIN, 1)
        .addAllEarlierPeriods(hook.getEarlierPeriodsList())
        .build();
  }
}

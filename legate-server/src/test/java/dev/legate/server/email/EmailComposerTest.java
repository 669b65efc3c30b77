package dev.legate.server.email;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.Attention;
import dev.legate.core.proto.ProjectRecord;
import org.junit.jupiter.api.Test;

class EmailComposerTest {
  @Test
  void noticesOfOneRecordShareAMessageIdOnlyIfTheirReasonsAreEqual() {
    assertThat(formatId("your queued vote is for revision 1"))
        .isEqualTo(formatId("your queued vote is for revision 1"))
        .isNotEqualTo(formatId("your queued vote does not replace your other vote"));
  }

  private static String formatId(String reason) {
    return EmailComposer.formatMessageId(
        "review.7.1",
        ProjectRecord.newBuilder().setOrigin("frankfurt").build(),
        Attention.newBuilder().setReason(reason).build());
  }
}

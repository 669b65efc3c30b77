package dev.legate.federation.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.tls.NodeIdentity;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdaptiveWindowTest {
  private static final int CHUNK_BYTES = 100_000;
  private static final int BUDGET_BYTES = 200 * CHUNK_BYTES;

  private final List<ByteBudget> budgets = List.of(new ByteBudget(BUDGET_BYTES));
  private final AdaptiveWindow window = new AdaptiveWindow(4 * CHUNK_BYTES, budgets);

  @Test
  void reachesBudgetInThreePromptRoundTripsAndShrinksWhenRepliesAreLate() {
    runRoundTrips(window, 3, 200);
    assertThat(window.sizeBytes()).isEqualTo(BUDGET_BYTES);

    runRoundTrips(window, 1, 5000);
    assertThat(window.sizeBytes()).isEqualTo(4 * CHUNK_BYTES);
  }

  @Test
  void shrinksOnlyInPartWhenRepliesAreSlightlyLate() {
    runRoundTrips(window, 3, 200);

    runRoundTrips(window, 1, 2500);

    assertThat(window.sizeBytes()).isEqualTo(BUDGET_BYTES / 2);
  }

  @Test
  void keepsItsSizeThroughACutThatItsRequestsOutlast() {
    runRoundTrips(window, 3, 200);
    int chunkCount = fillWindow(window);

    // fillWindow polls at time 0.
    window.recordOutage(-6000);
    IntStream.range(0, chunkCount).forEach(_ -> window.recordReply(CHUNK_BYTES, 10_000));
    assertThat(window.sizeBytes()).isEqualTo(BUDGET_BYTES);

    runRoundTrips(window, 1, 5000);
    assertThat(window.sizeBytes()).isEqualTo(4 * CHUNK_BYTES);
  }

  @Test
  void growsAfterACutAlthoughEarlierRequestsAreUnanswered() {
    window.recordRequest(3 * CHUNK_BYTES);
    window.recordOutage(-1000);

    runRoundTrips(window, 1, 200);
    assertThat(window.sizeBytes()).isEqualTo(7 * CHUNK_BYTES);

    window.recordReply(3 * CHUNK_BYTES, 10_000);
    assertThat(window.sizeBytes()).isEqualTo(7 * CHUNK_BYTES);
  }

  @Test
  void restartsAfterAPauseWithATenthOfItsPeakRate() {
    runRoundTrips(window, 3, 200);
    long bytesPerSecond = window.bytesPerSecond();

    assertThat(window.hasRoom(60_000)).isTrue();

    assertThat(window.sizeBytes()).isEqualTo(bytesPerSecond / 10).isGreaterThan(4 * CHUNK_BYTES);
  }

  @Test
  void restartsWithItsMinimumAfterLateReplies() {
    runRoundTrips(window, 3, 200);
    runRoundTrips(window, 1, 2500);

    assertThat(window.hasRoom(60_000)).isTrue();

    assertThat(window.sizeBytes()).isEqualTo(4 * CHUNK_BYTES);
  }

  @Test
  void sharesBudgetButKeepsItsMinimum() {
    AdaptiveWindow other = new AdaptiveWindow(4 * CHUNK_BYTES, budgets);
    runRoundTrips(window, 3, 200);
    runRoundTrips(other, 3, 200);

    assertThat(fillWindow(other)).isEqualTo(200);
    assertThat(fillWindow(window)).isEqualTo(4);
    other.close();
    assertThat(fillWindow(window)).isEqualTo(196);
  }

  @Test
  void receiverDividesItsBudgetAmongActiveSenders() {
    WindowIssuer issuer = new WindowIssuer();
    NodeIdentity first = new NodeIdentity("bangalore", "bangalore-1");
    NodeIdentity second = new NodeIdentity("austin", "austin-1");
    long totalBytes = issuer.issueWindow(first, /* sendingBulk= */ true);

    assertThat(issuer.issueWindow(second, /* sendingBulk= */ true)).isEqualTo(totalBytes / 2);
    assertThat(issuer.issueWindow(first, /* sendingBulk= */ false)).isEqualTo(totalBytes / 2);
    assertThat(issuer.issueWindow(second, /* sendingBulk= */ true)).isEqualTo(totalBytes);
  }

  private static void runRoundTrips(AdaptiveWindow window, int count, long latencyMillis) {
    for (int round = 0; round < count; round++) {
      IntStream.range(0, fillWindow(window))
          .forEach(_ -> window.recordReply(CHUNK_BYTES, latencyMillis));
    }
  }

  private static int fillWindow(AdaptiveWindow window) {
    int chunkCount = 0;
    for (; window.hasRoom(0); chunkCount++) {
      window.recordRequest(CHUNK_BYTES);
    }
    return chunkCount;
  }
}

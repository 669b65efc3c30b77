package dev.legate.server.webhook;

import static dev.legate.server.webhook.ActivePeriods.endPeriod;
import static dev.legate.server.webhook.ActivePeriods.startPeriod;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.stream.VersionVectors;
import dev.legate.server.webhook.proto.ActivePeriodList;
import dev.legate.server.webhook.proto.LogPoint;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ActivePeriodsTest {
  private static final String STREAM = "frankfurt";

  private ActivePeriodList periods = ActivePeriodList.getDefaultInstance();

  @ParameterizedTest
  @ValueSource(longs = {1000, 2500, 9000})
  void selectsRecordsByArrivalWhateverTheirTime(long timeMillis) {
    periods = startPeriod(periods, 2000, createPoint(1));
    periods = endPeriod(periods, 2000, createPoint(3));
    periods = startPeriod(periods, 4000, createPoint(5));

    assertThat(listContained(7, timeMillis)).containsExactly(2L, 3L, 6L, 7L);
    assertThat(VersionVectors.getSequence(ActivePeriods.getCommonStart(periods), STREAM))
        .isEqualTo(1);
  }

  @Test
  void delayedEndDoesNotEndALaterActivation() {
    periods = startPeriod(periods, 1, createPoint(1));
    periods = startPeriod(periods, 2, createPoint(3));
    periods = endPeriod(periods, 1, createPoint(2));

    assertThat(listContained(5, 0)).containsExactly(2L, 4L, 5L);
  }

  @Test
  void projectThatJoinedInAPeriodHasAllRecordsUntilItsEnd() {
    periods = endPeriod(periods, 1, createPoint(2));
    periods = startPeriod(periods, 2, createPoint(3));

    assertThat(listContained(4, 0)).containsExactly(1L, 2L, 4L);
  }

  @Test
  void mergesOldestPeriodsAndKeepsTheirRecords() {
    for (long activation = 1; activation <= 17; activation++) {
      periods = startPeriod(periods, activation, createPoint(2 * activation));
      periods = endPeriod(periods, activation, createPoint(2 * activation + 1));
    }

    assertThat(periods.getPeriodsCount()).isEqualTo(16);
    assertThat(listContained(9, 0)).containsExactly(3L, 4L, 5L, 7L, 9L);
  }

  private List<Long> listContained(long lastSequence, long timeMillis) {
    return LongStream.rangeClosed(1, lastSequence)
        .filter(sequence ->
            ActivePeriods.containsId(periods, new RecordId(STREAM, sequence, timeMillis)))
        .boxed()
        .toList();
  }

  private static LogPoint createPoint(long sequence) {
    return LogPoint.newBuilder().putSequences(STREAM, sequence).build();
  }
}

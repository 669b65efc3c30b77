package dev.legate.server.webhook;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.EarlyRecords;
import dev.legate.core.stream.Streams;
import dev.legate.core.stream.VersionVectors;
import dev.legate.server.webhook.proto.ActivePeriod;
import dev.legate.server.webhook.proto.ActivePeriodList;
import dev.legate.server.webhook.proto.LogPoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Decides which of a project's records took effect while a hook was active, from the project's
 * version vectors at each activation and deactivation. Where a bound was not stored, a period has
 * too many records rather than too few.
 */
final class ActivePeriods {
  private static final int MAX_PERIOD_COUNT = 16;

  private ActivePeriods() {}

  static LogPoint readEnd(ProjectView project) {
    LogPoint.Builder point =
        LogPoint.newBuilder().setLogicalTime(project.log().state().getLogicalTime());
    project
        .log()
        .getApplied()
        .getHeadsMap()
        .forEach((stream, head) -> point.putSequences(stream, head.getSequence()));
    EarlyRecords.listPending(project)
        .forEach(record -> point.addEarlyRecords(formatId(RecordId.of(record))));
    return point.build();
  }

  static ActivePeriodList startPeriod(ActivePeriodList list, long activation, LogPoint start) {
    List<ActivePeriod> periods = new ArrayList<>(list.getPeriodsList());
    periods.removeIf(period -> period.hasEnd() && period.getEnd().equals(period.getStart()));
    periods.add(ActivePeriod.newBuilder().setActivation(activation).setStart(start).build());
    if (periods.size() > MAX_PERIOD_COUNT) {
      LogPoint oldestStart = periods.removeFirst().getStart();
      periods.set(0, periods.getFirst().toBuilder().setStart(oldestStart).build());
    }
    return ActivePeriodList.newBuilder().addAllPeriods(periods).build();
  }

  static ActivePeriodList endPeriod(ActivePeriodList list, long activation, LogPoint end) {
    ActivePeriodList.Builder ended = includeActivation(list, activation).toBuilder();
    ended.getPeriodsBuilderList().stream()
        .filter(period -> period.getActivation() == activation)
        .forEach(period -> period.setEnd(end));
    return ended.build();
  }

  /** Adds a period that has all records, if {@code activation} did not see the project. */
  static ActivePeriodList includeActivation(ActivePeriodList list, long activation) {
    return list.getPeriodsList().stream().anyMatch(period -> period.getActivation() == activation)
        ? list
        : startPeriod(list, activation, LogPoint.getDefaultInstance());
  }

  /** Removes the records that {@code point} covers from each period. */
  static ActivePeriodList excludeRecords(ActivePeriodList list, LogPoint point) {
    ActivePeriodList.Builder reduced = list.toBuilder();
    reduced
        .getPeriodsBuilderList()
        .forEach(period -> period.setStart(mergePoints(period.getStart(), point)));
    return reduced.build();
  }

  static LogPoint mergePoints(LogPoint first, LogPoint second) {
    Map<String, Long> sequences = new TreeMap<>(first.getSequencesMap());
    second.getSequencesMap().forEach((stream, last) -> sequences.merge(stream, last, Math::max));
    return first.toBuilder()
        .putAllSequences(sequences)
        .addAllEarlyRecords(second.getEarlyRecordsList())
        .setLogicalTime(Math.max(first.getLogicalTime(), second.getLogicalTime()))
        .build();
  }

  /** Returns a vector that covers no record of any period. */
  static VersionVector getCommonStart(ActivePeriodList list) {
    VersionVector vector = VersionVector.getDefaultInstance();
    for (String stream : list.getPeriods(0).getStart().getSequencesMap().keySet()) {
      long sequence =
          list.getPeriodsList().stream()
              .mapToLong(period -> period.getStart().getSequencesOrDefault(stream, 0))
              .min()
              .orElseThrow();
      vector =
          VersionVectors.advance(
              vector,
              Streams.getSite(stream),
              StreamHead.newBuilder().setSequence(sequence).build());
    }
    return vector;
  }

  /** An empty {@code list} has every record. */
  static boolean containsId(ActivePeriodList list, RecordId id) {
    return containsMatch(list, point -> coversId(point, id));
  }

  static boolean containsRecord(ActivePeriodList list, ProjectRecord record) {
    // A restored site reuses the sequence numbers of the records that it lost.
    return containsMatch(
        list,
        point ->
            coversId(point, RecordId.of(record))
                && record.getLogicalTime() <= point.getLogicalTime());
  }

  private static boolean containsMatch(ActivePeriodList list, Predicate<LogPoint> isCovered) {
    return list.getPeriodsCount() == 0
        || list.getPeriodsList().stream()
            .anyMatch(period ->
                !isCovered.test(period.getStart())
                    && (!period.hasEnd() || isCovered.test(period.getEnd())));
  }

  private static boolean coversId(LogPoint point, RecordId id) {
    return id.sequence() <= point.getSequencesOrDefault(id.getStream(), -1)
        || point.getEarlyRecordsList().contains(formatId(id));
  }

  private static String formatId(RecordId id) {
    return id.origin() + "/" + id.sequence() + "/" + id.timeMillis();
  }
}

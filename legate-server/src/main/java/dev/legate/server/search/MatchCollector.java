package dev.legate.server.search;

import dev.legate.server.search.proto.ShardMatches;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.LongPredicate;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.CollectorManager;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.SimpleCollector;

/** Counts the matches in permitted projects, and keeps the first ones in the query's order. */
final class MatchCollector extends SimpleCollector
    implements CollectorManager<MatchCollector, MatchCollector> {
  /** Results are in descending order of {@code sortKey}. */
  private record Match(long sortKey, long projectId, int number) {}

  private static final Comparator<Match> LAST_RESULT_FIRST =
      Comparator.comparingLong(Match::sortKey)
          .thenComparingLong(Match::projectId)
          .thenComparingInt(Match::number);

  private final String sortField;
  private final int sortSign;
  private final int limit;
  private final LongPredicate projectFilter;
  private final Map<Long, Boolean> permittedByProjectId = new HashMap<>();
  private final PriorityQueue<Match> firstMatches = new PriorityQueue<>(LAST_RESULT_FIRST);
  private NumericDocValues projectIds = DocValues.emptyNumeric();
  private NumericDocValues numbers = DocValues.emptyNumeric();
  private NumericDocValues sortValues = DocValues.emptyNumeric();
  private int totalCount;

  MatchCollector(SearchQuery.Order order, int limit, LongPredicate projectFilter) {
    this.sortField =
        switch (order) {
          case UPDATED_DESC, UPDATED_ASC -> ReviewDocuments.UPDATE_TIME_VALUES;
          case CREATED_DESC, CREATED_ASC -> ReviewDocuments.CREATION_TIME_VALUES;
        };
    this.sortSign =
        switch (order) {
          case UPDATED_DESC, CREATED_DESC -> 1;
          case UPDATED_ASC, CREATED_ASC -> -1;
        };
    this.limit = limit;
    this.projectFilter = projectFilter;
  }

  ShardMatches getMatches() {
    ShardMatches.Builder matches = ShardMatches.newBuilder().setTotalCount(totalCount);
    firstMatches.stream()
        .sorted(LAST_RESULT_FIRST.reversed())
        .forEach(match ->
            matches
                .addFirstMatchesBuilder()
                .setProjectId(match.projectId())
                .setSortKey(match.sortKey())
                .setNumber(match.number()));
    return matches.build();
  }

  @Override
  public void collect(int document) throws IOException {
    long projectId = readValue(projectIds, document);
    if (!permittedByProjectId.computeIfAbsent(projectId, projectFilter::test)) {
      return;
    }
    totalCount++;
    long sortKey = sortSign * readValue(sortValues, document);
    if (firstMatches.size() < limit || sortKey >= firstMatches.element().sortKey()) {
      firstMatches.add(new Match(sortKey, projectId, (int) readValue(numbers, document)));
      if (firstMatches.size() > limit) {
        firstMatches.remove();
      }
    }
  }

  @Override
  protected void doSetNextReader(LeafReaderContext segment) throws IOException {
    projectIds = DocValues.getNumeric(segment.reader(), ReviewDocuments.PROJECT_ID_VALUES);
    numbers = DocValues.getNumeric(segment.reader(), ReviewDocuments.NUMBER_VALUES);
    sortValues = DocValues.getNumeric(segment.reader(), sortField);
  }

  @Override
  public ScoreMode scoreMode() {
    return ScoreMode.COMPLETE_NO_SCORES;
  }

  /** A searcher without an executor asks for exactly one collector. */
  @Override
  public MatchCollector newCollector() {
    return this;
  }

  @Override
  public MatchCollector reduce(Collection<MatchCollector> collectors) {
    return this;
  }

  private static long readValue(NumericDocValues values, int document) throws IOException {
    return values.advanceExact(document) ? values.longValue() : 0;
  }
}

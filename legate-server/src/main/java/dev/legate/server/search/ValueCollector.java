package dev.legate.server.search;

import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.search.CollectorManager;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.SimpleCollector;
import org.apache.lucene.util.BytesRef;

/** Collects the distinct sorted doc values that the matches of a query have in one field. */
final class ValueCollector extends SimpleCollector
    implements CollectorManager<ValueCollector, Set<BytesRef>> {
  private final String field;
  private final Set<BytesRef> values = new HashSet<>();
  private SortedDocValues segmentValues = DocValues.emptySorted();

  private ValueCollector(String field) {
    this.field = field;
  }

  static Set<BytesRef> collectValues(IndexSearcher searcher, Query query, String field)
      throws IOException {
    return searcher.search(
        query, (CollectorManager<ValueCollector, Set<BytesRef>>) new ValueCollector(field));
  }

  @Override
  public void collect(int document) throws IOException {
    if (segmentValues.advanceExact(document)) {
      values.add(BytesRef.deepCopyOf(segmentValues.lookupOrd(segmentValues.ordValue())));
    }
  }

  @Override
  protected void doSetNextReader(LeafReaderContext segment) throws IOException {
    segmentValues = DocValues.getSorted(segment.reader(), field);
  }

  @Override
  public ScoreMode scoreMode() {
    return ScoreMode.COMPLETE_NO_SCORES;
  }

  /** A searcher without an executor asks for exactly one collector. */
  @Override
  public ValueCollector newCollector() {
    return this;
  }

  @Override
  public Set<BytesRef> reduce(Collection<ValueCollector> collectors) {
    return values;
  }
}

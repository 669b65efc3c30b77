package dev.legate.server.search;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.ProjectState;
import dev.legate.core.proto.Review;
import dev.legate.core.review.ReviewView;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.AdmissionConfig;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.store.FSDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SearchIndexTest {
  private static final int REVIEW_TABLE_ID = 0x20;
  private static final Term SCOPE = ReviewDocuments.createShardTerm(1);

  @TempDir Path directory;

  @Test
  void refusesToOpenIndexWithAnAlteredTerm() throws IOException {
    try (FSDirectory files = FSDirectory.open(directory);
        IndexWriter writer = new IndexWriter(files, new IndexWriterConfig())) {
      writer.addDocument(List.of(new StringField("key", "kafka", Field.Store.NO)));
      writer.setLiveCommitData(Map.of("schema", ReviewDocuments.SCHEMA_VERSION).entrySet());
    }
    openIndex().close();
    Path file = directory.resolve("_0.cfs");
    String content = Files.readString(file, ISO_8859_1);
    assertThat(content).contains("kafka");

    Files.writeString(file, content.replaceFirst("kafka", "kagka"), ISO_8859_1);

    assertThatThrownBy(this::openIndex).isInstanceOf(CorruptIndexException.class);
  }

  @Test
  void reportsFailedReviewAsUndecidedUntilItIsIndexed() throws IOException {
    MutableTables tables = new MutableTables(new WriteBuffer(new MemoryStore()), 7);
    ProjectState.Builder state = ProjectState.newBuilder();
    state.addSitesBuilder();
    tables.put(
        Table.ofMessages(Table.FIRST_LOCAL_ID - 1, ProjectState.parser()),
        Key.EMPTY,
        state.build());
    ReviewView view = new ReviewView(new ProjectView(tables.reader(), "frankfurt", 7));
    Table<Review> reviews = Table.ofMessages(REVIEW_TABLE_ID, Review.parser());
    Review review = Review.newBuilder().setNumber(1).addLabels("urgent").build();

    try (SearchIndex index = openIndex()) {
      for (boolean indexable : new boolean[] {true, false, true}) {
        String topic = "a".repeat(indexable ? 1 : IndexWriter.MAX_TERM_LENGTH + 1);
        tables.put(reviews, Key.of(1), review.toBuilder().setTopic(topic).build());
        index.indexEntry(1, view, 1);

        MatchCollector undecided = createCollector();
        index.searchUndecided(SCOPE, undecided);
        assertThat(undecided.getMatches().getTotalCount())
            .as("undecided")
            .isEqualTo(indexable ? 0 : 1);
        assertThat(countMatches(index, "label:urgent")).isEqualTo(indexable ? 1 : 0);
        assertThat(countMatches(index, "-label:urgent")).isZero();
      }
    }
  }

  private static MatchCollector createCollector() {
    return new MatchCollector(SearchQuery.Order.UPDATED_DESC, 1, _ -> true);
  }

  private static int countMatches(SearchIndex index, String query) throws IOException {
    MatchCollector collector = createCollector();
    index.search(SearchQuery.parse(query, "asha"), SCOPE, collector);
    return collector.getMatches().getTotalCount();
  }

  private SearchIndex openIndex() throws IOException {
    MeterRegistry meters = new SimpleMeterRegistry();
    return new SearchIndex(
        directory,
        new FailureIsolator("search", meters),
        new Admission(AdmissionConfig.defaults(), meters).newJob("search", 1));
  }
}

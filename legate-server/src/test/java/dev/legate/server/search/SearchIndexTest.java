package dev.legate.server.search;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.cluster.concurrent.FailureIsolator;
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
import org.apache.lucene.store.FSDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SearchIndexTest {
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

  private SearchIndex openIndex() throws IOException {
    MeterRegistry meters = new SimpleMeterRegistry();
    return new SearchIndex(
        directory,
        new FailureIsolator("search", meters),
        new Admission(AdmissionConfig.defaults(), meters).newJob("search", 1));
  }
}

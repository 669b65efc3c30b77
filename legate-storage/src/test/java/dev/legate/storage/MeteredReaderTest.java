package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.AdmissionConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MeteredReaderTest {
  private static final Table<String> ROWS = Table.ofStrings(0x7f);
  private static final int ROW_COUNT = 256 * 20;

  @Test
  void refusesToListRowsBeyondTheBudgetButStreamsThem() {
    var store = new WriteBuffer(new MemoryStore());
    var writer = new MutableTables(store, 1);
    IntStream.range(0, ROW_COUNT)
        .forEach(index -> writer.put(ROWS, Key.of(index), "%01000d".formatted(index)));
    var admission =
        new Admission(
            new AdmissionConfig(/* memoryBytes= */ 8 << 20, 1, 1, 1, Duration.ZERO, Duration.ZERO),
            new SimpleMeterRegistry());
    var tables = new Tables(new MeteredReader(store, admission), 1);

    try (var _ = admission.startRequest("asha", 0)) {
      assertThat(tables.stream(ROWS, Key.EMPTY).map(Integer::valueOf).toList())
          .isEqualTo(IntStream.range(0, ROW_COUNT).boxed().toList());
      assertThatThrownBy(() -> tables.list(ROWS, Key.EMPTY))
          .hasMessageContaining("limit for one operation");
    }
  }
}

package dev.legate.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.kv.LimitedReader;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Measures the rows and bytes that each of a sequence of commands reads. */
public final class CommandCosts {
  private final List<Cost> costs = new ArrayList<>();

  private record Cost(Enum<?> kind, long rowCount, long byteCount) {}

  @CanIgnoreReturnValue
  public CommandResult measure(TestSite site, Command.Builder command) {
    MemoryStore before = site.store.copy();
    site.accept(command);
    return measure(new ShardStateMachine(site.name, 1), before, command.build());
  }

  @CanIgnoreReturnValue
  public CommandResult measure(ShardStateMachine machine, MemoryStore store, Command command) {
    LimitedReader reader = new LimitedReader(store);
    WriteBuffer buffer = new WriteBuffer(reader);
    CommandResult result =
        RefusedException.requireAccepted(machine.apply(buffer, command).result());
    buffer.writeTo(store);
    Enum<?> kind =
        switch (command.getKindCase()) {
          case REVIEW -> command.getReview().getKindCase();
          case CATALOG -> command.getCatalog().getKindCase();
          default -> command.getKindCase();
        };
    costs.add(new Cost(kind, reader.getRowCount(), reader.getByteCount()));
    return result;
  }

  /** Fails for a kind of command that was added without a measurement. */
  public void assertCovers(Enum<?>[] kinds, Set<Enum<?>> exemptKinds) {
    assertThat(List.<Enum<?>>of(kinds))
        .filteredOn(kind ->
            !exemptKinds.contains(kind)
                && costs.stream().noneMatch(cost -> cost.kind().equals(kind)))
        .as("kinds of command without a measurement")
        .isEmpty();
  }

  /** Allows for a few more bytes, because larger counters have longer encodings. */
  public void assertNoGreaterThan(CommandCosts baseline) {
    assertThat(costs)
        .zipSatisfy(
            baseline.costs,
            (actual, expected) -> {
              assertThat(actual.rowCount())
                  .as("rows of %s", actual.kind())
                  .isLessThanOrEqualTo(expected.rowCount());
              assertThat(actual.byteCount())
                  .as("bytes of %s", actual.kind())
                  .isLessThanOrEqualTo(expected.byteCount() * 11 / 10);
            });
  }
}

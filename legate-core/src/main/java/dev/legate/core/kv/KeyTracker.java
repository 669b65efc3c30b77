package dev.legate.core.kv;

import com.google.common.primitives.Ints;
import dev.legate.core.proto.Footprint;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Records which keys of the shared tables one command reads and writes, as 32-bit hashes.
 *
 * <p>A read adds the hash of the prefix that encloses its range, and a write those of all prefixes
 * of its key. So a read and a write that overlap always share a hash. Others rarely do, which only
 * adds a needless dependency.
 */
public final class KeyTracker {
  /** Bounds the memory of a command and the size of its record. */
  private static final int MAX_HASH_COUNT = 100_000;

  private final KeyHashes read = new KeyHashes();
  private final KeyHashes verified = new KeyHashes();
  private final KeyHashes written = new KeyHashes();
  private boolean applying;

  KeyTracker() {}

  /** Runs the application of a change. Every receiver repeats its reads, and checks the values. */
  public void runApplication(Runnable application) {
    applying = true;
    try {
      application.run();
    } finally {
      applying = false;
    }
  }

  /** Adds a read of the keys from {@code firstKey} through those under {@code lastPrefix}. */
  public void addRead(Table<?> table, Key firstKey, Key lastPrefix) {
    if (!isTracked(table)) {
      return;
    }
    byte[] bytes = lastPrefix.getEncoded();
    int mismatch = Arrays.mismatch(firstKey.getEncoded(), bytes);
    int length = mismatch < 0 ? bytes.length : mismatch;
    while (!lastPrefix.hasBoundaryAt(length)) {
      length--;
    }
    int hash = hashPrefix(table, lastPrefix, length);
    if (!applying) {
      read.add(hash);
    }
    if (applying || table.holdsPermissions()) {
      verified.add(hash);
    }
  }

  public void addWrite(Table<?> table, Key key) {
    if (!isTracked(table)) {
      return;
    }
    for (int hash : key.hashBoundaries()) {
      written.add(hash + table.id());
    }
    // Keeps two writes of one key in order.
    verified.add(hashPrefix(table, key, key.getEncoded().length));
  }

  /** Returns the reads that decided the command's result, unless there were too many. */
  public Optional<Set<Integer>> getReads() {
    return isOverflowed()
        ? Optional.empty()
        : Optional.of(Set.copyOf(read.stream().boxed().toList()));
  }

  /** Returns the accesses except those to the one row of {@code excluded}, unless too many. */
  public Optional<Footprint.Builder> toFootprint(Table<?> excluded) {
    if (isOverflowed()) {
      return Optional.empty();
    }
    int excludedHash = hashPrefix(excluded, Key.EMPTY, 0);
    Function<IntStream, List<Integer>> toList =
        hashes -> Ints.asList(hashes.filter(hash -> hash != excludedHash).sorted().toArray());
    return Optional.of(
        Footprint.newBuilder()
            .addAllWritten(toList.apply(written.stream()))
            .addAllVerified(toList.apply(verified.stream()))
            .addAllRead(toList.apply(read.stream().filter(hash -> !verified.contains(hash)))));
  }

  private boolean isTracked(Table<?> table) {
    return table.id() < Table.FIRST_LOCAL_ID && !isOverflowed();
  }

  private boolean isOverflowed() {
    return read.size() + verified.size() + written.size() > MAX_HASH_COUNT;
  }

  private static int hashPrefix(Table<?> table, Key key, int length) {
    return key.hashPrefix(length) + table.id();
  }
}

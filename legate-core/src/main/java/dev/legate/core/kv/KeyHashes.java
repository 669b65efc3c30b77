package dev.legate.core.kv;

import java.util.Arrays;
import java.util.stream.IntStream;

/** A set of key hashes without boxing, because one command can add tens of thousands. */
final class KeyHashes {
  /** Open addressing, at most half full. The length is a power of two, and 0 marks a free slot. */
  private int[] slots = new int[32];

  private boolean hasZero;
  private int size;

  int size() {
    return size;
  }

  boolean contains(int hash) {
    return hash == 0 ? hasZero : slots[findSlot(hash)] == hash;
  }

  void add(int hash) {
    if (contains(hash)) {
      return;
    }
    size++;
    if (hash == 0) {
      hasZero = true;
      return;
    }
    if (size * 2 > slots.length) {
      int[] previous = slots;
      slots = new int[previous.length * 2];
      for (int stored : previous) {
        if (stored != 0) {
          slots[findSlot(stored)] = stored;
        }
      }
    }
    slots[findSlot(hash)] = hash;
  }

  /** Streams the hashes in no particular order. */
  IntStream stream() {
    IntStream nonzero = Arrays.stream(slots).filter(hash -> hash != 0);
    return hasZero ? IntStream.concat(IntStream.of(0), nonzero) : nonzero;
  }

  /** Returns the index of {@code hash}, or of the free slot in which it belongs. */
  private int findSlot(int hash) {
    int mask = slots.length - 1;
    // The hashes of one key in several tables are consecutive numbers.
    int index = Integer.rotateLeft(hash * 0x9e3779b9, 16) & mask;
    while (slots[index] != 0 && slots[index] != hash) {
      index = (index + 1) & mask;
    }
    return index;
  }
}

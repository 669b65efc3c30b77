package dev.legate.core.kv;

import java.util.Arrays;
import java.util.NavigableMap;

/** The direction of a range scan. */
public enum ScanOrder {
  ASCENDING,
  DESCENDING;

  <V> NavigableMap<byte[], V> selectRange(
      NavigableMap<byte[], V> map, byte[] startKey, byte[] endKey) {
    NavigableMap<byte[], V> range = map.subMap(startKey, true, endKey, false);
    return this == ASCENDING ? range : range.descendingMap();
  }

  int compareKeys(byte[] left, byte[] right) {
    int comparison = Arrays.compareUnsigned(left, right);
    return this == ASCENDING ? comparison : -comparison;
  }
}

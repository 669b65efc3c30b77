package dev.legate.server.merge.threeway;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The order in which Git iterates over a hash table of paths. It decides which of two identical
 * copies of a moved file receives the other side's edit.
 */
final class GitHashOrder {
  private static final int FNV_OFFSET_BASIS = 0x811c9dc5;
  private static final int FNV_PRIME = 0x01000193;
  private static final int INITIAL_BUCKET_COUNT = 64;
  private static final int GROWTH_FACTOR = 4;
  private static final double MAX_LOAD_FACTOR = 0.8;

  private GitHashOrder() {}

  /** {@code paths} is in insertion order. */
  static List<MergePath> sortPaths(Collection<MergePath> paths) {
    int bucketCount = INITIAL_BUCKET_COUNT;
    List<MergePath> inserted = new ArrayList<>();
    for (MergePath path : paths) {
      inserted.add(path);
      if (inserted.size() > bucketCount * MAX_LOAD_FACTOR) {
        inserted = sortByBucket(inserted, bucketCount);
        bucketCount *= GROWTH_FACTOR;
      }
    }
    return sortByBucket(inserted, bucketCount);
  }

  /** Within a bucket, the last insertion comes first. */
  private static List<MergePath> sortByBucket(List<MergePath> inserted, int bucketCount) {
    List<MergePath> sorted = new ArrayList<>(inserted.reversed());
    sorted.sort(Comparator.comparingInt(path -> hashName(path.fullName) & (bucketCount - 1)));
    return sorted;
  }

  private static int hashName(String name) {
    return name.chars().reduce(FNV_OFFSET_BASIS, (hash, value) -> (hash * FNV_PRIME) ^ value);
  }
}

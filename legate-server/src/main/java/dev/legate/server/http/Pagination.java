package dev.legate.server.http;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Divides a list whose items differ greatly in size into pages of bounded size. */
public final class Pagination {
  private Pagination() {}

  /**
   * Returns at least one page. Each has at most {@code maxCount} items, and at most {@code
   * maxWeight} in total unless it has a single item.
   */
  public static <T> List<List<T>> partition(
      List<T> items, int maxCount, long maxWeight, ToLongFunction<? super T> weigher) {
    List<List<T>> pages = new ArrayList<>();
    int start = 0;
    long pageWeight = 0;
    for (int index = 0; index < items.size(); index++) {
      long weight = weigher.applyAsLong(items.get(index));
      if (index > start && (index - start == maxCount || pageWeight + weight > maxWeight)) {
        pages.add(items.subList(start, index));
        start = index;
        pageWeight = 0;
      }
      pageWeight += weight;
    }
    pages.add(items.subList(start, items.size()));
    return pages;
  }
}

package dev.legate.server.web.review;

import com.google.common.collect.Iterables;
import dev.legate.server.http.Pagination;
import dev.legate.server.web.page.Slice;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A chronological list in pages of bounded size. The first page has the newest items. */
final class TimelinePages<T> {
  /** In characters of HTML: about 200 short comments, or 6 of the longest. */
  static final int MAX_WEIGHT = 420_000;

  private final List<List<T>> pages;

  TimelinePages(List<T> items, long maxWeight, ToLongFunction<? super T> weigher) {
    pages = Pagination.partition(items.reversed(), Integer.MAX_VALUE, maxWeight, weigher);
  }

  static <T extends TimelineItem> TimelinePages<T> of(List<T> items) {
    return new TimelinePages<>(items, MAX_WEIGHT, TimelineItem::computeWeight);
  }

  /** Returns the items of a page, oldest first. A {@code number} past the end selects the last. */
  Slice<T> getPage(int number, String listUrl) {
    int existing = Math.min(number, pages.size());
    return new Slice<>(
        pages.get(existing - 1).reversed(), existing, existing < pages.size(), listUrl);
  }

  /** Returns the number of the page with an item that {@code filter} accepts, or else 1. */
  int findPageNumber(Predicate<T> filter) {
    return Math.max(0, Iterables.indexOf(pages, page -> page.stream().anyMatch(filter))) + 1;
  }
}

package dev.legate.core.number;

import dev.legate.core.site.Incarnations;

/**
 * The review numbers of one incarnation of a primary: ordinary ones from {@code start}, and
 * overflow blocks from {@code overflowStart} to {@code end}, which is exclusive.
 *
 * <p>Each 100 million numbers begin with the span of a primary that a format before 6 restored, or
 * of the founding one. The last 45 million hold the spans of promoted sites. An earlier format
 * reached those only after granting 45 overflow blocks in one project.
 */
public record NumberSpan(int index, int start, int overflowStart, int end) {
  // The sites that joined first have spans for more incarnations than the others.
  private static final int EARLY_SITE_COUNT = 9;
  private static final int EARLY_INCARNATION_COUNT = 118;
  private static final int LATE_SITE_COUNT = UniqueIds.MAX_SITE_COUNT - EARLY_SITE_COUNT;
  private static final int LATE_INCARNATION_COUNT = 36;

  private static final int GROUP_SIZE = 100_000_000;
  private static final int GROUP_COUNT = Integer.MAX_VALUE / GROUP_SIZE;
  public static final int LIMIT = GROUP_COUNT * GROUP_SIZE;

  private static final int FOUNDING_OVERFLOW_OFFSET = 10_000_000;
  private static final int FOUNDING_SIZE = 55_000_000;
  private static final int PROMOTED_OVERFLOW_OFFSET = 410_000;
  private static final int PROMOTED_SIZE = 500_000;
  private static final int PROMOTED_SPANS_PER_GROUP = (GROUP_SIZE - FOUNDING_SIZE) / PROMOTED_SIZE;
  private static final int OVERFLOW_BLOCK_COUNT = 45;

  /** Returns the span of the founding primary, or the one after its {@code restoreCount}. */
  public static NumberSpan ofFounder(int restoreCount) {
    int base = restoreCount * GROUP_SIZE;
    return new NumberSpan(
        restoreCount, base + 1, base + FOUNDING_OVERFLOW_OFFSET, base + FOUNDING_SIZE);
  }

  public static NumberSpan ofPromotion(int siteIndex, int incarnation) {
    int row = incarnation - Incarnations.FIRST;
    return ofSlot(
        siteIndex < EARLY_SITE_COUNT
            ? row * EARLY_SITE_COUNT + siteIndex
            : EARLY_INCARNATION_COUNT * EARLY_SITE_COUNT
                + row * LATE_SITE_COUNT
                + siteIndex
                - EARLY_SITE_COUNT);
  }

  /** Returns the highest incarnation for which {@link #ofPromotion} has a span. */
  public static int getLastIncarnation(int siteIndex) {
    return Incarnations.fromOrdinal(
        siteIndex < EARLY_SITE_COUNT ? EARLY_INCARNATION_COUNT : LATE_INCARNATION_COUNT);
  }

  static NumberSpan containing(int number) {
    int group = number / GROUP_SIZE;
    int offset = number % GROUP_SIZE;
    return offset < FOUNDING_SIZE
        ? ofFounder(group)
        : ofSlot(group * PROMOTED_SPANS_PER_GROUP + (offset - FOUNDING_SIZE) / PROMOTED_SIZE);
  }

  boolean isOfPromotion() {
    return index > GROUP_COUNT;
  }

  int getOverflowBlockSize() {
    return (end - overflowStart) / OVERFLOW_BLOCK_COUNT;
  }

  private static NumberSpan ofSlot(int slot) {
    int base =
        slot / PROMOTED_SPANS_PER_GROUP * GROUP_SIZE
            + FOUNDING_SIZE
            + slot % PROMOTED_SPANS_PER_GROUP * PROMOTED_SIZE;
    return new NumberSpan(
        GROUP_COUNT + 1 + slot, base + 1, base + PROMOTED_OVERFLOW_OFFSET, base + PROMOTED_SIZE);
  }
}

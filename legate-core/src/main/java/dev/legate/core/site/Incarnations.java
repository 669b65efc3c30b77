package dev.legate.core.site;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;

/**
 * An incarnation is one continuous life of a site's disks. A site starts with 0, and takes a number
 * from {@link #FIRST} on whenever it rejoins or is promoted. The numbers in between counted
 * restores before format 6, and all continue the stream of incarnation 0.
 */
public final class Incarnations {
  public static final int FIRST = 101;

  /** The highest incarnation that has IDs of its own. */
  public static final int LAST = 310;

  /** Stands for the incarnation of disks that may continue no stream. */
  public static final int NONE = Integer.MAX_VALUE;

  private Incarnations() {}

  /** Returns the index of the incarnation's stream among those of its site. */
  public static int toOrdinal(int incarnation) {
    return Math.max(0, incarnation - FIRST + 1);
  }

  public static int fromOrdinal(int ordinal) {
    return ordinal == 0 ? 0 : ordinal + FIRST - 1;
  }

  /** Returns whether {@code incarnation} has a later stream than {@code other}. */
  public static boolean isAfter(int incarnation, int other) {
    return toOrdinal(incarnation) > toOrdinal(other);
  }

  /** Refuses a new incarnation for which no IDs are left. */
  @CanIgnoreReturnValue
  public static int requireUsable(String site, int incarnation) {
    if (incarnation < FIRST || incarnation > LAST) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "%s cannot take incarnation %d, because only %d to %d have unused IDs"
              .formatted(site, incarnation, FIRST, LAST));
    }
    return incarnation;
  }
}

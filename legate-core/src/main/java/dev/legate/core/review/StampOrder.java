package dev.legate.core.review;

import dev.legate.core.proto.WriteStamp;
import java.util.Comparator;

/** The order of write stamps, which is the same at all sites. */
public final class StampOrder {

  /** The order of display. It respects causality and is the same at all sites. */
  public static final Comparator<WriteStamp> ASCENDING =
      Comparator.comparingLong(WriteStamp::getLogicalTime).thenComparing(WriteStamp::getSite);

  private StampOrder() {}
}

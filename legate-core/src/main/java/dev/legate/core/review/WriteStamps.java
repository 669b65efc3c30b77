package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.proto.WriteStamp;
import java.util.Comparator;

/** Creates and orders {@link WriteStamp}s. */
public final class WriteStamps {
  /** The order of display. It respects causality and is the same at all sites. */
  public static final Comparator<WriteStamp> ORDER =
      Comparator.comparingLong(WriteStamp::getLogicalTime).thenComparing(WriteStamp::getSite);

  private WriteStamps() {}

  static WriteStamp create(CommandContext context) {
    return WriteStamp.newBuilder()
        .setTimeMillis(context.timeMillis())
        .setLogicalTime(context.logicalTime())
        .setSite(context.site())
        .setSequence(context.sequence())
        .build();
  }
}

package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.proto.WriteStamp;

/** Creates and orders {@link WriteStamp}s. */
public final class WriteStamps {

  private WriteStamps() {}

  public static WriteStamp create(CommandContext context) {
    return WriteStamp.newBuilder()
        .setTimeMillis(context.timeMillis())
        .setLogicalTime(context.logicalTime())
        .setSite(context.site())
        .setSequence(context.sequence())
        .build();
  }
}

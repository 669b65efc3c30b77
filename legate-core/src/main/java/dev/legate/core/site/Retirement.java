package dev.legate.core.site;

import dev.legate.core.CommandContext;
import dev.legate.core.ShardView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.ref.Refs;

/** Rescue refs, and the notices for their authors. */
public final class Retirement {
  private Retirement() {}











  public static void dequeueNotice(MutableTables tables, RescueNotice notice) {
    tables
        .withProject(ShardView.SHARD_TABLES_ID)
        .delete(ShardView.QUEUED_RESCUE_NOTICES, createQueueKey(notice));
  }

  /** Points {@code rescueRef} to the commit of {@code change}, and notifies its author. */
  static void saveRef(
      MutableTables tables,
      CommandContext context,
      ProjectRecord record,
      RefChange change,
      String rescueRef) {
    Refs.update(
        context, rescueRef, context.view().refs().getObjectId(rescueRef), change.getNewId());
    RescueNotice notice =
        RescueNotice.newBuilder()
            .setUserId(record.getActor().getUserId())
            .setProjectId(record.getProjectId())
            .setSite(record.getOrigin())
            .setSequence(record.getSequence())
            .setRef(change.getName())
            .setRescueRef(rescueRef)
            .setObjectId(change.getNewId())
            .setRescuedAtMillis(context.timeMillis())
            .build();
    tables
        .withProject(ShardView.SHARD_TABLES_ID)
        .put(ShardView.QUEUED_RESCUE_NOTICES, createQueueKey(notice), notice);
  }

  private static Key createQueueKey(RescueNotice notice) {
    return Key.of(notice.getProjectId())
        .add(notice.getSite())
        .add(notice.getSequence())
        .add(notice.getRescueRef());
  }


}

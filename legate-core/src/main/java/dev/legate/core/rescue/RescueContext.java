package dev.legate.core.rescue;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.core.ref.Refs;
import java.util.Set;
import java.util.TreeSet;

/** The record that rescues one orphan, and the ways to keep what cannot be applied. */
public final class RescueContext {
  /** The recipient of the notices that all site administrators see. */
  public static final long ADMINISTRATORS_ID = 0;

  private final MutableTables shardTables;
  private final CommandContext context;
  private final Orphan orphan;
  private int editCount;

  RescueContext(MutableTables tables, CommandContext context, Orphan orphan) {
    this.shardTables = tables.withProject(ShardView.SHARD_TABLES_ID);
    this.context = context;
    this.orphan = orphan;
  }

  public CommandContext context() {
    return context;
  }

  public Orphan orphan() {
    return orphan;
  }

  /**
   * Returns whether the orphan's author could make a new write to the project now, or the orphan is
   * part of the content that a closed project lacks entirely.
   */
  public boolean isWritePermitted() {
    return orphan.getWritePermitted() && (orphan.getWholeHistory() || !context.view().isClosed());
  }

  /** Returns whether the orphan's author has at least {@code role} in the project now. */
  public boolean hasRole(Grant.Role role) {
    return orphan.getAuthorRoleValue() >= role.getNumber();
  }

  /**
   * Points a rescue ref to {@code newId}, and returns its name. A rescue ref moves only from {@code
   * oldId}, so no rescue replaces the commits of another.
   */
  public String saveCommit(String refName, String oldId, String newId) {
    RefView refs = context.view().refs();
    String directory = RefNames.RESCUE_PREFIX + orphan.getSite() + "/";
    String path = refName.substring("refs/".length());
    for (int index = 1; ; index++) {
      String name = directory + (index == 1 ? "" : index + "/") + path;
      String currentId = refs.getObjectId(name);
      if (currentId.isEmpty()
          ? refs.findConflictingRef(name).isEmpty()
          : currentId.equals(oldId) || currentId.equals(newId)) {
        Refs.update(context, name, currentId, newId);
        return name;
      }
    }
  }

  void notifyAuthor(RefChange change, String rescueRef) {
    queueNotice(
        createNotice(orphan.getActor().getUserId())
            .setRef(change.getName())
            .setRescueRef(rescueRef)
            .setObjectId(change.getNewId()));
  }

  /** The author's clones now reach another project, which must not receive their commits. */
  void notifyAuthorOfLostName() {
    long userId = orphan.getActor().getUserId();
    String id = "name/" + userId;
    if (userId != ADMINISTRATORS_ID && !RescueMarkers.contains(context.view(), id)) {
      RescueMarkers.emit(context, id, /* copyId= */ 0);
      queueNotice(
          createNotice(userId)
              .setEditId(id)
              .setDescription("the original name")
              .setNameHolderId(orphan.getNameHolderId()));
    }
  }

  /** Tells the administrators, and in a project the author, that a write was not applied. */
  public void listUnappliedEdit(String description) {
    editCount++;
    Set<Long> userIds = new TreeSet<>(Set.of(ADMINISTRATORS_ID));
    if (context.view().projectId() != ProjectView.CATALOG_ID) {
      userIds.add(orphan.getActor().getUserId());
    }
    for (long userId : userIds) {
      queueNotice(
          createNotice(userId)
              .setEditId(orphan.getId() + "/" + editCount)
              .setLogin(orphan.getActor().getLogin())
              .setWrittenAtMillis(orphan.getTimeMillis())
              .setDescription(description));
    }
  }

  /** Removes a notice from its shard's queue, once the catalog has it. */
  public static void dequeueNotice(MutableTables tables, RescueNotice notice) {
    tables
        .withProject(ShardView.SHARD_TABLES_ID)
        .delete(ShardView.QUEUED_RESCUE_NOTICES, createQueueKey(notice));
  }

  private RescueNotice.Builder createNotice(long userId) {
    return RescueNotice.newBuilder()
        .setUserId(userId)
        .setProjectId(context.view().projectId())
        .setSite(orphan.getSite())
        .setSequence(orphan.getSequence())
        .setRescuedAtMillis(context.timeMillis());
  }

  private void queueNotice(RescueNotice.Builder builder) {
    RescueNotice notice = builder.build();
    shardTables.put(ShardView.QUEUED_RESCUE_NOTICES, createQueueKey(notice), notice);
  }

  private static Key createQueueKey(RescueNotice notice) {
    Key key =
        Key.of(notice.getProjectId())
            .add(notice.getSite())
            .add(notice.getSequence())
            .add(notice.getRescueRef());
    return notice.getEditId().isEmpty() ? key : key.add(notice.getEditId()).add(notice.getUserId());
  }
}

package dev.legate.core;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.LfsLock;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.review.Reviews;
import java.util.List;
import java.util.Optional;

/** A project's Git LFS locks. The primary alone grants them, so no path has two owners. */
public final class LfsLocks {
  private static final int MAX_PATH_LENGTH = 4096;

  private static final Table<LfsLock> LOCKS = Table.ofMessages(0x1c, LfsLock.parser());
  private static final Table<Long> IDS_BY_PATH = Table.ofLongs(0x1d);

  private final Tables tables;

  public LfsLocks(ProjectView project) {
    this.tables = project.tables();
  }

  public Optional<LfsLock> findById(long id) {
    return tables.find(LOCKS, Key.of(id));
  }

  public Optional<LfsLock> findByPath(String path) {
    return tables.find(IDS_BY_PATH, Key.of(path)).flatMap(this::findById);
  }

  public List<LfsLock> listLocks(long firstId, int limit) {
    return tables.listRange(LOCKS, Key.of(firstId), Key.EMPTY, ScanOrder.ASCENDING, limit);
  }

  static void lockPath(CommandContext context, String path) {
    if (path.isEmpty() || path.length() > MAX_PATH_LENGTH || path.contains("\0")) {
      throw new RefusedException(
          Code.INVALID,
          "path must have 1 to %d characters other than NUL".formatted(MAX_PATH_LENGTH));
    }
    context.requirePrimary("LFS locking");
    Optional<LfsLock> existing = new LfsLocks(context.view()).findByPath(path);
    if (existing.isPresent()) {
      throw new RefusedException(Code.ALREADY_EXISTS, describeLock(existing.get()));
    }
    emitLock(
        context,
        LfsLock.newBuilder()
            .setId(context.allocateId())
            .setPath(path)
            .setOwner(Reviews.toUser(context.actor()))
            .setLockedAtMillis(context.timeMillis()));
  }

  static void releaseLock(CommandContext context, long id) {
    context.requirePrimary("LFS locking");
    LfsLock lock =
        new LfsLocks(context.view())
            .findById(id)
            .orElseThrow(
                () -> new RefusedException(Code.NOT_FOUND, "lock %d does not exist".formatted(id)));
    if (lock.getOwner().getId() != context.actor().getUserId() && !context.actor().getAdmin()) {
      throw new RefusedException(
          Code.FORBIDDEN,
          describeLock(lock)
              + "; only an administrator of the project can unlock it, with --force");
    }
    emitLock(context, lock.toBuilder().setReleased(true));
  }

  static void apply(ChangeContext context, LfsLock lock) {
    context.checkFromPrimary("an LFS lock");
    context.tables().putOrDelete(LOCKS, Key.of(lock.getId()), lock, !lock.getReleased());
    context
        .tables()
        .putOrDelete(IDS_BY_PATH, Key.of(lock.getPath()), lock.getId(), !lock.getReleased());
  }

  private static void emitLock(CommandContext context, LfsLock.Builder lock) {
    context.emit(Change.newBuilder().setLfsLock(lock));
    context.result().setLfsLock(lock);
  }

  private static String describeLock(LfsLock lock) {
    return "%s is locked by %s".formatted(lock.getPath(), lock.getOwner().getLogin());
  }
}

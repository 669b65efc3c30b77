package dev.legate.core;

import static dev.legate.core.InvariantViolationException.checkInvariant;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LfsLock;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.review.Reviews;
import java.text.Normalizer;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * A project's Git LFS locks. Only the site that leases a path grants its lock, so no path has two.
 */
public final class LfsLocks {
  private static final int MAX_PATH_LENGTH = 4096;

  private static final Table<LfsLock> LOCKS = Table.ofMessages(0x1c, LfsLock.parser());

  /** Keyed by (path). From format version 7 on, a lock also has a row at (normalized path, ID). */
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

  /** Finds a lock on {@code path}, or on another spelling that some file system equates with it. */
  public Optional<LfsLock> findByAnySpelling(String path) {
    return findByPath(path)
        .or(() ->
            tables
                .findFirst(IDS_BY_PATH, Key.of(normalizePath(path)), ScanOrder.ASCENDING)
                .flatMap(this::findById));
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
    // Another spelling of a path could have another owner.
    if (Stream.of("//", "/./", "/../").anyMatch(("/" + normalizePath(path) + "/")::contains)) {
      throw new RefusedException(
          Code.INVALID, "path must be relative, without an empty, . or .. segment: " + path);
    }
    requireOwner(context, path);
    requireOwnerOfAllSpellings(context, path);
    // On Linux, two spellings are two files, which one user can both lock.
    Optional<LfsLock> existing =
        new LfsLocks(context.view())
            .findByAnySpelling(path)
            .filter(lock ->
                lock.getPath().equals(path)
                    || lock.getOwner().getId() != context.actor().getUserId());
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
    Optional<LfsLock> found = new LfsLocks(context.view()).findById(id);
    if (found.isEmpty()) {
      // The primary may have a lock that has yet to arrive here.
      context.requirePrimary("LFS locking");
      throw new RefusedException(Code.NOT_FOUND, "lock %d does not exist".formatted(id));
    }
    LfsLock lock = found.get();
    requireOwner(context, lock.getPath());
    if (lock.getOwner().getId() != context.actor().getUserId() && !context.actor().getAdmin()) {
      throw new RefusedException(
          Code.FORBIDDEN,
          describeLock(lock)
              + "; only an administrator of the project can unlock it, with --force");
    }
    emitLock(context, lock.toBuilder().setReleased(true));
  }

  static void apply(ChangeContext context, LfsLock lock) {
    String origin = context.record().getOrigin();
    String owner = context.view().leases().getOwner(Scopes.ofLock(lock.getPath()));
    checkInvariant(
        owner.equals(origin),
        "%s changed the lock on %s, which %s owns",
        origin,
        lock.getPath(),
        owner);
    context.tables().putOrDelete(LOCKS, Key.of(lock.getId()), lock, !lock.getReleased());
    context
        .tables()
        .putOrDelete(IDS_BY_PATH, Key.of(lock.getPath()), lock.getId(), !lock.getReleased());
    if (context.record().getFormatVersion() >= 7) {
      Key key = Key.of(normalizePath(lock.getPath())).add(lock.getId());
      context.tables().putOrDelete(IDS_BY_PATH, key, lock.getId(), !lock.getReleased());
    }
  }

  /** Removes the differences that Windows or macOS ignores. */
  private static String normalizePath(String path) {
    String folded = path.replace('\\', '/').toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT);
    return Normalizer.normalize(folded, Normalizer.Form.NFC);
  }

  /** Leases compare names exactly, so two sites could otherwise each grant one spelling. */
  private static void requireOwnerOfAllSpellings(CommandContext context, String path) {
    List<String> scopes = Scopes.listSelfAndAncestors(Scopes.ofLock(normalizePath(path)));
    ToIntFunction<Lease> findScopeIndex = row -> scopes.indexOf(normalizePath(row.getScope()));
    Optional<Lease> narrowest =
        context.view().leases().listRowsBelow(Scopes.ALL_LOCKS).stream()
            .filter(row -> findScopeIndex.applyAsInt(row) >= 0)
            .min(Comparator.comparingInt(findScopeIndex));
    if (narrowest.isPresent() && !narrowest.get().getSite().equals(context.site())) {
      throw new RefusedException(
          Code.CONFLICT,
          "%s is another spelling of a path in %s, which %s owns; use that spelling"
              .formatted(path, narrowest.get().getScope(), narrowest.get().getSite()));
    }
  }

  private static void requireOwner(CommandContext context, String path) {
    String owner = context.view().leases().getOwner(Scopes.ofLock(path));
    if (!owner.equals(context.site())) {
      throw RefusedException.forOtherOwner("LFS locking of " + path, owner);
    }
  }

  private static void emitLock(CommandContext context, LfsLock.Builder lock) {
    context.emit(Change.newBuilder().setLfsLock(lock));
    context.result().setLfsLock(lock);
  }

  private static String describeLock(LfsLock lock) {
    return "%s is locked by %s".formatted(lock.getPath(), lock.getOwner().getLogin());
  }
}

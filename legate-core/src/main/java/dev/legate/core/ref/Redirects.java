package dev.legate.core.ref;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.SiteSettings;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Refusal.Code;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** The branches that a site created for a user in place of a name that it could not reserve. */
public final class Redirects {
  private Redirects() {}

  /**
   * Returns the ref that took the user's push to {@code requestedRef}. It has no object ID once it
   * was deleted, even if another branch has its name now.
   */
  public static Optional<RefState> find(ProjectView view, long userId, String requestedRef) {
    return new SiteSettings(view)
        .find(formatKey(userId, requestedRef))
        .map(value -> Splitter.on(' ').splitToList(value.toStringUtf8()))
        .flatMap(fields ->
            fields.size() > 1
                ? findTarget(view.refs(), userId, fields.getFirst(), Long.parseLong(fields.get(1)))
                : findFormat4Target(view.refs(), userId, fields.getFirst()));
  }

  /**
   * Format 4 stored no version, so the redirect counts from its user's first creation of the ref.
   */
  private static Optional<RefState> findFormat4Target(RefView refs, long userId, String name) {
    AtomicLong firstVersion = new AtomicLong(1);
    refs.scanHistoryBackward(
        name,
        entry -> {
          if (entry.getUserId() == userId && entry.getOldId().isEmpty()) {
            firstVersion.set(entry.getVersion());
          }
          return true;
        });
    return findTarget(refs, userId, name, firstVersion.get());
  }

  private static Optional<RefState> findTarget(
      RefView refs, long userId, String name, long firstVersion) {
    // The redirect is stored before its push, which may then be refused.
    if (refs.listHistory(name, firstVersion, 1).stream()
        .noneMatch(entry -> entry.getUserId() == userId)) {
      return Optional.empty();
    }
    RefState.Builder target = refs.getState(name).toBuilder();
    refs.scanHistoryBackward(
        name,
        entry -> {
          if (entry.getNewId().isEmpty()) {
            target.clearObjectId();
          }
          return entry.getVersion() > firstVersion && !target.getObjectId().isEmpty();
        });
    return Optional.of(target.build());
  }

  /** {@code actual} is a ref that the user wrote last, or is about to create. */
  public static LocalMutation toMutation(long userId, String requestedRef, RefState actual) {
    long firstVersion = actual.getVersion() + (actual.getObjectId().isEmpty() ? 1 : 0);
    return toRemoval(userId, requestedRef).toBuilder()
        .setValue(ByteString.copyFromUtf8(actual.getName() + " " + firstVersion))
        .build();
  }

  public static LocalMutation toRemoval(long userId, String requestedRef) {
    return LocalMutation.newBuilder().setKey(formatKey(userId, requestedRef)).build();
  }

  /** Refuses a name that exists only as the user's redirect, and names the actual branch. */
  public static void requireNotRedirected(ProjectView view, long userId, String refName) {
    Optional<RefState> actual =
        find(view, userId, refName).filter(ref -> !ref.getObjectId().isEmpty());
    if (actual.isPresent() && view.refs().find(refName).isEmpty()) {
      throw new RefusedException(Code.INVALID, describe(refName, actual.get()) + "; use that name");
    }
  }

  public static String describe(String requestedRef, RefState actual) {
    return "your branch %s was saved as %s"
        .formatted(RefNames.shortenBranch(requestedRef), RefNames.shortenBranch(actual.getName()));
  }

  private static String formatKey(long userId, String requestedRef) {
    return "redirect/" + userId + "/" + requestedRef;
  }
}

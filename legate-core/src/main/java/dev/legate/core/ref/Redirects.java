package dev.legate.core.ref;

import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.SiteSettings;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Refusal.Code;
import java.util.Optional;

/** The branches that a site created for a user in place of a name that it could not reserve. */
public final class Redirects {
  private Redirects() {}

  /** Returns the ref that took the user's push to {@code requestedRef}, even if it is deleted. */
  public static Optional<RefState> find(ProjectView view, long userId, String requestedRef) {
    return new SiteSettings(view)
        .find(formatKey(userId, requestedRef))
        .map(actualRef -> view.refs().getState(actualRef.toStringUtf8()))
        // The redirect is stored before its push, which may then be refused.
        .filter(actual -> actual.getVersion() > 0);
  }

  /** Returns the mutation that stores a redirect, or removes it if {@code actualRef} is absent. */
  public static LocalMutation toMutation(
      long userId, String requestedRef, Optional<String> actualRef) {
    LocalMutation.Builder mutation =
        LocalMutation.newBuilder().setKey(formatKey(userId, requestedRef));
    actualRef.map(ByteString::copyFromUtf8).ifPresent(mutation::setValue);
    return mutation.build();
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

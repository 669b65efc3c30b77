package dev.legate.server.git;

import com.google.common.base.CharMatcher;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;

/** The rules of git-check-ref-format(1). */
public final class RefFormat {
  private RefFormat() {}

  /** Returns whether a ref with the full name {@code name} may be stored. */
  public static boolean isValidName(String name) {
    // JGit looks for ".lock" only at the end of the last component, and Git at the end of each.
    return Repository.isValidRefName(name)
        && !name.contains(".lock/")
        && CharMatcher.javaIsoControl().matchesNoneOf(name);
  }

  /** JGit's own check reads only the low byte of each character, and its parser then fails. */
  public static boolean isObjectId(String text) {
    return ObjectId.isId(text) && CharMatcher.ascii().matchesAllOf(text);
  }
}

package dev.legate.core.release;

import com.google.common.base.CharMatcher;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;

/** The file names of release assets. */
public final class AssetNames {
  private static final CharMatcher PERIOD = CharMatcher.is('.');
  private static final CharMatcher SEPARATORS =
      CharMatcher.ascii()
          .and(CharMatcher.forPredicate(Character::isLetterOrDigit).negate())
          .and(CharMatcher.noneOf("-_+@"));

  private AssetNames() {}

  /**
   * Returns the name that GitHub would store, which {@code gh release upload --clobber} looks for.
   * Unlike GitHub, it keeps a name that has characters outside ASCII.
   */
  public static String normalizeName(String name) {
    // Clients save an asset under its name.
    if (CharMatcher.anyOf("/\\").or(CharMatcher.javaIsoControl()).matchesAnyOf(name)
        || SEPARATORS.matchesAllOf(name)) {
      throw new RefusedException(Code.INVALID, "name must be a file name without a directory");
    }
    if (!CharMatcher.ascii().matchesAllOf(name)) {
      return name;
    }
    String normalized =
        SEPARATORS.trimAndCollapseFrom(name.startsWith(".") ? "default" + name : name, '.');
    return normalized.equals(name) || PERIOD.matchesAnyOf(normalized)
        ? normalized
        : "default." + normalized;
  }
}

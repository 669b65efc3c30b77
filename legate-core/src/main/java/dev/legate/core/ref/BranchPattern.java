package dev.legate.core.ref;

import com.google.common.base.CharMatcher;
import dev.legate.core.lease.Scopes;
import java.util.BitSet;

/**
 * A pattern over branch names, or over tag names if it starts with {@code refs/tags/}.
 *
 * <p>The syntax is that of {@code fnmatch} with {@code FNM_PATHNAME}, as on GitHub, except that a
 * {@code **} that is not a whole directory also matches across segments.
 */
public record BranchPattern(String pattern) {
  private static final CharMatcher WILDCARD = CharMatcher.anyOf("*?[");

  /** Applies the same syntax to a file's path or a project's name. */
  public static boolean matchesPath(String pattern, String path) {
    return new BranchPattern("root/" + pattern).matches(RefNames.BRANCH_PREFIX + "root/" + path);
  }

  public boolean isForTags() {
    return pattern.startsWith(RefNames.TAG_PREFIX);
  }

  public boolean matches(String refName) {
    return refName.startsWith(getLiteralPrefix()) && advance(refName).get(qualify().length());
  }

  /** Returns whether the pattern can match a name strictly below {@code scope}. */
  public boolean matchesBelow(String scope) {
    return !advance(Scopes.getNamePrefix(scope)).isEmpty();
  }

  /** Returns the text with which every matching ref name starts. */
  public String getLiteralPrefix() {
    String qualified = qualify();
    int wildcardIndex = WILDCARD.indexIn(qualified);
    return wildcardIndex < 0 ? qualified : qualified.substring(0, wildcardIndex);
  }

  /** Returns the narrowest scope that covers every matching name. */
  public String getEnclosingScope() {
    String prefix = getLiteralPrefix();
    return WILDCARD.matchesAnyOf(pattern) ? Scopes.ofNamesStartingWith(prefix) : prefix;
  }

  /** Returns the pattern over whole ref names. */
  private String qualify() {
    return isForTags() ? pattern : RefNames.BRANCH_PREFIX + pattern;
  }

  /**
   * Returns the offsets in the qualified pattern that are reachable after consuming {@code text}.
   * Unlike a regular expression this never backtracks, so no pattern can stall the state machine.
   */
  private BitSet advance(String text) {
    String glob = qualify();
    BitSet offsets = new BitSet();
    offsets.set(0);
    for (int index = 0;
        index < text.length() && !offsets.isEmpty();
        index = text.offsetByCodePoints(index, 1)) {
      int character = text.codePointAt(index);
      BitSet nextOffsets = new BitSet();
      for (int offset = offsets.nextSetBit(0);
          offset >= 0 && offset < glob.length();
          offset = offsets.nextSetBit(offset + 1)) {
        int next = consumeCharacter(glob, offset, character);
        if (next >= 0) {
          addOffset(nextOffsets, glob, next, character == '/');
        }
      }
      offsets = nextOffsets;
    }
    return offsets;
  }

  /** Returns the offset that {@code character} leads to from {@code offset}, or -1. */
  private static int consumeCharacter(String glob, int offset, int character) {
    return switch (glob.charAt(offset)) {
      case '*' -> character != '/' || glob.startsWith("**", offset) ? offset : -1;
      case '?' -> character != '/' ? offset + 1 : -1;
      case '[' -> character != '/' ? consumeSet(glob, offset + 1, character) : -1;
      default -> glob.codePointAt(offset) == character ? glob.offsetByCodePoints(offset, 1) : -1;
    };
  }

  private static int consumeSet(String glob, int start, int character) {
    int end = glob.indexOf(']', start);
    if (end < 0) {
      return -1;
    }
    boolean negated = glob.charAt(start) == '!' || glob.charAt(start) == '^';
    int[] members = glob.substring(negated ? start + 1 : start, end).codePoints().toArray();
    boolean contained = false;
    for (int index = 0; index < members.length; index++) {
      int first = members[index];
      if (index + 2 < members.length && members[index + 1] == '-') {
        index += 2;
      }
      contained |= first <= character && character <= members[index];
    }
    return contained != negated ? end + 1 : -1;
  }

  /** Adds {@code offset} and the offsets after wildcards that match nothing. */
  private static void addOffset(BitSet offsets, String glob, int offset, boolean startsSegment) {
    if (offsets.get(offset)) {
      return;
    }
    offsets.set(offset);
    if (glob.startsWith("*", offset)) {
      addOffset(offsets, glob, offset + 1, startsSegment);
    }
    if (startsSegment && glob.startsWith("/**/", offset - 1)) {
      addOffset(offsets, glob, offset + "**/".length(), startsSegment);
    }
  }
}

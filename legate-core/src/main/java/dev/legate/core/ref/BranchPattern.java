package dev.legate.core.ref;

import java.util.BitSet;

/** A glob over branch names: {@code *} matches within a segment, {@code **} across segments. */
public record BranchPattern(String pattern) {
  public boolean matches(String refName) {
    return RefNames.isBranch(refName)
        && advance(RefNames.shortenBranch(refName)).get(pattern.length());
  }

  /** Returns whether the pattern can match a name strictly below {@code scope}. */
  public boolean matchesBelow(String scope) {
    String directory = scope + "/";
    return RefNames.isBranch(directory) && !advance(RefNames.shortenBranch(directory)).isEmpty();
  }

  /** Returns the narrowest scope that covers every matching name. */
  public String getEnclosingScope() {
    String qualified = RefNames.BRANCH_PREFIX + pattern;
    int wildcardIndex = qualified.indexOf('*');
    return wildcardIndex < 0
        ? qualified
        : qualified.substring(0, qualified.lastIndexOf('/', wildcardIndex));
  }

  /**
   * Returns the pattern offsets reachable after consuming {@code text}. Unlike a regular expression
   * this never backtracks, so no pattern can stall the state machine.
   */
  private BitSet advance(String text) {
    BitSet offsets = new BitSet();
    addOffset(offsets, 0);
    for (int index = 0; index < text.length() && !offsets.isEmpty(); index++) {
      char character = text.charAt(index);
      BitSet nextOffsets = new BitSet();
      for (int offset = offsets.nextSetBit(0);
          offset >= 0 && offset < pattern.length();
          offset = offsets.nextSetBit(offset + 1)) {
        if (pattern.charAt(offset) != '*') {
          if (pattern.charAt(offset) == character) {
            addOffset(nextOffsets, offset + 1);
          }
        } else if (character != '/' || pattern.startsWith("**", offset)) {
          addOffset(nextOffsets, offset);
        }
      }
      offsets = nextOffsets;
    }
    return offsets;
  }

  /** Adds {@code offset} and the offsets after wildcards that match nothing. */
  private void addOffset(BitSet offsets, int offset) {
    int end = offset;
    while (pattern.startsWith("*", end)) {
      end++;
    }
    offsets.set(offset, end + 1);
  }
}

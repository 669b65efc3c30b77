package dev.legate.core.codeowners;

import com.google.common.base.Splitter;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A CODEOWNERS path pattern: gitignore syntax without negation and character classes.
 *
 * <p>Matching takes at most (pattern length × path length) steps for any pattern, which a
 * translation to a backtracking regular expression would not guarantee.
 */
public final class PathPattern {
  private static final int ANY_CHARACTERS = -1;
  private static final int ANY_CHARACTER = -2;
  private static final String ANY_SEGMENTS = "**";

  private final String text;
  private final List<String> segments;
  private final List<int[]> compiledSegments;

  private PathPattern(String text, List<String> segments) {
    this.text = text;
    this.segments = segments;
    this.compiledSegments = segments.stream().map(PathPattern::compileSegment).toList();
  }

  static PathPattern parse(String text) {
    List<String> segments = new ArrayList<>(splitPath(text));
    boolean anchored = text.startsWith("/") || segments.size() > 1;
    if (text.endsWith("/") || text.endsWith("/**")) {
      segments.addAll(List.of("*", ANY_SEGMENTS));
    } else if (!text.endsWith("/*")) {
      // A name also covers a directory's contents, but "docs/*" covers only direct children.
      segments.add(ANY_SEGMENTS);
    }
    if (!anchored) {
      segments.addFirst(ANY_SEGMENTS);
    }
    return new PathPattern(text, List.copyOf(segments));
  }

  /** Splits {@code path} into segments, composing accents that macOS stores decomposed. */
  static List<String> splitPath(String path) {
    return Splitter.on('/')
        .omitEmptyStrings()
        .splitToList(Normalizer.normalize(path, Normalizer.Form.NFC));
  }

  boolean matches(List<String> pathSegments) {
    return Wildcards.matchSequence(
        segments.size(),
        pathSegments.size(),
        patternIndex -> segments.get(patternIndex).equals(ANY_SEGMENTS),
        (patternIndex, pathIndex) ->
            matchSegment(compiledSegments.get(patternIndex), pathSegments.get(pathIndex)));
  }

  @Override
  public String toString() {
    return text;
  }

  private static int[] compileSegment(String segment) {
    IntStream.Builder elements = IntStream.builder();
    boolean escaped = false;
    for (int codePoint : segment.codePoints().toArray()) {
      if (escaped) {
        elements.add(codePoint);
        escaped = false;
        continue;
      }
      switch (codePoint) {
        case '\\' -> escaped = true;
        case '*' -> elements.add(ANY_CHARACTERS);
        case '?' -> elements.add(ANY_CHARACTER);
        default -> elements.add(codePoint);
      }
    }
    return elements.build().toArray();
  }

  private static boolean matchSegment(int[] pattern, String name) {
    // Most rules of a large file differ from a path in their first character.
    if (pattern.length > 0 && pattern[0] >= 0 && pattern[0] != name.codePointAt(0)) {
      return false;
    }
    int[] codePoints = name.codePoints().toArray();
    return Wildcards.matchSequence(
        pattern.length,
        codePoints.length,
        patternIndex -> pattern[patternIndex] == ANY_CHARACTERS,
        (patternIndex, nameIndex) ->
            pattern[patternIndex] == ANY_CHARACTER
                || pattern[patternIndex] == codePoints[nameIndex]);
  }
}

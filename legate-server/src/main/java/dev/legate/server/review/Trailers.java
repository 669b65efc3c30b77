package dev.legate.server.review;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The lines such as {@code Signed-off-by} that end a message; see git-interpret-trailers(1). */
public final class Trailers {
  private static final Pattern TRAILER = Pattern.compile("[A-Za-z0-9-]++[ \t]*+:");
  private static final Pattern GENERATED_BY_GIT =
      Pattern.compile("Signed-off-by: |\\(cherry picked from commit ");
  private static final Pattern ATTRIBUTION = Pattern.compile("(?i)[a-z-]++(?<=-by): *\\S");
  private static final Pattern PARAGRAPH_BREAK = Pattern.compile("\n[ \t\r]*+\n");

  private Trailers() {}

  public static String formatCoAuthor(String name, String email) {
    return "Co-authored-by: %s <%s>".formatted(name, email);
  }

  /** Returns the lines that credit a person, such as {@code Co-authored-by}, from any paragraph. */
  public static List<String> listAttributions(String message) {
    return message
        .lines()
        .skip(1)
        .filter(line -> ATTRIBUTION.matcher(line).lookingAt())
        .map(String::stripTrailing)
        .toList();
  }

  /**
   * Adds those of {@code trailers} that the message lacks to its block of trailers, or starts one.
   */
  public static String appendMissing(String message, List<String> trailers) {
    String text = message.stripTrailing();
    List<String> block = findBlock(text);
    Set<String> present = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    present.addAll(block);
    List<String> missing = trailers.stream().filter(present::add).toList();
    if (missing.isEmpty()) {
      return text + "\n";
    }
    return text + (block.isEmpty() ? "\n\n" : "\n") + String.join("\n", missing) + "\n";
  }

  /**
   * The last paragraph counts if it has only trailers, or a quarter with one that Git generates.
   */
  private static List<String> findBlock(String message) {
    List<String> paragraphs = PARAGRAPH_BREAK.splitAsStream(message).toList();
    if (paragraphs.size() < 2) {
      return List.of();
    }
    List<String> lines =
        paragraphs
            .getLast()
            .lines()
            .filter(line -> !line.isEmpty() && !Character.isWhitespace(line.charAt(0)))
            .toList();
    long trailerCount =
        lines.stream()
            .filter(line -> TRAILER.matcher(line).lookingAt() || isGenerated(line))
            .count();
    boolean isBlock =
        trailerCount == lines.size()
            || (4 * trailerCount >= lines.size() && lines.stream().anyMatch(Trailers::isGenerated));
    return isBlock ? lines : List.of();
  }

  private static boolean isGenerated(String line) {
    return GENERATED_BY_GIT.matcher(line).lookingAt();
  }
}

package dev.legate.server.review;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds mentions and suggestions in Markdown, in one pass over its lines. */
public final class CommentMarkup {
  private static final Pattern FENCE = Pattern.compile("( {0,3})(`{3,}+|~{3,}+)([^`]*+)");
  private static final Pattern CODE_SPAN = Pattern.compile("`[^`]*+`");
  private static final Pattern MENTION =
      Pattern.compile("(?<![\\w@/.-])@(\\p{Alnum}[\\w.-]*+)(?![/@])");
  private static final CharMatcher SPACE = CharMatcher.is(' ');

  private final List<String> mentions = new ArrayList<>();
  private final List<List<String>> suggestions = new ArrayList<>();

  private CommentMarkup(String markdown) {
    Iterator<String> lines = markdown.lines().iterator();
    while (lines.hasNext()) {
      String line = lines.next();
      Matcher fence = FENCE.matcher(line);
      if (fence.matches()) {
        List<String> code = readCodeBlock(lines, fence.group(1).length(), fence.group(2));
        if (fence.group(3).strip().equalsIgnoreCase("suggestion")) {
          suggestions.add(code);
        }
      } else if (!line.stripLeading().startsWith(">")) {
        MENTION
            .matcher(CODE_SPAN.matcher(line).replaceAll(" "))
            .results()
            .forEach(match -> mentions.add(CharMatcher.is('.').trimTrailingFrom(match.group(1))));
      }
    }
  }

  /** Returns the logins after an {@code @}, outside code and quotations. */
  public static List<String> listMentions(String markdown) {
    return List.copyOf(new CommentMarkup(markdown).mentions);
  }

  /** Returns the lines of each fenced code block whose language is {@code suggestion}. */
  public static List<List<String>> listSuggestions(String markdown) {
    return List.copyOf(new CommentMarkup(markdown).suggestions);
  }

  private static List<String> readCodeBlock(
      Iterator<String> lines, int indent, String openingFence) {
    List<String> code = new ArrayList<>();
    while (lines.hasNext()) {
      String line = lines.next();
      Matcher fence = FENCE.matcher(line);
      if (fence.matches() && fence.group(2).startsWith(openingFence) && fence.group(3).isBlank()) {
        break;
      }
      int spaceCount = line.length() - SPACE.trimLeadingFrom(line).length();
      code.add(line.substring(Math.min(indent, spaceCount)));
    }
    return code;
  }
}

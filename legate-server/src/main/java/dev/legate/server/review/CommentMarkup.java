package dev.legate.server.review;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds mentions in Markdown, in one pass over its lines. */
public final class CommentMarkup {
  private static final Pattern FENCE = Pattern.compile(" {0,3}(`{3,}+|~{3,}+)([^`]*+)");
  private static final Pattern CODE_SPAN = Pattern.compile("`[^`]*+`");
  private static final Pattern MENTION =
      Pattern.compile("(?<![\\w@/.-])@(\\p{Alnum}[\\w.-]*+)(?![/@])");

  private CommentMarkup() {}

  /** Returns the logins after an {@code @}, outside code and quotations. */
  public static List<String> listMentions(String markdown) {
    if (!markdown.contains("@")) {
      return List.of();
    }
    List<String> mentions = new ArrayList<>();
    Iterator<String> lines = markdown.lines().iterator();
    while (lines.hasNext()) {
      String line = lines.next();
      Matcher fence = FENCE.matcher(line);
      if (fence.matches()) {
        skipCodeBlock(lines, fence.group(1));
      } else if (!line.stripLeading().startsWith(">")) {
        MENTION
            .matcher(CODE_SPAN.matcher(line).replaceAll(" "))
            .results()
            .forEach(match -> mentions.add(CharMatcher.is('.').trimTrailingFrom(match.group(1))));
      }
    }
    return mentions;
  }

  private static void skipCodeBlock(Iterator<String> lines, String openingFence) {
    while (lines.hasNext()) {
      Matcher fence = FENCE.matcher(lines.next());
      if (fence.matches() && fence.group(1).startsWith(openingFence) && fence.group(2).isBlank()) {
        return;
      }
    }
  }
}

package dev.legate.server.merge.threeway;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file in the format of gitattributes(5). JGit's parser knows neither quoted patterns nor
 * byte-order marks, and matches with regular expressions that can take exponential time.
 */
record AttributesFile(List<Rule> rules, Map<String, List<Assignment>> macros) {
  private static final int MAX_LINE_LENGTH = 2047;
  private static final String MACRO_PREFIX = "[attr]";
  private static final CharMatcher BLANK = CharMatcher.anyOf(" \t\r");
  private static final Pattern BYTE_ORDER_MARK = Pattern.compile("^\\xEF\\xBB\\xBF");
  private static final Pattern NAME = Pattern.compile("[\\w.][-\\w.]*");
  private static final Pattern LINE =
      Pattern.compile(
          "(?:\"(?<quoted>(?:[^\"\\\\]|\\\\[bfnrt\"\\\\]|\\\\[0-3][0-7]{2})*+)\""
              + "|(?<plain>[^# \t\r][^ \t\r]*+))(?<assignments>.*)",
          Pattern.DOTALL);

  /** {@code value} is a text or one of the constants of {@link Attributes}. */
  record Assignment(String name, String value) {}

  record Rule(AttributePattern pattern, List<Assignment> assignments) {}

  /** Skips the lines that Git skips. {@code text} holds each byte as one character. */
  static AttributesFile parse(String text) {
    AttributesFile file = new AttributesFile(new ArrayList<>(), new HashMap<>());
    for (String line : Splitter.on('\n').split(BYTE_ORDER_MARK.matcher(text).replaceFirst(""))) {
      Matcher fields = LINE.matcher(BLANK.trimFrom(line));
      if (line.length() <= MAX_LINE_LENGTH && fields.matches()) {
        String quoted = fields.group("quoted");
        file.addLine(
            quoted == null ? fields.group("plain") : quoted.translateEscapes(),
            Splitter.on(BLANK)
                .omitEmptyStrings()
                .splitToStream(fields.group("assignments"))
                .map(AttributesFile::parseAssignment)
                .toList());
      }
    }
    return file;
  }

  private void addLine(String pattern, List<Assignment> assignments) {
    if (!assignments.stream().map(Assignment::name).allMatch(NAME.asMatchPredicate())) {
      return;
    }
    if (pattern.startsWith(MACRO_PREFIX)) {
      macros.put(pattern.substring(MACRO_PREFIX.length()), assignments);
    } else if (!pattern.startsWith("!")) {
      rules.add(new Rule(new AttributePattern(pattern), assignments));
    }
  }

  private static Assignment parseAssignment(String text) {
    List<String> parts = Splitter.on('=').limit(2).splitToList(text);
    String name = parts.getFirst();
    return switch (text.charAt(0)) {
      case '-' -> new Assignment(name.substring(1), Attributes.UNSET);
      case '!' -> new Assignment(name.substring(1), Attributes.UNSPECIFIED);
      default -> new Assignment(name, parts.size() == 1 ? Attributes.SET : parts.getLast());
    };
  }
}

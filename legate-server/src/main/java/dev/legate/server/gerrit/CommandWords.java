package dev.legate.server.gerrit;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits a command line by Gerrit's quoting rules, which are a subset of the shell's. */
final class CommandWords {
  private static final Pattern PART =
      Pattern.compile(
          "(?s)(?<space>[ \\t]++)|'(?<single>[^']*+)'|\"(?<double>(?:[^\"\\\\]++|\\\\.)*+)\"|(?<plain>(?:[^ \\t'\"\\\\]++|\\\\.?)++)");
  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(.)");

  private CommandWords() {}

  static List<String> split(String commandLine) {
    List<String> words = new ArrayList<>();
    boolean continuesWord = false;
    Matcher part = PART.matcher(commandLine);
    for (int index = 0; index < commandLine.length(); index = part.end()) {
      if (!part.region(index, commandLine.length()).lookingAt()) {
        throw new RefusedException(
            Code.INVALID, "the quote at index %d of the command is not closed".formatted(index));
      }
      if (part.group("space") == null) {
        words.add((continuesWord ? words.removeLast() : "") + unquote(part));
      }
      continuesWord = part.group("space") == null;
    }
    return words;
  }

  private static String unquote(Matcher part) {
    return part.group("single") != null
        ? part.group("single")
        : ESCAPE
            .matcher(Objects.requireNonNullElse(part.group("double"), part.group("plain")))
            .replaceAll("$1");
  }
}

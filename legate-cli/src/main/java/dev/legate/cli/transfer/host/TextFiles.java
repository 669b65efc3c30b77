package dev.legate.cli.transfer.host;

import com.google.common.base.CharMatcher;
import dev.legate.cli.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Reads the lists that an operator writes by hand. */
public final class TextFiles {
  /** A comment starts a line or follows a space, outside double quotes. */
  private static final Pattern COMMENT = Pattern.compile("^(\\s*\"[^\"]*\".*?|.*?)(?:^|\\s)#.*");

  /** Throws {@link CommandException} for a bad line. */
  public interface LineConsumer {
    void accept(String line) throws IOException;
  }

  private TextFiles() {}

  /** Passes each line to {@code consumer} without its comment, unless that leaves it blank. */
  public static void readLines(Path file, LineConsumer consumer) throws IOException {
    List<String> lines = Files.readString(file).replace("\uFEFF", "").lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      String line =
          CharMatcher.whitespace().trimFrom(COMMENT.matcher(lines.get(index)).replaceFirst("$1"));
      try {
        if (!line.isEmpty()) {
          consumer.accept(line);
        }
      } catch (CommandException e) {
        throw new CommandException("%s:%d: %s".formatted(file, index + 1, e.getMessage()), e);
      }
    }
  }
}

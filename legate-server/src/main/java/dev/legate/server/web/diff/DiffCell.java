package dev.legate.server.web.diff;

import dev.legate.server.diff.DiffLine;
import dev.legate.server.diff.DiffLine.Kind;
import dev.legate.server.diff.DiffLine.Span;
import dev.legate.server.diff.DiffLine.Terminator;
import dev.legate.server.diff.InvisibleCharacters;
import gg.jte.Content;
import gg.jte.TemplateOutput;
import org.jspecify.annotations.Nullable;

/**
 * A line of a diff, which renders as escaped text with its changed words marked.
 *
 * @param nearLfLine whether a line of the same hunk ends in LF, which makes a CRLF worth noting
 */
public record DiffCell(DiffLine line, boolean nearLfLine) implements Content {
  public String cssClass() {
    String origin = line.fromRebase() ? " rebase" : "";
    return switch (line.kind()) {
      case CONTEXT -> "";
      case ADDED -> " added" + origin;
      case DELETED -> " deleted" + origin;
    };
  }

  /** Returns what the text of a changed line does not show, or null. */
  public @Nullable String findNote() {
    if (line.kind() == Kind.CONTEXT) {
      return null;
    }
    if (line.fromRebase()) {
      return "from the rebase";
    }
    if (line.terminator() == Terminator.NONE) {
      return "no final newline";
    }
    if (line.text().startsWith("\uFEFF")) {
      return "byte-order mark";
    }
    return line.terminator() == Terminator.CRLF && nearLfLine ? "CRLF" : null;
  }

  @Override
  public void writeTo(TemplateOutput output) {
    int position = 0;
    for (Span span : line.changedSpans()) {
      writeText(output, position, span.start());
      output.writeContent("<mark>");
      writeText(output, span.start(), span.end());
      output.writeContent("</mark>");
      position = span.end();
    }
    writeText(output, position, line.text().length());
  }

  private void writeText(TemplateOutput output, int start, int end) {
    output.writeUserContent(InvisibleCharacters.revealAll(line.text().substring(start, end)));
  }
}

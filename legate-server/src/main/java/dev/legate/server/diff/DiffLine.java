package dev.legate.server.diff;

import java.util.List;

/**
 * One row of a unified diff.
 *
 * @param oldNumber the line number in the old file, or 0 for an added line
 * @param newNumber the line number in the new file, or 0 for a deleted line
 * @param text the line without its terminator
 * @param changedSpans the words of {@code text} that differ from the other side
 */
public record DiffLine(
    Kind kind,
    int oldNumber,
    int newNumber,
    String text,
    Terminator terminator,
    List<Span> changedSpans,
    boolean fromRebase) {

  /** The side or sides that have the line. */
  public enum Kind {
    CONTEXT,
    ADDED,
    DELETED
  }

  /** The bytes that end the line. */
  public enum Terminator {
    LF,
    CRLF,
    NONE
  }

  /** The UTF-16 range {@code [start, end)} of a line. */
  public record Span(int start, int end) {}
}

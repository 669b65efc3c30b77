package dev.legate.server.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;

/** Replaces keywords, which are texts between two dollar signs. */
final class KeywordOutputStream extends OutputStream {
  /** Bounds the buffer. */
  private static final int MAX_KEYWORD_BYTES = 64 << 10;

  interface Expander {
    /**
     * Writes the replacement of {@code keyword} and its dollar signs, or returns false. {@code
     * keyword} holds each byte as one character.
     */
    boolean expandKeyword(String keyword, OutputStream output) throws IOException;

    /** Sees the first bytes of a keyword that is too long to be expanded. */
    default void checkTruncatedKeyword(String start) {}
  }

  private final OutputStream output;
  private final Expander expander;
  private final StringBuilder pending = new StringBuilder();

  /** What followed the last dollar sign, if that exceeded the buffer. */
  private String truncatedKeyword = "";

  KeywordOutputStream(OutputStream output, Expander expander) {
    this.output = output;
    this.expander = expander;
  }

  @Override
  public void write(int value) throws IOException {
    if (value == '$' && !truncatedKeyword.isEmpty()) {
      expander.checkTruncatedKeyword(truncatedKeyword);
      truncatedKeyword = "";
    } else if (value != '$' && pending.length() > MAX_KEYWORD_BYTES && pending.charAt(0) == '$') {
      truncatedKeyword = pending.substring(1);
    }
    if (value == '$'
        && !pending.isEmpty()
        && pending.charAt(0) == '$'
        && expander.expandKeyword(pending.substring(1), output)) {
      pending.setLength(0);
      return;
    }
    if (value == '$' || pending.length() > MAX_KEYWORD_BYTES) {
      writePending();
    }
    pending.append((char) (value & 0xff));
  }

  @Override
  public void close() throws IOException {
    writePending();
    output.close();
  }

  private void writePending() throws IOException {
    output.write(pending.toString().getBytes(ISO_8859_1));
    pending.setLength(0);
  }
}

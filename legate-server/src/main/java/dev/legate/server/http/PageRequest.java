package dev.legate.server.http;

/**
 * The {@code page} and {@code per_page} parameters of a request.
 *
 * @param number the page number, from 1
 */
public record PageRequest(int number, int size) {
  static final int DEFAULT_SIZE = 30;
  static final int MAX_SIZE = 100;

  /** Keeps {@link #offset} and the end of the page within an {@code int}. */
  static final int MAX_NUMBER = Integer.MAX_VALUE / MAX_SIZE - 1;

  /** Returns the index of the page's first item. */
  public int offset() {
    return (number - 1) * size;
  }
}

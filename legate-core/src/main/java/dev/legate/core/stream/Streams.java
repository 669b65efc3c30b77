package dev.legate.core.stream;

/** Names the streams of a project. */
public final class Streams {
  private Streams() {}

  /** Returns the sequence number that precedes the first record of {@code stream}. */
  public static long getBase(String stream) {
    return 0;
  }

  public static String getSite(String stream) {
    return stream;
  }
}

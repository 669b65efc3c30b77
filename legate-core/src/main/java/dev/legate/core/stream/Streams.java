package dev.legate.core.stream;

import dev.legate.core.proto.ProjectRecordOrBuilder;
import dev.legate.core.site.Incarnations;

/**
 * Names the streams of a site. Each incarnation has its own, with its own range of sequence
 * numbers, so an origin and a sequence number identify a record even across restores.
 */
public final class Streams {
  private static final int POSITION_BITS = 40;
  private static final char SEPARATOR = '#';

  private Streams() {}

  public static String getName(ProjectRecordOrBuilder record) {
    return getName(record.getOrigin(), record.getSequence());
  }

  /** Returns the stream of {@code site} that has the record numbered {@code sequence}. */
  public static String getName(String site, long sequence) {
    return getNameOfIncarnation(site, Incarnations.fromOrdinal((int) (sequence >> POSITION_BITS)));
  }

  public static String getNameOfIncarnation(String site, int incarnation) {
    return Incarnations.toOrdinal(incarnation) == 0 ? site : site + SEPARATOR + incarnation;
  }

  public static String getSite(String stream) {
    int index = stream.indexOf(SEPARATOR);
    return index < 0 ? stream : stream.substring(0, index);
  }

  /** Returns the sequence number that precedes the first record of {@code stream}. */
  public static long getBase(String stream) {
    int index = stream.indexOf(SEPARATOR);
    return index < 0
        ? 0
        : (long) Incarnations.toOrdinal(Integer.parseInt(stream.substring(index + 1)))
            << POSITION_BITS;
  }
}

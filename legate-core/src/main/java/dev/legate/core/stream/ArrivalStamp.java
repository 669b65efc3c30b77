package dev.legate.core.stream;

import dev.legate.core.proto.Command;

/**
 * This site's time and catalog version when a peer delivered a record. The record precedes every
 * later change of the catalog at this site, whatever the clocks say.
 */
public record ArrivalStamp(long timeMillis, long catalogVersion) {
  /** The stamp of a record that no peer delivered. */
  public static final ArrivalStamp NONE = new ArrivalStamp(0, 0);

  public static ArrivalStamp of(Command delivery) {
    return new ArrivalStamp(delivery.getArrivalMillis(), delivery.getCatalogVersion());
  }
}

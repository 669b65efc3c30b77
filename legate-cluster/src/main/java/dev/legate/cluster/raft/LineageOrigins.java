package dev.legate.cluster.raft;

import dev.legate.cluster.proto.LineageOrigin;
import dev.legate.storage.LogPosition;

/** The lineages that a {@link LineageOrigin} names as abandoned. */
public final class LineageOrigins {
  private LineageOrigins() {}

  public static boolean hasAbandoned(LineageOrigin origin, long lineage) {
    return lineage != 0
        && (origin.getAbandonedLineage() == lineage
            || origin.getEarlierAbandonedLineagesList().contains(lineage));
  }

  /** Returns the origin of the successor of {@code lineage}, whose own is {@code origin}. */
  static LineageOrigin createSuccessor(LineageOrigin origin, long lineage, LogPosition lastEntry) {
    // An interrupted recovery may have appended the new lineage's first entry already.
    if (origin.getAbandonedLineage() == lineage) {
      return origin;
    }
    LineageOrigin.Builder successor =
        LineageOrigin.newBuilder()
            .setAbandonedLineage(lineage)
            .setForkTerm(lastEntry.term())
            .setForkIndex(lastEntry.index())
            .addAllEarlierAbandonedLineages(origin.getEarlierAbandonedLineagesList());
    if (origin.getAbandonedLineage() != 0) {
      successor.addEarlierAbandonedLineages(origin.getAbandonedLineage());
    }
    return successor.build();
  }
}

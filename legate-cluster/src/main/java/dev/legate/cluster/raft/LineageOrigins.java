package dev.legate.cluster.raft;

import dev.legate.cluster.proto.LineageOrigin;

/** The lineages that a {@link LineageOrigin} names as abandoned. */
public final class LineageOrigins {
  private LineageOrigins() {}

  public static boolean hasAbandoned(LineageOrigin origin, long lineage) {
    return lineage != 0
        && (origin.getAbandonedLineage() == lineage
            || origin.getEarlierAbandonedLineagesList().contains(lineage));
  }

  /** Returns the origin of the successor of {@code lineage}, whose own is {@code origin}. */
  static LineageOrigin createSuccessor(LineageOrigin origin, long lineage) {
    LineageOrigin.Builder successor =
        LineageOrigin.newBuilder()
            .setAbandonedLineage(lineage)
            .addAllEarlierAbandonedLineages(origin.getEarlierAbandonedLineagesList());
    if (origin.getAbandonedLineage() != 0 && origin.getAbandonedLineage() != lineage) {
      successor.addEarlierAbandonedLineages(origin.getAbandonedLineage());
    }
    return successor.build();
  }
}

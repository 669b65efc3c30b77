package dev.legate.core.rescue;

import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.RecordParts;
import dev.legate.core.stream.Records;
import dev.legate.core.stream.Streams;
import dev.legate.core.stream.VersionVectors;
import java.util.ArrayList;
import java.util.List;

/**
 * The records that a copy with orphans has in common with the primary. The copy that replaces it
 * applies them from the former log, so that the link carries only what follows the fork.
 */
public final class SharedHistory {
  private SharedHistory() {}

  /** Returns whether {@code log} can supply every record from the project's first. */
  public static boolean isComplete(LogView log) {
    return log.getApplied().getHeadsCount() > 0
        && !log.needsSnapshot(VersionVector.getDefaultInstance());
  }

  /**
   * Returns the last record of each stream that both {@code log} and {@code other} include, with
   * the hash that it has in {@code log}, or none if it is not indexed.
   */
  public static VersionVector findCommonHeads(LogView log, VersionVector other) {
    VersionVector.Builder heads = VersionVector.newBuilder();
    VersionVectors.intersect(log.getApplied(), other)
        .getHeadsMap()
        .forEach((stream, common) -> {
          if (common.getSequence() > Streams.getBase(stream)) {
            StreamHead.Builder head = common.toBuilder();
            log.findIndexEntry(Streams.getSite(stream), common.getSequence())
                .ifPresent(entry -> head.setHash(entry.getHash()));
            heads.putHeads(stream, head.build());
          }
        });
    return heads.build();
  }

  /**
   * Returns whether {@code log} has the primary's records through {@code primaryHeads}, which the
   * primary has computed with {@link #findCommonHeads}. Each hash covers its stream's earlier
   * records.
   */
  public static boolean matchesPrimary(LogView log, VersionVector primaryHeads) {
    return primaryHeads.getHeadsMap().values().stream().noneMatch(head -> head.getHash().isEmpty())
        && findCommonHeads(log, primaryHeads).equals(primaryHeads);
  }

  /**
   * Returns the commands that apply {@code logged} as if {@code primary} had delivered it. The last
   * one names the objects that the copy must have.
   */
  public static List<Command.Builder> planDelivery(
      LoggedRecord logged, String primary, long pruneEpoch) {
    List<Command.Builder> commands = new ArrayList<>();
    RecordParts.split(logged, RecordParts.PART_BYTES)
        .forEach(part -> commands.add(Command.newBuilder().setStoreRecordPart(part)));
    Command.Builder delivery =
        Command.newBuilder()
            .setApplyRecord(
                RecordParts.describeDelivery(logged, RecordParts.PART_BYTES).setSender(primary));
    ObjectPayload objects = Records.referToObjects(logged.record());
    if (objects.getSerializedSize() > 0) {
      delivery.setObjects(objects.toBuilder().setPruneEpoch(pruneEpoch));
    }
    commands.add(delivery);
    return commands;
  }
}

package dev.legate.core.rescue;

import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.StreamIndexEntry;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.Streams;
import dev.legate.core.stream.VersionVectors;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * Where a site's copy of a project diverges from the primary's history.
 *
 * @param shared the records that both have
 * @param primary the records that the primary has applied
 */
public record Fork(VersionVector shared, VersionVector primary) {
  /** The fork of a project that the primary's history does not have. */
  public static final Fork AT_START =
      new Fork(VersionVector.getDefaultInstance(), VersionVector.getDefaultInstance());

  /**
   * Compares {@code copy} with the primary's history.
   *
   * @param primaryHasRecord calls {@link #hasRecord} at the primary, with a stream and its head
   */
  public static Fork find(
      LogView copy, VersionVector primary, BiPredicate<String, StreamHead> primaryHasRecord) {
    VersionVector.Builder shared = VersionVector.newBuilder();
    for (String stream : copy.getApplied().getHeadsMap().keySet()) {
      long low = Streams.getBase(stream);
      long high =
          Math.min(copy.getAppliedSequence(stream), VersionVectors.getSequence(primary, stream));
      // The hashes differ only after a rollback that the witness missed, so the search starts high.
      for (long middle = high; low < high; middle = high - (high - low) / 2) {
        StreamHead.Builder head = StreamHead.newBuilder().setSequence(middle);
        findHash(copy, stream, middle).ifPresent(head::setHash);
        StreamHead primaryHead = VersionVectors.getHead(primary, stream);
        if (head.getHash().isEmpty()
            || head.build().equals(primaryHead)
            || primaryHasRecord.test(stream, head.build())) {
          low = middle;
        } else {
          high = middle - 1;
        }
      }
      shared.putHeads(stream, StreamHead.newBuilder().setSequence(low).build());
    }
    return new Fork(shared.build(), primary);
  }

  /** Returns the records that {@code primary} has applied, or rescued before format version 6. */
  public static VersionVector getReceived(ProjectView primary) {
    VersionVector received = primary.log().getApplied();
    for (SiteState member : primary.state().getSitesList()) {
      StreamHead rescued = StreamHead.newBuilder().setSequence(member.getRescuedSequence()).build();
      received = VersionVectors.advance(received, member.getName(), rescued);
    }
    return received;
  }

  /** Returns whether {@code primary} has the record. A trimmed record counts as equal. */
  public static boolean hasRecord(ProjectView primary, String stream, StreamHead head) {
    return head.getSequence() <= VersionVectors.getSequence(getReceived(primary), stream)
        && findHash(primary.log(), stream, head.getSequence())
            .map(head.getHash()::equals)
            .orElse(true);
  }

  /** Returns how many of the records that {@code copy} has applied are orphans. */
  public long countOrphans(LogView copy) {
    return VersionVectors.countUncovered(shared, copy.getApplied());
  }

  public boolean isAtStart() {
    return VersionVectors.covers(VersionVector.getDefaultInstance(), shared);
  }

  boolean isOrphan(String site, long sequence) {
    return !VersionVectors.covers(shared, site, sequence);
  }

  private static Optional<ByteString> findHash(LogView log, String stream, long sequence) {
    StreamHead head = VersionVectors.getHead(log.getApplied(), stream);
    return head.getSequence() == sequence && !head.getHash().isEmpty()
        ? Optional.of(head.getHash())
        : log.findIndexEntry(Streams.getSite(stream), sequence).map(StreamIndexEntry::getHash);
  }
}

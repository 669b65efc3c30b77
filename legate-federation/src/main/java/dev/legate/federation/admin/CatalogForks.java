package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import dev.legate.cluster.SiteLog;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.StreamIndexEntry;
import dev.legate.core.stream.LogView;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.site.LocalSite;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds where a replica's history of the catalog diverges from the primary's. */
final class CatalogForks {
  // Each takes the sequence number and hash of a record, in the caller's stream or the primary's.
  private static final SiteMethod<StreamHead, BoolValue> HAS_REPLICA_RECORD =
      new SiteMethod<>("HasCatalogRecord", StreamHead.parser(), BoolValue.parser());
  private static final SiteMethod<StreamHead, BoolValue> HAS_PRIMARY_RECORD =
      new SiteMethod<>("HasPrimaryCatalogRecord", StreamHead.parser(), BoolValue.parser());

  private final LocalSite site;
  private final SiteLog cluster;
  private final SiteTransport transport;

  CatalogForks(LocalSite site, SiteLog cluster, SiteTransport transport) {
    this.site = site;
    this.cluster = cluster;
    this.transport = transport;
    transport.register(
        HAS_REPLICA_RECORD, Callers.PEERS, (peer, _, head) -> BoolValue.of(hasRecord(peer, head)));
    transport.register(
        HAS_PRIMARY_RECORD,
        Callers.PEERS,
        (_, _, head) -> BoolValue.of(hasRecord(site.name(), head)));
  }

  /**
   * Returns the last sequence number that both histories share in the stream of {@code origin},
   * which is this site or the primary. The outbox cannot tell, because a rollback of either site
   * invalidates its acknowledgements.
   */
  long findCommonSequence(LogView log, String origin) {
    long low = 0;
    long high = log.getAppliedSequence(origin);
    while (low < high) {
      long middle = high - (high - low) / 2;
      StreamHead.Builder head = StreamHead.newBuilder().setSequence(middle);
      findHash(log, origin, middle).ifPresent(head::setHash);
      if (transport
          .openRoute(site.topology().getPrimary(), CATALOG_ID)
          .send(origin.equals(site.name()) ? HAS_REPLICA_RECORD : HAS_PRIMARY_RECORD, head.build())
          .getValue()) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Compares only the sequence number if either site has trimmed the record. */
  private boolean hasRecord(String origin, StreamHead head) {
    LogView log = cluster.syncCatalog().log();
    return head.getSequence() <= log.getAppliedSequence(origin)
        && (head.getHash().isEmpty()
            || findHash(log, origin, head.getSequence()).map(head.getHash()::equals).orElse(true));
  }

  private static Optional<ByteString> findHash(LogView log, String origin, long sequence) {
    return log.findIndexEntry(origin, sequence)
        .map(StreamIndexEntry::getHash)
        .or(() -> findUnindexedHash(log, origin, sequence));
  }

  /** The stream index omits the records that arrived with a snapshot. */
  private static Optional<ByteString> findUnindexedHash(LogView log, String origin, long sequence) {
    List<ByteString> hashes = new ArrayList<>();
    log.scanBackward(
        Long.MAX_VALUE,
        logged -> {
          if (logged.record().getOrigin().equals(origin)
              && logged.record().getSequence() == sequence) {
            hashes.add(logged.computeHead().getHash());
          }
          return hashes.isEmpty();
        });
    return hashes.stream().findFirst();
  }
}

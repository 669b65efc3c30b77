package dev.legate.federation;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Replication status of a whole site.
 *
 * @param stoppedStreams projects that no longer replicate and need an operator
 * @param cutRefusalsByKind the writes that the running nodes have refused because of a cut
 */
public record SiteStatus(
    String site,
    boolean primary,
    SiteRole role,
    List<Peer> peers,
    List<StoppedStream> stoppedStreams,
    Map<String, Long> cutRefusalsByKind) {

  /** Returns an upper bound of the age of the oldest record that no other site has. */
  public Duration getUnreplicatedAge() {
    return peers.stream().map(Peer::lag).min(Comparator.naturalOrder()).orElse(Duration.ZERO);
  }

  /**
   * What this site has yet to deliver to one peer, and how fast it does.
   *
   * @param lag the age of the oldest pending record
   * @param largestBacklogs by project ID, the pending bytes of the few projects with the most
   * @param stalls by project ID, why a stream makes no progress although the link is up
   * @param tunnelSite a third site through which some node reaches the peer
   */
  public record Peer(
      PeerState link,
      long pendingRecords,
      long pendingBytes,
      long pendingProjects,
      double recordsPerSecond,
      double bytesPerSecond,
      Duration lag,
      Map<Long, Long> largestBacklogs,
      Map<Long, String> stalls,
      Optional<String> tunnelSite) {

    /** Returns the time to drain at the current rates, or empty if the outbox is not draining. */
    public Optional<Duration> estimateTimeRemaining() {
      if (pendingRecords == 0) {
        return Optional.of(Duration.ZERO);
      }
      if (!link.connected() || bytesPerSecond < 1 || !stalls.isEmpty()) {
        return Optional.empty();
      }
      return Optional.of(Duration.ofSeconds((long) Math.ceil(pendingBytes / bytesPerSecond)));
    }
  }

  /** A project whose stream stopped, with the violated invariant. */
  public record StoppedStream(long projectId, String reason) {}
}

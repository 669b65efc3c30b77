package dev.legate.federation.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.OutboxState;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.ref.RefView;
import dev.legate.core.stream.Divergence;
import dev.legate.core.stream.LogRetention;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.DigestRequest;
import dev.legate.federation.proto.ProjectDigest;
import java.util.Optional;
import java.util.function.Predicate;

/** What a site does with a peer's digest of one project, and what it answers. It does no I/O. */
public final class Handshake {
  private Handshake() {}

  /**
   * Asks a peer for all that this site lacks. The primary first grants number blocks to {@code
   * incarnation}.
   */
  static DigestRequest requestRewind(int incarnation) {
    return DigestRequest.newBuilder().setRewind(true).setNewIncarnation(incarnation).build();
  }

  /**
   * Returns whether a recovering site must refuse {@code request}, because the caller has not yet
   * fenced its lost incarnation. The caller could otherwise end its own recovery, and then receive
   * its lost records in a late delivery of that incarnation.
   */
  public static boolean awaitsFence(
      DigestRequest request, boolean needsIncarnation, int incarnation) {
    return request.hasKnownIncarnation()
        && (needsIncarnation || request.getKnownIncarnation() < incarnation);
  }

  /** Returns the command that stops a divergent project, or requeues records that the peer lost. */
  public static Optional<Acknowledge> planCheck(
      ProjectView view, DigestRequest request, ProjectDigest peerDigest, boolean recovering) {
    // A frozen copy exchanges no records, and its digest can arrive after the copy was replaced.
    if (peerDigest.getStreamFault().equals(LogRetention.FROZEN_FAULT)) {
      return Optional.empty();
    }
    OutboxState outbox = view.log().getOutbox(request.getPeer());
    // Before format 5, an outbox could be empty although the peer lacked records.
    VersionVector acknowledged =
        outbox.getPendingRecords() == 0
            ? VersionVectors.merge(outbox.getAcknowledged(), view.log().getApplied())
            : outbox.getAcknowledged();
    return Optional.of(
            Acknowledge.newBuilder()
                .setPeer(request.getPeer())
                .setApplied(peerDigest.getApplied())
                .setRecovering(recovering)
                .setRewind(
                    request.getRewind()
                        && !VersionVectors.covers(peerDigest.getApplied(), acknowledged))
                .build())
        .filter(acknowledge ->
            acknowledge.getRewind() || Divergence.find(view, acknowledge).isPresent());
  }

  /** Returns whether {@code peerDigest} has a record of this site that {@code view} lacks. */
  static boolean provesRollback(ProjectView view, ProjectDigest peerDigest) {
    Acknowledge.Builder ownStream = Acknowledge.newBuilder();
    ownStream
        .getAppliedBuilder()
        .putHeads(view.site(), VersionVectors.getHead(peerDigest.getApplied(), view.site()));
    return Divergence.find(view, ownStream.build()).isPresent();
  }

  public static ProjectDigest computeDigest(ProjectView view, DigestRequest request) {
    LogState log = view.log().state();
    return ProjectDigest.newBuilder()
        .setProjectId(view.projectId())
        .setApplied(log.getApplied())
        .setAcknowledged(view.log().getOutbox(request.getPeer()).getAcknowledged())
        .setIncarnation(view.findSite(view.site()).map(SiteState::getIncarnation).orElse(0))
        .setStreamFault(log.getStreamFault())
        .setRolledBack(log.getRolledBack())
        .setSnapshotIncomplete(log.getNextSnapshotChunk() > 0)
        .setRefChecksum(
            request.getScanRefs() ? hashRefs(view.refs()) : view.state().getRefChecksum())
        .build();
  }

  private static ByteString hashRefs(RefView refs) {
    Hasher hasher = Hashing.sha256().newHasher();
    Predicate<RefState> addRef =
        ref -> {
          hasher
              .putString(ref.getName() + " " + ref.getObjectId(), UTF_8)
              .putLong(ref.getVersion());
          return true;
        };
    refs.scan("", addRef);
    refs.scanReviewRefs("", addRef);
    return ByteString.copyFrom(hasher.hash().asBytes());
  }
}

package dev.legate.federation.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.RefState;
import dev.legate.core.ref.RefView;
import dev.legate.core.stream.Divergence;
import dev.legate.federation.proto.DigestRequest;
import dev.legate.federation.proto.ProjectDigest;
import java.util.Optional;
import java.util.function.Predicate;

/** What a site does with a peer's digest of one project, and what it answers. It does no I/O. */
public final class Handshake {
  private Handshake() {}

  /** Returns the command that stops a project whose history differs from the peer's. */
  public static Optional<Acknowledge> planCheck(
      ProjectView view, int incarnation, String peer, ProjectDigest peerDigest) {
    return Optional.of(
            Acknowledge.newBuilder().setPeer(peer).setApplied(peerDigest.getApplied()).build())
        .filter(_ -> !peerDigest.getUnadmitted() && view.isAdmitted(incarnation))
        .filter(acknowledge -> Divergence.find(view, acknowledge).isPresent());
  }

  public static ProjectDigest computeDigest(
      ProjectView view, int incarnation, DigestRequest request) {
    LogState log = view.log().state();
    return ProjectDigest.newBuilder()
        .setProjectId(view.projectId())
        .setApplied(log.getApplied())
        .setAcknowledged(view.log().getConfirmed(request.getPeer()))
        .setUnadmitted(view.exists() && !view.isAdmitted(incarnation))
        .setWithoutMembership(log.getMinMembershipId() > 0 && view.findOwnMembership().isEmpty())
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

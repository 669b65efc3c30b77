package dev.legate.storage;

import dev.legate.storage.proto.PackInfo;
import dev.legate.storage.proto.PackOffer;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/** Reaches the node that computes a project's full repacks for the other copies in its site. */
public interface RepackSource {
  /** Returns that node, or empty if it is this one. */
  Optional<Peer> findPeer(int shardId, long projectId);

  /** Another node's copy of one project. */
  interface Peer {
    /**
     * Returns the result of the peer's {@link ProjectObjects#offerPacks}. The peer has first
     * applied all that this copy had, and this copy has afterwards applied all that the peer had.
     */
    PackOffer requestOffer(long minimumObjectCount) throws IOException;

    InputStream openPack(PackInfo pack) throws IOException;
  }
}

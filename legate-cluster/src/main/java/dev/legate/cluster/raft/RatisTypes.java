package dev.legate.cluster.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.legate.storage.LogPosition;
import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeer;

/** Conversions between Ratis's types and ours. */
final class RatisTypes {
  private RatisTypes() {}

  static LogPosition getPosition(LogEntryProto entry) {
    return new LogPosition(entry.getTerm(), entry.getIndex());
  }

  /** Returns the application's content, which is empty for Raft's own entries. */
  static ByteString getContent(LogEntryProto entry) {
    return UnsafeByteOperations.unsafeWrap(
        entry.getStateMachineLogEntry().getLogData().toByteArray());
  }

  /** Peers carry no address: the transport resolves names, so an address can change. */
  static List<RaftPeer> toPeers(List<String> nodes) {
    return nodes.stream().map(node -> RaftPeer.newBuilder().setId(node).build()).toList();
  }

  static List<String> toNodeNames(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> peer.getId().toString()).toList();
  }
}

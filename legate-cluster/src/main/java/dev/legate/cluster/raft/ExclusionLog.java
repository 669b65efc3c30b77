package dev.legate.cluster.raft;

import com.google.protobuf.WireFormat;
import dev.legate.cluster.proto.CommandBatch;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/** Finds the last {@link Exclusion} in a member's log, and applies it to what the member sends. */
final class ExclusionLog {
  /** The first byte of an entry whose only field is the exclusion. */
  private static final int EXCLUSION_TAG =
      (CommandBatch.EXCLUSION_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  record LogEnd(TermIndex lastEntry, Exclusion exclusion) {}

  private final String self;
  private final LogApplier applier;
  private final RatisStateMachine stateMachine;
  private volatile @Nullable LogEnd cachedEnd;
  private volatile boolean overridden;

  /**
   * Reads the log of {@code stateMachine}, once that has started.
   *
   * @param overridden an operator declared a member lost, so the present exclusion may be of the
   *     only other member that is left
   */
  ExclusionLog(
      String self, LogApplier applier, RatisStateMachine stateMachine, boolean overridden) {
    this.self = self;
    this.applier = applier;
    this.stateMachine = stateMachine;
    this.overridden = overridden;
  }

  static byte[] encodeEntry(Exclusion exclusion) {
    return CommandBatch.newBuilder().setExclusion(exclusion).build().toByteArray();
  }

  /** Must be called after the entries to be sent were read. */
  void requireEntriesPermitted(String follower) throws IOException {
    if (!ExclusionRules.permitsEntries(readEnd().exclusion(), follower) && !overridden) {
      throw new IOException(follower + " is excluded");
    }
  }

  void requireVoteRequestPermitted(String voter) throws IOException {
    Exclusion exclusion = readEnd().exclusion();
    if (!ExclusionRules.permitsVoteRequest(exclusion, self, voter) && !overridden) {
      throw new IOException(exclusion.getMember() + " is excluded");
    }
  }

  LogEnd readEnd() throws IOException {
    try {
      Optional<LogEnd> end;
      do {
        end = tryReadEnd(stateMachine.getDivision().getRaftLog());
      } while (end.isEmpty());
      cachedEnd = end.get();
      if (overridden && end.get().exclusion().getMember().isEmpty()) {
        overridden = false;
      }
      return end.get();
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new IOException("the Raft log is closed", e);
    }
  }

  /** Returns empty if the log was truncated or purged meanwhile. */
  private Optional<LogEnd> tryReadEnd(RaftLog log) throws IOException {
    LogEnd cached = cachedEnd;
    LogPosition applied = applier.getAppliedPosition();
    LogEnd start =
        new LogEnd(TermIndex.valueOf(applied.term(), applied.index()), applier.getExclusion());
    TermIndex lastEntry = log.getLastEntryTermIndex();
    if (lastEntry == null || lastEntry.getIndex() <= applied.index()) {
      return Optional.of(start);
    }
    if (cached != null && cached.lastEntry().equals(lastEntry)) {
      return Optional.of(cached);
    }
    if (cached != null
        && cached.lastEntry().getIndex() > applied.index()
        && cached.lastEntry().getIndex() < lastEntry.getIndex()
        && log.contains(cached.lastEntry())) {
      start = cached;
    }
    Exclusion exclusion = start.exclusion();
    for (long index = start.lastEntry().getIndex() + 1; index <= lastEntry.getIndex(); index++) {
      LogEntryProto entry = log.get(index);
      if (entry == null) {
        if (log.getStartIndex() > applier.getAppliedPosition().index() + 1) {
          throw new IOException("the Raft log lacks the unapplied entry " + index);
        }
        return Optional.empty();
      }
      var content = entry.getStateMachineLogEntry().getLogData();
      if (!content.isEmpty() && content.byteAt(0) == EXCLUSION_TAG) {
        exclusion = CommandBatch.parseFrom(content.asReadOnlyByteBuffer()).getExclusion();
      }
    }
    return log.contains(lastEntry)
        ? Optional.of(new LogEnd(lastEntry, exclusion))
        : Optional.empty();
  }
}

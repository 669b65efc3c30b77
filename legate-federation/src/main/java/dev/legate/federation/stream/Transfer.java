package dev.legate.federation.stream;

import dev.legate.core.proto.RecordPart;
import dev.legate.core.proto.StoredFile;
import java.util.List;

/** The state of one file, or of the parts of one record, that a delivery needs at the peer. */
final class Transfer {
  /** An effect, and the bytes that it sends. */
  record Piece(Effect effect, long byteCount) {}

  private final long projectId;
  private final StoredFile file;
  private final List<RecordPart> parts;

  /** In bytes for a file, and in parts for a record. */
  private final long endOffset;

  private long nextOffset;
  private long storedOffset = -1;
  private boolean started;
  private int inFlightCount;

  private Transfer(long projectId, StoredFile file, List<RecordPart> parts, long endOffset) {
    this.projectId = projectId;
    this.file = file;
    this.parts = parts;
    this.endOffset = endOffset;
  }

  static Transfer ofFile(long projectId, StoredFile file) {
    return new Transfer(projectId, file, List.of(), file.getSize());
  }

  static Transfer ofParts(long projectId, List<RecordPart> parts) {
    return new Transfer(projectId, StoredFile.getDefaultInstance(), parts, parts.size());
  }

  String getContentId() {
    return file.getSha256();
  }

  boolean isSent() {
    return started && nextOffset >= endOffset;
  }

  /** Returns whether the first piece has left, and the peer has yet to say how much it has. */
  boolean isAwaitingOffset() {
    return started && storedOffset < 0;
  }

  /** A file is stored from its start on. Parts are stored in any order. */
  boolean isStored() {
    return storedOffset >= endOffset && (parts.isEmpty() || inFlightCount == 0);
  }

  /** Returns whether every piece was answered, and the peer still lacks some content. */
  boolean hasFailed() {
    return isSent() && inFlightCount == 0 && !isStored();
  }

  /** Starts at offset 0 without asking, which saves a round trip. */
  Piece takePiece(int chunkBytes, boolean backlog) {
    started = true;
    inFlightCount++;
    if (!parts.isEmpty()) {
      RecordPart part = parts.get((int) nextOffset++);
      return new Piece(new Effect.SendPart(projectId, part), part.getData().size());
    }
    int length = (int) Math.min(chunkBytes, endOffset - nextOffset);
    nextOffset += length;
    return new Piece(
        new Effect.SendChunk(projectId, file, nextOffset - length, length, backlog), length);
  }

  /** Skips ahead if the peer has more from an earlier attempt. */
  void recordStored(long offset) {
    inFlightCount--;
    storedOffset = Math.max(storedOffset, offset);
    nextOffset = Math.max(nextOffset, offset);
  }
}

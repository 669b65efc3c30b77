package dev.legate.storage.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.storage.admission.Reservation;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.pack.EntryHeader;
import dev.legate.storage.pack.PackFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.Inflater;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.util.sha1.Sha1CollisionException;

/**
 * Reads a pack into a {@link StagedPack}. Whole objects are hashed as they arrive and deltas are
 * resolved afterwards. The heap that it needs grows with neither their number nor their sizes.
 */
public final class PackReceiver {

  /** Sees each commit, tree and tag once. */
  public interface ObjectListener {
    void onObject(ObjectId id, int type, byte[] content) throws IOException;
  }

  /** A buffer doubles as it grows, and is copied at the end. */
  private static final int BUFFERED_COPY_COUNT = 3;

  private final PackInput input;
  private final Reservation reservation;
  private final StagedPack pack;
  private final Inflater inflater;
  private final ObjectListener listener;
  private final ObjectHasher hasher;
  private final byte[] buffer = new byte[8 << 10];

  private PackReceiver(
      PackInput input,
      StagedPack pack,
      Inflater inflater,
      Reservation reservation,
      ObjectListener listener) {
    this.reservation = reservation;
    this.input = input;
    this.pack = pack;
    this.inflater = inflater;
    this.listener = listener;
    hasher = new ObjectHasher(pack.getCollisionCheck());
  }

  /**
   * Reads one pack of at most {@code maxBytes}, taking missing delta bases from {@code store}.
   *
   * @throws RefusedException if the pack is malformed or exceeds a limit
   */
  public static void receive(
      StagedPack pack,
      ObjectReader store,
      InputStream stream,
      long maxBytes,
      ObjectListener listener)
      throws IOException {

    try (var inflater = new Inflater();
        var deltas = new PendingDeltas(pack.getDisk());
        Reservation reservation = pack.getTask().newReservation()) {
      var receiver =
          new PackReceiver(
              new PackInput(stream, pack.getData(), maxBytes),
              pack,
              inflater,
              reservation,
              listener);
      var resolver = new DeltaResolver(pack, deltas, inflater, receiver.hasher, listener);
      receiver.readEntries(deltas);
      resolver.resolveAll(store);

    } catch (CorruptDataException | Sha1CollisionException e) {
      throw new RefusedException(Code.INVALID, "invalid pack: " + e.getMessage());
    }
  }

  static void requireParsableSize(int type, long size) {
    if (type != OBJ_BLOB && size > PackFormat.MAX_IN_MEMORY_BYTES) {
      throw new RefusedException(
          Code.INVALID,
          "a %s of %d bytes exceeds the limit of %d bytes"
              .formatted(Constants.typeString(type), size, PackFormat.MAX_IN_MEMORY_BYTES));
    }
  }

  private void readEntries(PendingDeltas deltas) throws IOException {
    for (long remaining = readHeader(); remaining > 0; remaining--) {
      long offset = input.beginEntry();
      EntryHeader header = EntryHeader.parse(input);
      inflater.reset();
      if (header.isDelta()) {
        inflate(header.inflatedSize(), OutputStream.nullOutputStream(), 0);
        deltas.addDelta(header, input.endEntry(offset));
      } else {
        readWholeObject(offset, header.type(), header.inflatedSize());
      }
    }
    input.verifyTrailer();
  }

  /** Returns the number of entries. */
  private long readHeader() throws IOException {
    if (input.readInt() != PackFormat.SIGNATURE) {
      throw new CorruptDataException("the signature is not PACK");
    }
    int version = input.readInt();
    if (version != 2 && version != 3) {
      throw new CorruptDataException("unsupported version %d", version);
    }
    return Integer.toUnsignedLong(input.readInt());
  }

  private void readWholeObject(long offset, int type, long size) throws IOException {
    requireParsableSize(type, size);
    hasher.begin(type, size);
    if (type == OBJ_BLOB && size > LfsPointer.MAX_BYTES) {
      inflate(size, hasher, 0);
      pack.add(new StagedObject(hasher.finish(), type, input.endEntry(offset), null), size);
      return;
    }
    // Grows with the content, because the declared size may never arrive.
    var output = new ByteArrayOutputStream((int) Math.min(size, buffer.length));
    inflate(size, output, BUFFERED_COPY_COUNT);
    byte[] content = output.toByteArray();
    hasher.write(content);
    ObjectId id = hasher.finish();
    if (type != OBJ_BLOB) {
      listener.onObject(id, type, content);
    }
    pack.add(new StagedObject(id, type, input.endEntry(offset), null), size);
    if (type == OBJ_BLOB) {
      pack.markIfLfsPointer(id, content);
    }
  }

  private void inflate(long expectedSize, OutputStream output, int heapBytesPerByte)
      throws IOException {
    long size = 0;
    int count;
    while (size <= expectedSize
        && (count = input.inflate(inflater, buffer, 0, buffer.length)) > 0) {
      size += count;
      reservation.growTo(heapBytesPerByte * size);
      pack.reserveBuffers();
      output.write(buffer, 0, count);
    }
    if (size != expectedSize) {
      throw new CorruptDataException(
          "an entry does not inflate to its declared size %d", expectedSize);
    }
  }
}

package dev.legate.storage.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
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
 * resolved afterwards. Memory grows with the number of objects, never with their sizes.
 */
public final class PackReceiver {

  /** Sees each commit, tree and tag once. */
  public interface ObjectListener {
    void onObject(ObjectId id, int type, byte[] content) throws IOException;

    /** Is called before the first entry is read, and may refuse the pack. */
    default void onHeader(long objectCount) throws IOException {}
  }

  private final PackInput input;
  private final StagedPack pack;
  private final Inflater inflater;
  private final ObjectListener listener;
  private final ObjectHasher hasher = new ObjectHasher();
  private final byte[] buffer = new byte[8 << 10];

  private PackReceiver(
      PackInput input, StagedPack pack, Inflater inflater, ObjectListener listener) {
    this.input = input;
    this.pack = pack;
    this.inflater = inflater;
    this.listener = listener;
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

    try (var inflater = new Inflater()) {
      var receiver =
          new PackReceiver(
              new PackInput(stream, pack.getData(), maxBytes), pack, inflater, listener);
      var resolver = new DeltaResolver(pack, pack.getDisk(), inflater, receiver.hasher, listener);
      receiver.readEntries(resolver);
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

  private void readEntries(DeltaResolver resolver) throws IOException {
    for (long remaining = readHeader(); remaining > 0; remaining--) {
      long offset = input.beginEntry();
      EntryHeader header = EntryHeader.parse(input);
      inflater.reset();
      if (header.isDelta()) {
        inflate(header.inflatedSize(), OutputStream.nullOutputStream());
        resolver.addDelta(header, input.endEntry(offset));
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
    long count = Integer.toUnsignedLong(input.readInt());
    listener.onHeader(count);
    return count;
  }

  private void readWholeObject(long offset, int type, long size) throws IOException {
    requireParsableSize(type, size);
    hasher.begin(type, size);
    ObjectId id;
    if (type == OBJ_BLOB) {
      inflate(size, hasher);
      id = hasher.finish();
    } else {
      var output = new ByteArrayOutputStream((int) size);
      inflate(size, output);
      byte[] content = output.toByteArray();
      hasher.write(content);
      id = hasher.finish();
      listener.onObject(id, type, content);
    }
    pack.add(new StagedObject(id, type, size, input.endEntry(offset), null));
  }

  private void inflate(long expectedSize, OutputStream output) throws IOException {
    long size = 0;
    int count;
    while (size <= expectedSize
        && (count = input.inflate(inflater, buffer, 0, buffer.length)) > 0) {
      output.write(buffer, 0, count);
      size += count;
    }
    if (size != expectedSize) {
      throw new CorruptDataException(
          "an entry does not inflate to its declared size %d", expectedSize);
    }
  }
}

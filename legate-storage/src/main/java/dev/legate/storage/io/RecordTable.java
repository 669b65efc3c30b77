package dev.legate.storage.io;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.storage.admission.Reservation;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * A growing array of records of one size, for one thread. The first chunk is on the heap and the
 * others are mapped from a temporary file, so millions of records cost no more heap than thousands.
 */
public final class RecordTable implements Closeable {
  private static final int MAX_CHUNK_BYTES = 2 << 20;
  private static final int INITIAL_RECORD_COUNT = 32;

  private final Disk disk;
  private final Reservation reservation;
  private final int recordBytes;

  /** The base 2 logarithm of the records in a chunk. */
  private final int chunkShift;

  private final List<ByteBuffer> chunks = new ArrayList<>(List.of(ByteBuffer.allocate(0)));
  private @Nullable MappedFile file;
  private int size;

  private record MappedFile(FileChannel channel, Arena arena) {}

  RecordTable(Disk disk, Reservation reservation, int recordBytes) {
    this.disk = disk;
    this.reservation = reservation;
    this.recordBytes = recordBytes;
    chunkShift =
        Integer.numberOfTrailingZeros(Integer.highestOneBit(MAX_CHUNK_BYTES / recordBytes));
  }

  public int size() {
    return size;
  }

  /** Adds {@code count} records of zeros, and returns the index of the first. */
  @CanIgnoreReturnValue
  public int appendRecords(int count) throws IOException {
    int newSize = Math.addExact(size, count);
    int heapRecordCount = Math.min(newSize, 1 << chunkShift);
    if (heapRecordCount * recordBytes > chunks.getFirst().capacity()) {
      int byteCount =
          Math.clamp(2L * heapRecordCount, INITIAL_RECORD_COUNT, 1 << chunkShift) * recordBytes;
      reservation.growTo(byteCount);
      chunks.set(0, ByteBuffer.wrap(Arrays.copyOf(chunks.getFirst().array(), byteCount)));
    }
    while (newSize > (long) chunks.size() << chunkShift) {
      chunks.add(mapChunk());
    }
    size = newSize;
    return newSize - count;
  }

  /** Returns the field that starts {@code offset} bytes into the record at {@code index}. */
  public int getInt(int index, int offset) {
    return getChunk(index).getInt(locateField(index, offset));
  }

  public long getLong(int index, int offset) {
    return getChunk(index).getLong(locateField(index, offset));
  }

  public ObjectId getId(int index, int offset) {
    ByteBuffer chunk = getChunk(index);
    int start = locateField(index, offset);
    return new ObjectId(
        chunk.getInt(start),
        chunk.getInt(start + 4),
        chunk.getInt(start + 8),
        chunk.getInt(start + 12),
        chunk.getInt(start + 16));
  }

  public void putInt(int index, int offset, int value) {
    getChunk(index).putInt(locateField(index, offset), value);
  }

  public void putLong(int index, int offset, long value) {
    getChunk(index).putLong(locateField(index, offset), value);
  }

  public void putId(int index, int offset, AnyObjectId id) {
    id.copyRawTo(getChunk(index).position(locateField(index, offset)));
  }

  @Override
  public void close() {
    reservation.close();
    MappedFile mapped = file;
    file = null;
    if (mapped != null) {
      try (FileChannel _ = mapped.channel()) {
        mapped.arena().close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private ByteBuffer getChunk(int index) {
    return chunks.get(index >>> chunkShift);
  }

  private int locateField(int index, int offset) {
    return (index & ((1 << chunkShift) - 1)) * recordBytes + offset;
  }

  @SuppressWarnings("MustBeClosedChecker") // This table closes the arena.
  private ByteBuffer mapChunk() throws IOException {
    disk.requireReserve();
    if (file == null) {
      file =
          new MappedFile(
              FileChannel.open(
                  disk.newTemporaryPath(),
                  StandardOpenOption.CREATE_NEW,
                  StandardOpenOption.READ,
                  StandardOpenOption.WRITE,
                  StandardOpenOption.DELETE_ON_CLOSE),
              Arena.ofShared());
    }
    FileChannel channel = file.channel();
    long start = channel.position();
    long end = start + (recordBytes << chunkShift);
    // On a full disk this write fails cleanly, whereas a store into a sparse mapping is a fault.
    byte[] zeros = new byte[64 << 10];
    while (channel.position() < end) {
      channel.write(
          ByteBuffer.wrap(zeros, 0, (int) Math.min(zeros.length, end - channel.position())));
    }
    return channel
        .map(FileChannel.MapMode.READ_WRITE, start, end - start, file.arena())
        .asByteBuffer();
  }
}

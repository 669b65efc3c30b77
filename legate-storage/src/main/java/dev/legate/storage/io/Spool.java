package dev.legate.storage.io;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.legate.storage.admission.Admission;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An append-only buffer that moves to a temporary file when it outgrows its memory limit. */
public final class Spool extends OutputStream implements RandomAccessBytes {
  private static final int WRITE_BUFFER_BYTES = 64 << 10;

  private final Disk disk;
  private final Admission admission;
  private final int memoryLimit;
  private byte[] buffer;
  private int bufferedSize;
  private long fileSize;
  private long syncedSize;
  private boolean servesRead;
  private Consumer<RandomAccessBytes> growthListener = _ -> {};
  private @Nullable Path path;
  private @Nullable FileChannel channel;

  private record FilePrefix(FileChannel file, long size) implements RandomAccessBytes {
    @Override
    public void readFully(long position, byte[] target, int offset, int length) throws IOException {
      PagedFile.readChannel(file, position, ByteBuffer.wrap(target, offset, length));
    }
  }

  Spool(Disk disk, Admission admission, long expectedSize, int memoryLimit) {
    this.disk = disk;
    this.admission = admission;
    this.memoryLimit = Math.max(memoryLimit, WRITE_BUFFER_BYTES);
    this.buffer = new byte[(int) Math.min(expectedSize, this.memoryLimit)];
  }

  @Override
  public long size() {
    return fileSize + bufferedSize;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    int copied = 0;
    while (copied < length) {
      int count = reserve(length - copied);
      System.arraycopy(source, offset + copied, buffer, bufferedSize, count);
      bufferedSize += count;
      copied += count;
    }
  }

  /** Appends exactly {@code length} bytes of {@code input}. */
  public void append(InputStream input, long length) throws IOException {
    long remaining = length;
    while (remaining > 0) {
      int count = reserve(remaining);
      ByteStreams.readFully(input, buffer, bufferedSize, count);
      bufferedSize += count;
      remaining -= count;
    }
  }

  /** Lets this spool use a part of the disk's reserve. */
  public void markServingRead() {
    servesRead = true;
  }

  /**
   * Passes the bytes in the temporary file to {@code listener} whenever that grows. Any thread can
   * read them until this spool closes.
   */
  public void setGrowthListener(Consumer<RandomAccessBytes> listener) {
    growthListener = listener;
  }

  public int countHeapBytes() {
    return buffer.length;
  }

  /** Replaces bytes that were already written. */
  public void overwrite(int position, byte[] bytes) throws IOException {
    if (channel == null) {
      System.arraycopy(bytes, 0, buffer, position, bytes.length);
    } else {
      writeChannel(spill(), position, ByteBuffer.wrap(bytes));
    }
  }

  @Override
  public void readFully(long position, byte[] target, int offset, int length) throws IOException {
    admission.getCurrentTask().checkpoint();
    if (channel == null) {
      System.arraycopy(buffer, (int) position, target, offset, length);
    } else {
      PagedFile.readChannel(spill(), position, ByteBuffer.wrap(target, offset, length));
    }
  }

  /** Returns the content, which the caller must not modify. */
  public byte[] toByteArray() throws IOException {
    return channel == null && bufferedSize == buffer.length
        ? buffer
        : readBytes(0, Math.toIntExact(size()));
  }

  /** Returns the content without a copy. It must fit the memory limit, and not change later. */
  public ByteString getBufferedContent() {
    checkState(channel == null, "size=%s exceeds memoryLimit=%s", size(), memoryLimit);
    return UnsafeByteOperations.unsafeWrap(buffer, 0, bufferedSize);
  }

  /** Makes the content durable as {@code target}. The spool stays readable until it is closed. */
  public void publish(Path target) throws IOException {
    disk.syncFile(spill(), /* metaData= */ true);
    disk.publish(requireNonNull(path), target);
    path = null;
  }

  /** Deletes the temporary file, unless it was published. */
  @Override
  public void close() {
    try {
      if (channel != null) {
        channel.close();
      }
      if (path != null) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns how many of {@code length} bytes fit into the buffer, which is at least one. */
  private int reserve(long length) throws IOException {
    if (bufferedSize == buffer.length) {
      if (buffer.length < memoryLimit) {
        buffer =
            Arrays.copyOf(
                buffer,
                (int) Math.min(memoryLimit, Math.max(2L * buffer.length, bufferedSize + length)));
      } else {
        spill();
      }
    }
    return (int) Math.min(length, buffer.length - bufferedSize);
  }

  @CanIgnoreReturnValue
  private FileChannel spill() throws IOException {
    admission.getCurrentTask().checkpoint();
    FileChannel file = channel;
    if (file == null) {
      requireSpace();
      path = disk.newTemporaryPath();
      file =
          FileChannel.open(
              path,
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE);
      channel = file;
    }
    if (bufferedSize > 0) {
      writeChannel(file, fileSize, ByteBuffer.wrap(buffer, 0, bufferedSize));
      fileSize += bufferedSize;
      bufferedSize = 0;
      growthListener.accept(new FilePrefix(file, fileSize));
    }
    if (fileSize - syncedSize >= disk.getSyncIntervalBytes()) {
      disk.syncFile(file, /* metaData= */ false);
      syncedSize = fileSize;
      requireSpace();
    }
    return file;
  }

  private void requireSpace() {
    if (servesRead) {
      disk.requireSpaceForRead();
    } else {
      disk.requireReserve();
    }
  }

  private static void writeChannel(FileChannel file, long position, ByteBuffer source)
      throws IOException {
    while (source.hasRemaining()) {
      file.write(source, position + source.position());
    }
  }
}

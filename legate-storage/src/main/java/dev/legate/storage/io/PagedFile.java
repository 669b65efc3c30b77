package dev.legate.storage.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * An immutable file with a small page cache, for one thread. Each reader opens its own, because an
 * interrupt closes a channel for all of its users.
 */
public final class PagedFile implements RandomAccessBytes, Closeable {
  private static final int PAGE_BYTES = 8 << 10;
  private static final int PAGE_COUNT = 128;

  private final FileChannel channel;
  private final long size;
  private final byte[][] pages = new byte[PAGE_COUNT][];
  private final long[] pageStarts = new long[PAGE_COUNT];

  /** Opens the first {@code size} bytes of {@code path}. */
  public PagedFile(Path path, long size) throws IOException {
    this.channel = FileChannel.open(path);
    this.size = size;
    Arrays.fill(pageStarts, -1);
  }

  /** Returns the size of the page cache after {@code readCount} small reads. */
  public static long estimateHeapBytes(long fileSize, int readCount) {
    return Math.min(fileSize, (long) PAGE_BYTES * Math.min(readCount, PAGE_COUNT));
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public void readFully(long position, byte[] target, int offset, int length) throws IOException {
    if (position < 0 || position + length > size) {
      throw new CorruptDataException(
          "read outside a file: position=%d, length=%d, size=%d", position, length, size);
    }
    if (length >= PAGE_BYTES) {
      readChannel(channel, position, ByteBuffer.wrap(target, offset, length));
      return;
    }
    int copied = 0;
    while (copied < length) {
      int pageOffset = (int) ((position + copied) % PAGE_BYTES);
      int count = Math.min(length - copied, PAGE_BYTES - pageOffset);
      System.arraycopy(
          loadPage(position + copied - pageOffset), pageOffset, target, offset + copied, count);
      copied += count;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  static void readChannel(FileChannel channel, long position, ByteBuffer target)
      throws IOException {
    long origin = position - target.position();
    while (target.hasRemaining()) {
      if (channel.read(target, origin + target.position()) < 0) {
        throw new CorruptDataException(
            "file is truncated at position=%d", origin + target.position());
      }
    }
  }

  private byte[] loadPage(long start) throws IOException {
    int slot = (int) (start / PAGE_BYTES % PAGE_COUNT);
    if (pages[slot] == null) {
      pages[slot] = new byte[PAGE_BYTES];
    }
    if (pageStarts[slot] != start) {
      pageStarts[slot] = -1;
      readChannel(
          channel,
          start,
          ByteBuffer.wrap(pages[slot], 0, (int) Math.min(PAGE_BYTES, size - start)));
      pageStarts[slot] = start;
    }
    return pages[slot];
  }
}

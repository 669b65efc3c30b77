package dev.legate.storage.pack;

import com.google.common.io.ByteStreams;
import com.google.common.io.Closer;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.RandomAccessBytes;
import dev.legate.storage.io.Spool;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.zip.Inflater;
import org.eclipse.jgit.lib.ObjectLoader.SmallObject;
import org.jspecify.annotations.Nullable;

/** Turns stored entries into object content by inflating them and applying their delta chains. */
final class ObjectDecoder implements AutoCloseable {
  /** A pushed chain can continue in the hot tier and then in a received pack. */
  private static final int MAX_CHAIN_LENGTH = 3 * PackFormat.MAX_DELTA_DEPTH;

  private final ObjectSource source;
  private final ObjectLocator locator;
  private @Nullable Inflater inflater;

  /** The entries to apply, starting with a whole object or with one whose content is cached. */
  private record Chain(
      StoredEntry root, @Nullable SmallObject cachedRoot, Deque<StoredEntry> deltas) {}

  ObjectDecoder(ObjectSource source, ObjectLocator locator) {
    this.source = source;
    this.locator = locator;
  }

  long readSize(StoredEntry entry) throws IOException {
    return entry.header().isDelta()
        ? DeltaStream.readResultSize(inflate(entry))
        : entry.header().inflatedSize();
  }

  int readType(StoredEntry entry) throws IOException {
    if (!entry.header().isDelta()) {
      return entry.header().type();
    }
    Chain chain = findChain(entry);
    return chain.cachedRoot() != null ? chain.cachedRoot().getType() : chain.root().header().type();
  }

  /** Returns the object, or null if it or one of its bases is too large for the heap. */
  @Nullable SmallObject decodeInMemory(StoredEntry entry) throws IOException {
    Chain chain = findChain(entry);
    SmallObject object = chain.cachedRoot();
    if (object == null) {
      EntryHeader header = chain.root().header();
      if (header.inflatedSize() > PackFormat.MAX_IN_MEMORY_BYTES) {
        return null;
      }
      object = readObject(header.type(), header.inflatedSize(), inflate(chain.root()));
      if (!chain.deltas().isEmpty()) {
        source.caches().putContent(chain.root(), object);
      }
    } else {
      source.getTask().getWorkingSet().addObject(object.getSize());
    }
    for (StoredEntry delta : chain.deltas()) {
      var result = new DeltaStream(RandomAccessBytes.wrap(object.getCachedBytes()), inflate(delta));
      if (result.getResultSize() > PackFormat.MAX_IN_MEMORY_BYTES) {
        return null;
      }
      object = readObject(object.getType(), result.getResultSize(), result);
      source.caches().putContent(delta, object);
    }
    return object;
  }

  /** Streams an object of any size. Its delta base goes to a spool that {@code resources} owns. */
  InputStream openStream(StoredEntry entry, Closer resources) throws IOException {
    Chain chain = findChain(entry);
    SmallObject cachedRoot = chain.cachedRoot();
    InputStream content = cachedRoot != null ? cachedRoot.openStream() : inflate(chain.root());
    long size = cachedRoot != null ? cachedRoot.getSize() : chain.root().header().inflatedSize();
    Deque<Spool> bases = new ArrayDeque<>();
    resources.register(() -> bases.forEach(Spool::close));
    for (StoredEntry delta : chain.deltas()) {
      Spool base = source.disk().newFileSpool();
      base.markServingRead();
      bases.addLast(base);
      base.append(content, size);
      if (bases.size() > 1) {
        bases.removeFirst().close();
      }
      var result = new DeltaStream(base, inflate(delta));
      content = result;
      size = result.getResultSize();
    }
    return content;
  }

  @Override
  public void close() {
    if (inflater != null) {
      inflater.end();
      inflater = null;
    }
  }

  private Chain findChain(StoredEntry entry) throws IOException {
    Deque<StoredEntry> deltas = new ArrayDeque<>();
    StoredEntry current = entry;
    while (deltas.size() < MAX_CHAIN_LENGTH) {
      SmallObject cached = source.caches().findContent(current);
      if (cached != null || !current.header().isDelta()) {
        return new Chain(current, cached, deltas);
      }
      deltas.push(current);
      current = locator.getBase(current);
    }
    // Hot deltas can form a cycle for a reader that has yet to see the pack that breaks it.
    if (locator.refresh()) {
      return findChain(entry);
    }
    throw new CorruptDataException("delta chain exceeds %d entries", MAX_CHAIN_LENGTH);
  }

  private InputStream inflate(StoredEntry entry) {
    if (inflater == null) {
      inflater = new Inflater();
    }
    return entry.inflate(inflater);
  }

  private SmallObject readObject(int type, long size, InputStream content) throws IOException {
    source.getTask().getWorkingSet().addObject(size);
    byte[] bytes = new byte[(int) size];
    ByteStreams.readFully(content, bytes);
    return new SmallObject(type, bytes);
  }
}

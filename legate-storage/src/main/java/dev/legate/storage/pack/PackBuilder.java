package dev.legate.storage.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_BAD;

import dev.legate.storage.io.Spool;
import dev.legate.storage.proto.PackInfo;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.eclipse.jgit.internal.storage.file.PackBitmapIndexWriterV1;
import org.eclipse.jgit.internal.storage.pack.PackWriter;
import org.eclipse.jgit.lib.EmptyProgressMonitor;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ProgressMonitor;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.storage.pack.PackConfig;

/** Writes stored objects into one new self-contained pack, on one thread with bounded buffers. */
public final class PackBuilder implements AutoCloseable {
  /** JGit's writer keeps each object in a walk, in a list and in the index. */
  public static final int HEAP_BYTES_PER_OBJECT = 256;

  private final ObjectSource source;
  private final TieredObjectReader reader;
  private final PackConfig config = new PackConfig();
  private final PackWriter writer;
  private final RevWalk walk;
  private final ProgressMonitor monitor =
      new EmptyProgressMonitor() {
        @Override
        public void update(int completed) {
          source.getTask().checkpoint();
          if (counting) {
            reader.reserveHeap((long) completed * HEAP_BYTES_PER_OBJECT);
          }
        }

        @Override
        public boolean isCancelled() {
          return Thread.currentThread().isInterrupted();
        }
      };

  /** Whether each unit of progress is one more object. */
  private boolean counting;

  public PackBuilder(ObjectSource source) {
    this.source = source;
    config.setThreads(1);
    config.setIndexVersion(PackFiles.INDEX_VERSION);
    config.setDeltaBaseAsOffset(true);
    config.setCutDeltaChains(true);
    config.setDeltaCompress(false);
    config.setBuildBitmaps(false);
    config.setBigFileThreshold(PackFormat.MAX_IN_MEMORY_BYTES);
    config.setDeltaSearchMemoryLimit(4L * PackFormat.MAX_IN_MEMORY_BYTES);
    config.setDeltaCacheSize(PackFormat.MAX_IN_MEMORY_BYTES);
    reader = source.newReader();
    writer = new PackWriter(config, reader);
    walk = new RevWalk(reader);
  }

  /** Makes the pack smaller and adds bitmaps. It must then hold only {@link #addReachable}. */
  public void optimizeForFetches() {
    config.setDeltaCompress(true);
    config.setBuildBitmaps(true);
    reader.enableDeltaSearch();
  }

  /** Adds everything that {@code tips} reach. Call it at most once, before any other addition. */
  public void addReachable(Collection<? extends ObjectId> tips) throws IOException {
    counting = true;
    writer.preparePack(monitor, new HashSet<>(tips), Set.of());
    counting = false;
  }

  /** Adds one object, unless it is pruned or already added. */
  public void add(ObjectId id) throws IOException {
    monitor.update(1);
    if (!writer.willInclude(id)) {
      int type = reader.findType(id);
      if (type != OBJ_BAD) {
        reader.reserveHeap(HEAP_BYTES_PER_OBJECT);
        writer.addObject(walk.lookupAny(id, type));
      }
    }
  }

  public boolean isEmpty() throws IOException {
    return writer.getObjectCount() == 0;
  }

  /** Writes a durable stored pack, through the stream that {@code throttle} returns. */
  public PackInfo publish(PackInfo.Kind kind, UnaryOperator<OutputStream> throttle)
      throws IOException {
    try (Spool file = source.disk().newFileSpool()) {
      writer.writePack(monitor, monitor, throttle.apply(file));
      return PackFiles.publish(
          source,
          kind,
          file,
          (int) writer.getObjectCount(),
          this::appendIndexes,
          this::appendBitmaps);
    }
  }

  private void appendIndexes(Spool file) throws IOException {
    var output = new ByteArrayOutputStream();
    writer.writeIndex(output);
    byte[] index = output.toByteArray();
    file.write(index);
    file.write(SegmentReverseIndex.encode(new SegmentPackIndex(MemorySegment.ofArray(index))));
  }

  private void appendBitmaps(Spool file) throws IOException {
    if (writer.prepareBitmapIndex(monitor)) {
      writer.writeBitmapIndex(new PackBitmapIndexWriterV1(file));
    }
  }

  @Override
  public void close() {
    writer.close();
  }
}

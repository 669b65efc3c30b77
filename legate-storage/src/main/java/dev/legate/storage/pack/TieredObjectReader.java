package dev.legate.storage.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_BAD;

import com.google.common.io.ByteStreams;
import com.google.common.io.Closer;
import dev.legate.storage.admission.Reservation;
import dev.legate.storage.admission.WorkingSet;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.VerifyingInputStream;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.zip.ZipException;
import org.eclipse.jgit.errors.IncorrectObjectTypeException;
import org.eclipse.jgit.errors.LargeObjectException;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.internal.storage.file.BitmapIndexImpl;
import org.eclipse.jgit.internal.storage.pack.CachedPack;
import org.eclipse.jgit.internal.storage.pack.ObjectReuseAsIs;
import org.eclipse.jgit.internal.storage.pack.ObjectToPack;
import org.eclipse.jgit.internal.storage.pack.PackOutputStream;
import org.eclipse.jgit.internal.storage.pack.PackWriter;
import org.eclipse.jgit.lib.AbbreviatedObjectId;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.BitmapIndex;
import org.eclipse.jgit.lib.BitmapIndex.BitmapBuilder;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.ObjectStream;
import org.eclipse.jgit.lib.ProgressMonitor;
import org.jspecify.annotations.Nullable;

/**
 * Reads a project's packs and hot tier, and lets JGit's pack writer copy their compressed entries.
 * Decoded objects are checked against their IDs, and copied entries against their checksums.
 */
public final class TieredObjectReader extends ObjectReader implements ObjectReuseAsIs {
  /** A whole blob of this size is loaded only on demand, because most readers copy it. */
  private static final int MIN_STREAMED_BLOB_BYTES = 256 << 10;

  private final ObjectSource source;
  private final @Nullable Pack quarantine;
  private final PurgedIds purgedIds;
  private final ObjectLocator locator;
  private final ObjectDecoder decoder;
  private final MessageDigest sha1 = Constants.newMessageDigest();

  private @Nullable Reservation reservation;
  private boolean searchesDeltas;

  TieredObjectReader(ObjectSource source, @Nullable Pack quarantine, PurgedIds purgedIds) {
    this.purgedIds = purgedIds;
    this.source = source;
    this.quarantine = quarantine;
    this.locator = new ObjectLocator(source, quarantine);
    this.decoder = new ObjectDecoder(source, locator);
  }

  @Override
  public TieredObjectReader newReader() {
    return new TieredObjectReader(source, quarantine, purgedIds);
  }

  @Override
  public boolean has(AnyObjectId id) throws IOException {
    return detectCorruption(() -> locator.has(id));
  }

  @Override
  public Collection<ObjectId> resolve(AbbreviatedObjectId prefix) throws IOException {
    return prefix.isComplete()
        ? List.of(prefix.toObjectId())
        : detectCorruption(() -> locator.resolve(prefix));
  }

  @Override
  public ObjectLoader open(AnyObjectId id, int typeHint) throws IOException {
    ObjectLoader loader = detectCorruption(() -> load(id, locate(id, typeHint)));
    if (typeHint != OBJ_ANY && typeHint != loader.getType()) {
      throw new IncorrectObjectTypeException(id.copy(), typeHint);
    }
    if (loader.getType() == Constants.OBJ_COMMIT) {
      getWorkingSet().addCommit(loader.getSize());
    } else if (loader.getType() == Constants.OBJ_TREE) {
      getWorkingSet().addTree(loader.getSize());
    }
    return loader;
  }

  /**
   * Returns an object whose type and content match its ID, for a caller that retains nothing of it.
   * {@link #findType} verifies nothing, and {@link #open} no large blob until it is read.
   */
  public ObjectLoader openVerified(AnyObjectId id) throws IOException {
    return detectCorruption(() -> {
      ObjectLoader object = load(id, locate(id, OBJ_ANY));
      object.copyTo(OutputStream.nullOutputStream());
      return object;
    });
  }

  /** Makes the pruned objects {@code ids} readable for as long as they are stored. */
  public void ignoreTombstones(Set<ObjectId> ids) {
    locator.ignoreTombstones(ids);
  }

  /** Reserves heap for state that the caller keeps until it closes this reader. */
  public void reserveHeap(long byteCount) {
    if (reservation == null) {
      reservation = source.getTask().newReservation();
    }
    reservation.add(byteCount);
  }

  @Override
  public long getObjectSize(AnyObjectId id, int typeHint) throws IOException {
    return detectCorruption(() -> decoder.readSize(locate(id, typeHint)));
  }

  /** Returns the object's type without inflating it, or {@code OBJ_BAD} if it is missing. */
  public int findType(AnyObjectId id) throws IOException {
    return detectCorruption(() -> {
      StoredEntry entry = locator.find(id);
      return entry == null ? OBJ_BAD : decoder.readType(entry);
    });
  }

  @Override
  public Set<ObjectId> getShallowCommits() {
    return Set.of();
  }

  /** Lets a full repack reuse the bitmaps of the previous one. */
  @Override
  public @Nullable BitmapIndex getBitmapIndex() throws IOException {
    return findBitmaps(openPacks()) instanceof Bitmaps.OfPack bitmaps
        ? new BitmapIndexImpl(bitmaps.index())
        : null;
  }

  @Override
  public Collection<CachedPack> getCachedPacksAndUpdate(BitmapBuilder needed) {
    return List.of();
  }

  @Override
  public void copyPackAsIs(PackOutputStream output, CachedPack pack) {
    throw new UnsupportedOperationException("This reader offers no cached packs");
  }

  @Override
  public ObjectToPack newObjectToPack(AnyObjectId id, int type) {
    return new ReusableObject(id, type);
  }

  @Override
  public void selectObjectRepresentation(
      PackWriter writer, ProgressMonitor monitor, Iterable<ObjectToPack> objects)
      throws IOException {
    for (ObjectToPack object : objects) {
      purgedIds.requireUnpurged(object);
      writer.select(
          object,
          detectCorruption(() ->
              new ReusableObject.Representation(locate(object, object.getType()), searchesDeltas)));
      monitor.update(1);
    }
  }

  @Override
  public void writeObjects(PackOutputStream output, List<ObjectToPack> objects) throws IOException {
    for (ObjectToPack object : objects) {
      output.writeObject(object);
    }
  }

  @Override
  public void copyObjectAsIs(PackOutputStream output, ObjectToPack object, boolean validate)
      throws IOException {
    try {
      if (!((ReusableObject) object).copyTo(output, locator)) {
        // A repack has changed the entry, and a whole object is valid in any position.
        writeWholeEntry(object, output);
      }
    } catch (CorruptDataException e) {
      throw reportCorruption(e);
    }
  }

  /** Releases what earlier reads have reserved, and keeps the packs open. */
  public void releaseMemory() {
    if (reservation != null) {
      reservation.close();
      reservation = null;
    }
    decoder.close();
  }

  @Override
  public void close() {
    releaseMemory();
    try {
      locator.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  WorkingSet getWorkingSet() {
    return source.getTask().getWorkingSet();
  }

  /** Makes a pack writer look for deltas between objects that arrived in different pushes. */
  void enableDeltaSearch() {
    searchesDeltas = true;
  }

  PurgedIds getPurgedIds() {
    return purgedIds;
  }

  ObjectSource getSource() {
    return source;
  }

  List<PackHandle> openPacks() throws IOException {
    return detectCorruption(locator::openPacks);
  }

  @Nullable Bitmaps findBitmaps(List<PackHandle> packs) throws IOException {
    return detectCorruption(() -> Bitmaps.find(packs)).orElse(null);
  }

  /** Like {@link #open}, for a caller that retains nothing of the object. */
  ObjectLoader openTransient(AnyObjectId id) throws IOException {
    return detectCorruption(() -> load(id, locate(id, OBJ_ANY)));
  }

  StoredEntry locateStored(AnyObjectId id) throws IOException {
    return detectCorruption(() -> locate(id, OBJ_ANY));
  }

  /** Caches a small entry, because shallow clones of successive tips expand the same deltas. */
  void writeWholeEntry(AnyObjectId id, OutputStream output) throws IOException {
    purgedIds.requireUnpurged(id);
    var key = new ObjectCaches.WholeEntryKey(source.tables().projectId(), id.copy());
    byte[] entry = source.caches().findWholeEntry(key);
    if (entry == null) {
      ObjectLoader loader = open(id);
      if (loader.getSize() >= MIN_STREAMED_BLOB_BYTES) {
        encodeWholeEntry(loader, output);
        return;
      }
      var buffer = new ByteArrayOutputStream();
      encodeWholeEntry(loader, buffer);
      entry = buffer.toByteArray();
      source.caches().putWholeEntry(key, loader.getType(), entry);
    }
    output.write(entry);
  }

  private static void encodeWholeEntry(ObjectLoader loader, OutputStream output)
      throws IOException {
    EntryHeader.writeWhole(loader.getType(), loader.getSize(), output);
    try (InputStream content = loader.openStream()) {
      PackFormat.deflate(content, output);
    }
  }

  private StoredEntry locate(AnyObjectId id, int typeHint) throws IOException {
    source.getTask().checkpoint();
    StoredEntry entry = locator.find(id);
    if (entry == null) {
      throw new MissingObjectException(
          id.copy(), typeHint == OBJ_ANY ? "object" : Constants.typeString(typeHint));
    }
    return entry;
  }

  private ObjectLoader load(AnyObjectId id, StoredEntry entry) throws IOException {
    purgedIds.requireUnpurged(id);
    EntryHeader header = entry.header();
    return header.type() == Constants.OBJ_BLOB && header.inflatedSize() >= MIN_STREAMED_BLOB_BYTES
        ? new StreamedObject(id.copy(), header.type(), header.inflatedSize())
        : decode(id, entry);
  }

  private ObjectLoader decode(AnyObjectId id, StoredEntry entry) throws IOException {
    ObjectLoader object = decoder.decodeInMemory(entry);
    if (object == null) {
      var streamed =
          new StreamedObject(id.copy(), decoder.readType(entry), decoder.readSize(entry));
      return streamed.getSize() > PackFormat.MAX_IN_MEMORY_BYTES
          ? streamed
          : new ObjectLoader.SmallObject(streamed.getType(), streamed.getCachedBytes());
    }
    sha1.update(PackFormat.encodeHashPrefix(object.getType(), object.getSize()));
    if (id.compareTo(sha1.digest(object.getCachedBytes()), 0) != 0) {
      throw new CorruptDataException("content of object %s does not match its ID", id.name());
    }
    return object;
  }

  private <T> T detectCorruption(Read<T> read) throws IOException {
    try {
      return read.run();
    } catch (CorruptDataException | ZipException | EOFException | NoSuchFileException e) {
      throw reportCorruption(e);
    }
  }

  IOException reportCorruption(IOException cause) {
    return source.reportCorruption(cause);
  }

  private interface Read<T> {
    T run() throws IOException;
  }

  /** An object that is not in the heap. Each stream has its own reader. */
  private final class StreamedObject extends ObjectLoader {
    private final ObjectId id;
    private final int type;
    private final long size;

    StreamedObject(ObjectId id, int type, long size) {
      this.id = id;
      this.type = type;
      this.size = size;
    }

    @Override
    public int getType() {
      return type;
    }

    @Override
    public long getSize() {
      return size;
    }

    @Override
    public boolean isLarge() {
      return size > PackFormat.MAX_IN_MEMORY_BYTES;
    }

    @Override
    public byte[] getCachedBytes() {
      if (isLarge()) {
        throw new LargeObjectException(id);
      }
      try {
        return getCachedBytes(PackFormat.MAX_IN_MEMORY_BYTES);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public byte[] getCachedBytes(int sizeLimit) throws IOException {
      if (isLarge() && size > sizeLimit) {
        throw new LargeObjectException.ExceedsLimit(sizeLimit, size);
      }
      getWorkingSet().addObject(size);
      byte[] bytes = new byte[(int) size];
      try (InputStream content = openStream()) {
        return detectCorruption(() -> {
          ByteStreams.readFully(content, bytes);
          return bytes;
        });
      }
    }

    @Override
    public void copyTo(OutputStream output) throws IOException {
      try (InputStream content = openStream()) {
        content.transferTo(output);
      }
    }

    @Override
    public ObjectStream openStream() throws IOException {
      TieredObjectReader reader = newReader();
      Closer resources = Closer.create();
      resources.register(reader::close);
      try {
        InputStream content =
            detectCorruption(() -> reader.decoder.openStream(reader.locate(id, type), resources));
        reader.sha1.update(PackFormat.encodeHashPrefix(type, size));
        var verified =
            new VerifyingInputStream(
                content, size, reader.sha1, id.name(), source.corruptionListener());
        return new ObjectStream.Filter(type, size, new BufferedInputStream(verified)) {
          @Override
          public void close() throws IOException {
            resources.close();
          }
        };
      } catch (IOException | RuntimeException e) {
        resources.close();
        throw e;
      }
    }
  }
}

package dev.legate.storage.pack;

import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.Task;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.Disk;
import dev.legate.storage.io.PagedFile;
import dev.legate.storage.proto.PackInfo;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a reader needs to find a project's objects.
 *
 * @param directory holds the project's files
 * @param corruptionListener is told when stored data is missing or fails a check
 * @param bitmapListener is told when a reader asks for reachability bitmaps
 */
public record ObjectSource(
    ObjectTables tables,
    Path directory,
    ObjectCaches caches,
    Disk disk,
    Admission admission,
    Runnable corruptionListener,
    Runnable bitmapListener) {
  public ObjectSource withTables(ObjectTables newTables) {
    return new ObjectSource(
        newTables, directory, caches, disk, admission, corruptionListener, bitmapListener);
  }

  /** Returns the task of the calling thread. */
  public Task getTask() {
    return admission.getCurrentTask();
  }

  public Path getPackPath(String sha256) {
    return directory.resolve(sha256 + ".pack");
  }

  public TieredObjectReader newReader() {
    return new TieredObjectReader(this, null, PurgedIds.NONE);
  }

  /** Returns a reader that also finds the objects of {@code quarantine}. */
  public TieredObjectReader newReader(Pack quarantine) {
    return new TieredObjectReader(this, quarantine, PurgedIds.NONE);
  }

  /** Returns a reader that refuses the content of {@code purgedIds}. */
  public TieredObjectReader newReader(@Nullable Pack quarantine, PurgedIds purgedIds) {
    return new TieredObjectReader(this, quarantine, purgedIds);
  }

  /** Returns a view of the IDs in a stored pack, in the order of their entries. */
  public List<ObjectId> listIds(PackInfo pack) throws IOException {
    IndexedPack indexes = loadPack(pack);
    return new AbstractList<>() {
      @Override
      public ObjectId get(int rank) {
        return indexes.reverseIndex.findObjectByPosition(rank);
      }

      @Override
      public int size() {
        return (int) indexes.index.getObjectCount();
      }

      @Override
      public boolean contains(Object value) {
        return value instanceof AnyObjectId id && indexes.index.hasObject(id);
      }
    };
  }

  /** Verifies indexes again. They were verified when loaded, but a mapping shows later damage. */
  public void verifyIndexes(List<PackInfo> packs) throws IOException {
    for (PackInfo pack : packs) {
      Path path = getPackPath(pack.getSha256());
      try (var file = new PagedFile(path, pack.getSize())) {
        var _ = IndexedPack.verifyIndexes(path, file);
      } catch (CorruptDataException | EOFException | NoSuchFileException e) {
        throw reportCorruption(e);
      }
    }
  }

  IOException reportCorruption(IOException cause) {
    caches.invalidateContents();
    corruptionListener.run();
    return new IOException(
        "this node's copy of the project is damaged and is being repaired; try again", cause);
  }

  IndexedPack loadPack(PackInfo pack) throws IOException {
    return caches.loadPack(getPackPath(pack.getSha256()), pack.getSize());
  }
}

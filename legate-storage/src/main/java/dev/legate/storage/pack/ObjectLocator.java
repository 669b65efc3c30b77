package dev.legate.storage.pack;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.proto.HotObject;
import dev.legate.storage.proto.ObjectManifest;
import dev.legate.storage.proto.PackInfo;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.eclipse.jgit.lib.AbbreviatedObjectId;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored form of objects for one reader, and follows repacks without locks: a repack adds
 * its pack and removes the hot objects in one write, so a miss is final only if the manifest has
 * not changed.
 *
 * <p>Packs are searched before the hot tier. That rules out delta cycles: a pack is self-contained,
 * and the base of a hot delta is either in a pack or an older hot object.
 */
final class ObjectLocator implements Closeable {
  private static final int MAX_ABBREVIATION_MATCHES = 256;

  private final ObjectSource source;
  private final @Nullable Pack quarantine;

  /** Includes replaced packs, from which a pack writer may still copy. */
  private final Map<String, PackHandle> handles = new HashMap<>();

  private @Nullable ObjectManifest manifest;
  private List<PackHandle> packs = List.of();
  private Set<ObjectId> ignoredTombstones = Set.of();

  ObjectLocator(ObjectSource source, @Nullable Pack quarantine) {
    this.source = source;
    this.quarantine = quarantine;
  }

  void ignoreTombstones(Set<ObjectId> ids) {
    ignoredTombstones = ids;
  }

  boolean has(AnyObjectId id) throws IOException {
    if (quarantine != null && quarantine.findOffset(id) >= 0) {
      return true;
    }
    do {
      for (PackHandle pack : getPacks()) {
        if (pack.findOffset(id) >= 0) {
          return !isPruned(id);
        }
      }
      if (source.tables().findHotObject(id) != null) {
        return !isPruned(id);
      }
    } while (refresh());
    return false;
  }

  @Nullable StoredEntry find(AnyObjectId id) throws IOException {
    StoredEntry entry = findIn(quarantine, id);
    if (entry != null) {
      return entry;
    }
    entry = findStored(id);
    return entry == null || isPruned(id) ? null : entry;
  }

  /** Returns the base of a delta. A pruned object still serves as a base. */
  StoredEntry getBase(StoredEntry delta) throws IOException {
    ObjectId baseId = delta.header().baseId();
    if (baseId == null) {
      return StoredEntry.read(
          requireNonNull(delta.pack()), delta.offset() - delta.header().baseDistance());
    }
    StoredEntry base = findIn(delta.pack(), baseId);
    if (base == null) {
      base = findStored(baseId);
    }
    if (base == null) {
      throw new CorruptDataException("delta base %s is missing", baseId.name());
    }
    return base;
  }

  Set<ObjectId> resolve(AbbreviatedObjectId prefix) throws IOException {
    Set<ObjectId> candidates = new HashSet<>(source.tables().listHotIds(prefix));
    refresh();
    for (PackHandle pack : packs) {
      pack.indexes.index.resolve(candidates, prefix, MAX_ABBREVIATION_MATCHES);
    }
    Set<ObjectId> matches = new HashSet<>();
    for (ObjectId candidate : candidates) {
      if (!isPruned(candidate)) {
        matches.add(candidate);
      }
    }
    return matches;
  }

  /** Returns the current packs, open so that a repack cannot take them away. */
  List<PackHandle> openPacks() throws IOException {
    try {
      for (PackHandle pack : getPacks()) {
        var _ = pack.getData();
      }
      return packs;
    } catch (NoSuchFileException e) {
      refreshOrThrow(e);
      return openPacks();
    }
  }

  /** Loads the current manifest and returns whether its packs differ from the previous ones. */
  @CanIgnoreReturnValue
  boolean refresh() throws IOException {
    ObjectManifest current = source.tables().getManifest();
    if (manifest != null && manifest.getPacksList().equals(current.getPacksList())) {
      manifest = current;
      return false;
    }
    List<PackHandle> currentPacks = new ArrayList<>();
    for (PackInfo info : current.getPacksList()) {
      PackHandle handle = handles.get(info.getSha256());
      if (handle == null) {
        try {
          handle = new PackHandle(info, source.loadPack(info));
        } catch (NoSuchFileException e) {
          if (source.tables().getManifest().getPacksList().contains(info)) {
            throw e;
          }
          return refresh();
        }
        handles.put(info.getSha256(), handle);
      }
      currentPacks.add(handle);
    }
    manifest = current;
    packs = currentPacks;
    return true;
  }

  /** Releases the files. JGit uses readers after closing them, so the locator stays usable. */
  @Override
  public void close() throws IOException {
    for (PackHandle handle : handles.values()) {
      handle.close();
    }
  }

  private List<PackHandle> getPacks() throws IOException {
    if (manifest == null) {
      refresh();
    }
    return packs;
  }

  /** Returns whether an object that was just found is pruned. */
  private boolean isPruned(AnyObjectId id) throws IOException {
    if (requireNonNull(manifest).getTombstoneCount() == 0 || ignoredTombstones.contains(id)) {
      return false;
    }
    // A repack removes an object together with its tombstone.
    return source.tables().hasTombstone(id) || (refresh() && !has(id));
  }

  private @Nullable StoredEntry findStored(AnyObjectId id) throws IOException {
    try {
      for (PackHandle pack : getPacks()) {
        StoredEntry entry = findIn(pack, id);
        if (entry != null) {
          return entry;
        }
      }
    } catch (NoSuchFileException e) {
      refreshOrThrow(e);
      return findStored(id);
    }
    HotObject object = source.tables().findHotObject(id);
    if (object != null) {
      return StoredEntry.fromHotObject(source.tables().projectId(), id, object);
    }
    return refresh() ? findStored(id) : null;
  }

  private void refreshOrThrow(NoSuchFileException missingPack) throws IOException {
    if (!refresh()) {
      throw missingPack;
    }
  }

  private static @Nullable StoredEntry findIn(@Nullable Pack pack, AnyObjectId id)
      throws IOException {
    if (pack == null) {
      return null;
    }
    long offset = pack.findOffset(id);
    return offset < 0 ? null : StoredEntry.read(pack, offset);
  }
}

package dev.legate.storage;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.legate.core.proto.ObjectPayload;
import dev.legate.storage.ingest.Referents;
import dev.legate.storage.ingest.StagedPack;
import dev.legate.storage.io.Spool;
import dev.legate.storage.pack.ObjectSource;
import dev.legate.storage.pack.PackFormat;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.io.InputStream;
import java.security.DigestOutputStream;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.transport.PackParser;

/** Objects that the server creates, such as a merge commit. They pass the same checks as a push. */
public final class WritableQuarantine implements AutoCloseable {
  private final ProjectObjects project;
  private final ObjectSource source;
  private final StagedPack inserted;
  private final ObjectInserter inserter = new Inserter();

  WritableQuarantine(ProjectObjects project) {
    this.project = project;
    this.source = project.getSource();
    this.inserted = new StagedPack(source);
  }

  public ObjectInserter inserter() {
    return inserter;
  }

  /** Reads the inserted objects and the project's store. */
  public ObjectReader newReader() {
    return source.newReader(inserted, project.getPurgedIds());
  }

  /** Returns the inserted objects that {@code tips} reach. A tip may also be a stored object. */
  public ObjectPayload payload(Collection<? extends ObjectId> tips) throws IOException {
    try (TieredObjectReader reader = source.newReader(inserted);
        Spool pack = newSpool(0)) {
      Set<ObjectId> ids = findReachable(reader, tips);
      var output = new DigestOutputStream(pack, Constants.newMessageDigest());
      output.write(PackFormat.encodePackHeader(ids.size()));
      for (ObjectId id : ids) {
        inserted.copyEntry(id, output);
      }
      pack.write(output.getMessageDigest().digest());
      try (Quarantine checked = project.ingest(pack.openRange(0, pack.size()), tips)) {
        project.requireUnpurged(checked, tips);
        return checked.payload();
      }
    }
  }

  @Override
  public void close() {
    inserted.close();
  }

  /** A merge also inserts objects that it then discards, such as virtual merge bases. */
  private Set<ObjectId> findReachable(
      TieredObjectReader reader, Collection<? extends ObjectId> tips) throws IOException {
    Set<ObjectId> reachable = new LinkedHashSet<>();
    Deque<ObjectId> pending = new ArrayDeque<>(tips);
    while (!pending.isEmpty()) {
      ObjectId id = pending.remove();
      if (inserted.findOffset(id) >= 0 && reachable.add(id) && reader.findType(id) != OBJ_BLOB) {
        pending.addAll(Referents.list(reader.open(id)));
      }
    }
    return reachable;
  }

  private Spool newSpool(long expectedSize) {
    return source.disk().newSpool(expectedSize, PackFormat.MAX_IN_MEMORY_BYTES);
  }

  private final class Inserter extends ObjectInserter {
    @Override
    public ObjectId insert(int type, long size, InputStream input) throws IOException {
      try (Spool content = newSpool(size)) {
        content.append(input, size);
        ObjectId id = idFor(type, size, content.openRange(0, size));
        if (inserted.findOffset(id) < 0) {
          inserted.append(id, type, size, content.openRange(0, size));
        }
        return id;
      }
    }

    @Override
    public ObjectReader newReader() {
      return WritableQuarantine.this.newReader();
    }

    @Override
    public PackParser newPackParser(InputStream input) {
      throw new UnsupportedOperationException("Packs enter through ProjectObjects.ingest");
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
  }
}

package dev.legate.storage.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;

import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.util.Objects;
import org.eclipse.jgit.internal.storage.pack.ObjectToPack;
import org.eclipse.jgit.internal.storage.pack.PackOutputStream;
import org.eclipse.jgit.internal.storage.pack.StoredObjectRepresentation;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** An object that a pack writer will copy without inflating it. */
final class ReusableObject extends ObjectToPack {
  private static final long serialVersionUID = 1L;

  /** Null for a hot object, which is read again so that a large fetch does not hold all content. */
  private transient @Nullable PackHandle pack;

  private long entryOffset;

  ReusableObject(AnyObjectId id, int type) {
    super(id, type);
  }

  @Override
  public void select(StoredObjectRepresentation representation) {
    StoredEntry entry = ((Representation) representation).entry;
    pack = entry.pack() instanceof PackHandle handle ? handle : null;
    entryOffset = entry.offset();
  }

  /** Returns false, having written nothing, if the selected entry no longer exists. */
  boolean copyTo(PackOutputStream output, ObjectLocator locator) throws IOException {
    if (pack != null) {
      StoredEntry entry = StoredEntry.read(pack, entryOffset);
      output.writeHeader(this, entry.header().inflatedSize());
      pack.copyEntryData(entry, output);
      return true;
    }
    StoredEntry entry = locator.find(this);
    if (entry == null
        || entry.pack() != null
        || !Objects.equals(entry.header().baseId(), getDeltaBaseId())) {
      return false;
    }
    output.writeHeader(this, entry.header().inflatedSize());
    output.write(entry.data().readBytes(0, (int) entry.data().size()));
    return true;
  }

  /** Describes a stored entry to the pack writer. */
  static final class Representation extends StoredObjectRepresentation {
    private static final int INCOMPRESSIBLE_PERCENT = 70;

    private final StoredEntry entry;
    private final @Nullable ObjectId baseId;
    private final boolean searchesDeltas;

    Representation(StoredEntry entry, boolean searchesDeltas) throws IOException {
      this.entry = entry;
      this.searchesDeltas = searchesDeltas;
      this.baseId =
          entry.header().type() == OBJ_OFS_DELTA && entry.pack() instanceof PackHandle pack
              ? pack.getIdAt(entry.offset() - entry.header().baseDistance())
              : entry.header().baseId();
    }

    @Override
    public int getFormat() {
      if (entry.pack() != null && !(entry.pack() instanceof PackHandle)) {
        return FORMAT_OTHER;
      }
      return entry.header().isDelta() ? PACK_DELTA : PACK_WHOLE;
    }

    @Override
    public @Nullable ObjectId getDeltaBase() {
      return baseId;
    }

    @Override
    public boolean wasDeltaAttempted() {
      return !searchesDeltas
          || isIncompressible()
          || (entry.pack() instanceof PackHandle pack
              && pack.info.getKind() != PackInfo.Kind.INCREMENTAL);
    }

    /** Archives and media have no deltas, and a search is slowest when it finds no match. */
    private boolean isIncompressible() {
      long endOffset =
          entry.pack() instanceof PackHandle pack ? pack.getEndOffset(entry) : entry.data().size();
      return entry.header().type() == OBJ_BLOB
          && 100 * (endOffset - entry.dataOffset())
              > INCOMPRESSIBLE_PERCENT * entry.header().inflatedSize();
    }
  }
}

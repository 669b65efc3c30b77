package dev.legate.storage;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.legate.storage.admission.Reservation;
import dev.legate.storage.ingest.Referents;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;

/** Visits each object after all that it points to, without recursion. */
record PostOrderWalk(ProjectObjects project, TieredObjectReader reader) {
  private static final int HEAP_BYTES_PER_ID = 40;
  private static final int HEAP_BYTES_PER_FRAME = 160;

  interface Filter {
    /** Must return true at most once for each object. */
    boolean shouldEnter(ObjectId id) throws IOException;
  }

  interface Visitor {
    void visitObject(ObjectId id, List<ObjectId> referents) throws IOException;
  }

  /** {@code blobIndexes} marks the {@code referents} that the object declares to be blobs. */
  private record Frame(
      ObjectId id,
      List<ObjectId> referents,
      BitSet blobIndexes,
      ListIterator<ObjectId> remaining,
      Reservation memory) {
    boolean isAtBlob() {
      return blobIndexes.get(remaining.previousIndex());
    }
  }

  void visitAll(Iterable<ObjectId> rootIds, Filter filter, Visitor visitor) throws IOException {
    Deque<Frame> stack = new ArrayDeque<>();
    Iterator<ObjectId> roots = rootIds.iterator();
    while (roots.hasNext() || !stack.isEmpty()) {
      Iterator<ObjectId> current = stack.isEmpty() ? roots : stack.getFirst().remaining();
      if (current.hasNext()) {
        ObjectId id = current.next();
        if (filter.shouldEnter(id)) {
          stack.push(openFrame(id, !stack.isEmpty() && stack.getFirst().isAtBlob()));
        }
      } else {
        Frame frame = stack.pop();
        frame.memory().close();
        visitor.visitObject(frame.id(), frame.referents());
      }
    }
  }

  private Frame openFrame(ObjectId id, boolean isDeclaredBlob) throws IOException {
    List<ObjectId> referents = new ArrayList<>();
    BitSet blobIndexes = new BitSet(0);
    ObjectLoader object = isDeclaredBlob || !reader.has(id) ? null : reader.openVerified(id);
    if (object != null && object.getType() != OBJ_BLOB) {
      Referents.visitAll(
          object.getType(),
          object.getCachedBytes(),
          (referent, type, _) -> {
            blobIndexes.set(referents.size(), type == OBJ_BLOB);
            referents.add(referent.copy());
          });
    }
    long heapBytes = HEAP_BYTES_PER_FRAME + (long) HEAP_BYTES_PER_ID * referents.size();
    return new Frame(
        id,
        referents,
        blobIndexes,
        referents.listIterator(),
        project.getSource().getTask().newReservation().add(heapBytes));
  }
}

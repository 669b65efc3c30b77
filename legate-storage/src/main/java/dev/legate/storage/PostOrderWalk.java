package dev.legate.storage;

import static org.eclipse.jgit.lib.Constants.OBJ_BAD;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.legate.storage.admission.Reservation;
import dev.legate.storage.ingest.Referents;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/** Visits each object after all that it points to, without recursion. */
record PostOrderWalk(ProjectObjects project, TieredObjectReader reader) {
  private static final int HEAP_BYTES_PER_ID = 40;
  private static final int HEAP_BYTES_PER_FRAME = 120;

  interface Filter {
    /** Must return true at most once for each object. */
    boolean shouldEnter(ObjectId id) throws IOException;
  }

  interface Visitor {
    void visitObject(ObjectId id, List<ObjectId> referents) throws IOException;
  }

  private record Frame(
      ObjectId id, List<ObjectId> referents, Iterator<ObjectId> remaining, Reservation memory) {}

  void visitAll(Iterable<ObjectId> rootIds, Filter filter, Visitor visitor) throws IOException {
    Deque<Frame> stack = new ArrayDeque<>();
    Iterator<ObjectId> roots = rootIds.iterator();
    while (roots.hasNext() || !stack.isEmpty()) {
      Iterator<ObjectId> current = stack.isEmpty() ? roots : stack.getFirst().remaining();
      if (current.hasNext()) {
        ObjectId id = current.next();
        if (filter.shouldEnter(id)) {
          stack.push(openFrame(id));
        }
      } else {
        Frame frame = stack.pop();
        frame.memory().close();
        visitor.visitObject(frame.id(), frame.referents());
      }
    }
  }

  private Frame openFrame(ObjectId id) throws IOException {
    int type = reader.findType(id);
    List<ObjectId> referents =
        type == OBJ_BLOB || type == OBJ_BAD ? List.of() : Referents.list(reader.open(id));
    long heapBytes = HEAP_BYTES_PER_FRAME + (long) HEAP_BYTES_PER_ID * referents.size();
    return new Frame(
        id,
        referents,
        referents.iterator(),
        project.getSource().getTask().newReservation().add(heapBytes));
  }
}

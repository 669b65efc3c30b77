package dev.legate.testing.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.internal.storage.dfs.DfsRepositoryDescription;
import org.eclipse.jgit.internal.storage.dfs.InMemoryRepository;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.NullProgressMonitor;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevTag;
import org.eclipse.jgit.transport.PackParser;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;

/** The pack that a server sent for a fetch. */
public final class FetchedPack {
  private final List<ObjectId> wants;
  private final byte[] bytes;

  FetchedPack(Collection<ObjectId> wants, byte[] bytes) {
    this.wants = List.copyOf(wants);
    this.bytes = bytes;
  }

  public int byteCount() {
    return bytes.length;
  }

  /** Verifies a pack that was fetched without haves, and returns its objects. */
  public Set<ObjectId> verify() throws IOException {
    return verify(_ -> false);
  }

  /**
   * Checks the checksum, the format of each object and connectivity.
   *
   * @param isKnown whether the client had an object, and all that it reaches, before the fetch
   * @return the objects of the pack that the wants reach
   * @throws MissingObjectException if a reachable object is neither in the pack nor known
   */
  public Set<ObjectId> verify(Predicate<ObjectId> isKnown) throws IOException {
    try (Repository repository = new InMemoryRepository(new DfsRepositoryDescription());
        ObjectInserter inserter = repository.newObjectInserter();
        ObjectReader reader = repository.newObjectReader()) {
      PackParser parser = inserter.newPackParser(new ByteArrayInputStream(bytes));
      parser.setObjectChecking(true);
      parser.parse(NullProgressMonitor.INSTANCE);

      Set<ObjectId> reached = new HashSet<>();
      Deque<ObjectId> pending = new ArrayDeque<>(wants);
      while (!pending.isEmpty()) {
        ObjectId id = pending.pop().copy();
        if (reader.has(id)) {
          if (reached.add(id)) {
            pending.addAll(listReferents(reader.open(id)));
          }
        } else if (!isKnown.test(id)) {
          throw new MissingObjectException(id, "object");
        }
      }
      return reached;
    }
  }

  private static List<ObjectId> listReferents(ObjectLoader object) throws IOException {
    List<ObjectId> referents = new ArrayList<>();
    switch (object.getType()) {
      case Constants.OBJ_COMMIT -> {
        RevCommit commit = RevCommit.parse(object.getCachedBytes());
        referents.add(commit.getTree());
        referents.addAll(List.of(commit.getParents()));
      }
      case Constants.OBJ_TREE -> {
        CanonicalTreeParser tree = new CanonicalTreeParser();
        for (tree.reset(object.getCachedBytes()); !tree.eof(); tree.next(1)) {
          if (tree.getEntryFileMode().getObjectType() != Constants.OBJ_COMMIT) {
            referents.add(tree.getEntryObjectId());
          }
        }
      }
      case Constants.OBJ_TAG -> referents.add(RevTag.parse(object.getCachedBytes()).getObject());
      default -> {}
    }
    return referents;
  }
}

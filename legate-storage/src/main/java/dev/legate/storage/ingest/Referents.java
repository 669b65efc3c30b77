package dev.legate.storage.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.MutableObjectId;
import org.eclipse.jgit.lib.ObjectChecker;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.util.MutableInteger;
import org.eclipse.jgit.util.RawParseUtils;

/** Lists the objects that a well-formed commit, tree or tag points to. */
public final class Referents {
  private static final int HEX_LINE_BYTES = Constants.OBJECT_ID_STRING_LENGTH + 1;

  /** Receives each referent. */
  public interface Visitor {
    /**
     * Visits one referent.
     *
     * @param id is overwritten after the call
     * @param mode the file mode of a tree entry, otherwise 0
     */
    void visit(AnyObjectId id, int type, int mode) throws IOException;
  }

  private Referents() {}

  /** Visits every referent except submodule commits, which belong to other repositories. */
  public static void visitAll(int type, byte[] content, Visitor visitor) throws IOException {
    switch (type) {
      case OBJ_COMMIT -> visitCommit(content, visitor);
      case OBJ_TREE -> visitTree(content, visitor);
      case OBJ_TAG -> visitTag(content, visitor);
      default -> throw new IllegalArgumentException("type=%d has no referents".formatted(type));
    }
  }

  /** Returns the referents of a stored object that is not a blob. */
  public static List<ObjectId> list(ObjectLoader object) throws IOException {
    List<ObjectId> ids = new ArrayList<>();
    visitAll(object.getType(), object.getCachedBytes(), (id, _, _) -> ids.add(id.copy()));
    return ids;
  }

  private static void visitCommit(byte[] content, Visitor visitor) throws IOException {
    var id = new MutableObjectId();
    int position = ObjectChecker.tree.length;
    id.fromString(content, position);
    visitor.visit(id, OBJ_TREE, 0);
    while ((position =
            RawParseUtils.match(content, position + HEX_LINE_BYTES, ObjectChecker.parent))
        >= 0) {
      id.fromString(content, position);
      visitor.visit(id, OBJ_COMMIT, 0);
    }
  }

  private static void visitTree(byte[] content, Visitor visitor) throws IOException {
    for (var entry = new TreeCursor(content); entry.advance(); ) {
      if (!entry.isSubmodule()) {
        visitor.visit(entry.getId(), entry.getType(), entry.getMode());
      }
    }
  }

  private static void visitTag(byte[] content, Visitor visitor) throws IOException {
    ObjectId id = ObjectId.fromString(content, ObjectChecker.object.length);
    var position = new MutableInteger();
    position.value = ObjectChecker.object.length + HEX_LINE_BYTES + ObjectChecker.type.length;
    visitor.visit(id, Constants.decodeTypeString(id, content, (byte) '\n', position), 0);
  }
}

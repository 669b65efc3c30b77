package dev.legate.testing.client;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.TreeFormatter;

/**
 * A commit with a flat tree, built without a repository. It retains only what its children need.
 *
 * @param files blob IDs by ASCII file name
 */
public record SyntheticCommit(ObjectId id, Map<String, ObjectId> files) {
  /** Adds a commit of one file and no parent to {@code pack}. */
  public static SyntheticCommit createRoot(
      PackBuilder pack, String fileName, byte[] content, String message) {
    return create(pack, List.of(), Map.of(fileName, pack.addObject(OBJ_BLOB, content)), message);
  }

  /** Adds a child that creates or replaces one file to {@code pack}. */
  public SyntheticCommit createChild(
      PackBuilder pack, String fileName, byte[] content, String message) {
    SortedMap<String, ObjectId> childFiles = new TreeMap<>(files);
    childFiles.put(fileName, pack.addObject(OBJ_BLOB, content));
    return create(pack, List.of(id), childFiles, message);
  }

  private static SyntheticCommit create(
      PackBuilder pack, List<ObjectId> parents, Map<String, ObjectId> sortedFiles, String message) {
    TreeFormatter tree = new TreeFormatter();
    sortedFiles.forEach((name, blobId) -> tree.append(name, FileMode.REGULAR_FILE, blobId));
    return new SyntheticCommit(
        addCommit(pack, pack.addObject(OBJ_TREE, tree.toByteArray()), parents, message),
        sortedFiles);
  }

  /** Adds a commit of any tree to {@code pack}, and returns its ID. */
  public static ObjectId addCommit(
      PackBuilder pack, ObjectId treeId, List<ObjectId> parents, String message) {
    PersonIdent author = new PersonIdent("Test Author", "author@example.com");
    CommitBuilder commit = new CommitBuilder();
    commit.setTreeId(treeId);
    commit.setParentIds(parents);
    commit.setAuthor(author);
    commit.setCommitter(author);
    commit.setMessage(message);
    try {
      return pack.addObject(OBJ_COMMIT, commit.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

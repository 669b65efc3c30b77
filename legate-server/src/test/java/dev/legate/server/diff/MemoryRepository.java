package dev.legate.server.diff;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import org.eclipse.jgit.dircache.DirCache;
import org.eclipse.jgit.dircache.DirCacheBuilder;
import org.eclipse.jgit.dircache.DirCacheEntry;
import org.eclipse.jgit.internal.storage.dfs.DfsRepositoryDescription;
import org.eclipse.jgit.internal.storage.dfs.InMemoryRepository;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.RefUpdate;

/** A repository in which a test states each commit's whole tree. */
public final class MemoryRepository extends InMemoryRepository {
  private int commitCount;

  public MemoryRepository() {
    super(new DfsRepositoryDescription("test"));
  }

  /** Creates a commit with the subject "Commit N", where N counts from 1. */
  public ObjectId createCommit(Map<String, String> contentByPath, ObjectId... parents)
      throws IOException {
    try (ObjectInserter inserter = newObjectInserter()) {
      DirCache index = DirCache.newInCore();
      DirCacheBuilder builder = index.builder();
      for (Map.Entry<String, String> file : contentByPath.entrySet()) {
        DirCacheEntry entry = new DirCacheEntry(file.getKey());
        entry.setFileMode(FileMode.REGULAR_FILE);
        entry.setObjectId(inserter.insert(Constants.OBJ_BLOB, file.getValue().getBytes(UTF_8)));
        builder.add(entry);
      }
      builder.finish();
      commitCount++;
      PersonIdent author =
          new PersonIdent(
              "Asha", "asha@example.com", Instant.ofEpochSecond(commitCount), ZoneOffset.UTC);
      CommitBuilder commit = new CommitBuilder();
      commit.setTreeId(index.writeTree(inserter));
      commit.setParentIds(parents);
      commit.setAuthor(author);
      commit.setCommitter(author);
      commit.setMessage("Commit " + commitCount + "\n");
      ObjectId id = inserter.insert(commit);
      inserter.flush();
      return id;
    }
  }

  public void setRef(String name, ObjectId id) throws IOException {
    RefUpdate update = updateRef(name);
    update.setNewObjectId(id);
    update.forceUpdate();
  }
}

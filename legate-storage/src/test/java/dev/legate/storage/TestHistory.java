package dev.legate.storage;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.eclipse.jgit.dircache.DirCache;
import org.eclipse.jgit.dircache.DirCacheBuilder;
import org.eclipse.jgit.dircache.DirCacheEntry;
import org.eclipse.jgit.internal.storage.dfs.DfsRepositoryDescription;
import org.eclipse.jgit.internal.storage.dfs.InMemoryRepository;
import org.eclipse.jgit.internal.storage.pack.PackWriter;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.NullProgressMonitor;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.revwalk.ObjectWalk;
import org.eclipse.jgit.storage.pack.PackConfig;
import org.eclipse.jgit.transport.PackParser;

/** A client's repository in JGit's own storage, which shares no code with the store under test. */
final class TestHistory implements AutoCloseable {
  private final InMemoryRepository repository =
      new InMemoryRepository(new DfsRepositoryDescription());
  private final Map<String, ObjectId> files = new TreeMap<>();
  private List<ObjectId> parents = List.of();
  private int commitCount;

  static byte[] createRandomBytes(long seed, int size) {
    byte[] bytes = new byte[size];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  /** Commits a small edit of one of a few files, which makes the next pack thin. */
  ObjectId commitEdit() throws IOException {
    byte[] content = createRandomBytes(commitCount % 3, 2000);
    ByteBuffer.wrap(content).putInt(commitCount);
    return commit("src/module/file-" + commitCount % 3, content);
  }

  @CanIgnoreReturnValue
  ObjectId commit(String path, byte[] content) throws IOException {
    try (ObjectInserter inserter = repository.newObjectInserter()) {
      files.put(path, inserter.insert(OBJ_BLOB, content));
      DirCache index = DirCache.newInCore();
      DirCacheBuilder builder = index.builder();
      files.forEach((name, id) -> {
        var entry = new DirCacheEntry(name);
        entry.setFileMode(FileMode.REGULAR_FILE);
        entry.setObjectId(id);
        builder.add(entry);
      });
      builder.finish();
      var author =
          new PersonIdent(
              "Ada", "ada@example.com", Instant.ofEpochSecond(++commitCount), ZoneOffset.UTC);
      var commit = new CommitBuilder();
      commit.setTreeId(index.writeTree(inserter));
      commit.setParentIds(parents);
      commit.setAuthor(author);
      commit.setCommitter(author);
      parents = List.of(inserter.insert(commit));
      inserter.flush();
      return parents.getFirst();
    }
  }

  /** Sets the parents of the next commit. */
  void setParents(List<ObjectId> parents) {
    this.parents = parents;
  }

  Set<ObjectId> listReachable(Collection<ObjectId> tips) throws IOException {
    try (var walk = new ObjectWalk(repository)) {
      for (ObjectId tip : tips) {
        walk.markStart(walk.parseAny(tip));
      }
      Set<ObjectId> ids = Sets.newHashSet(walk);
      for (ObjectId id = walk.nextObject(); id != null; id = walk.nextObject()) {
        ids.add(id);
      }
      return ids;
    }
  }

  byte[] createPack(ObjectId tip, Set<ObjectId> haves) throws IOException {
    var output = new ByteArrayOutputStream();
    var config = new PackConfig();
    config.setThreads(1);
    try (var writer = new PackWriter(config, repository.newObjectReader())) {
      writer.setThin(true);
      writer.setDeltaBaseAsOffset(true);
      writer.preparePack(NullProgressMonitor.INSTANCE, Set.of(tip), haves);
      writer.writePack(NullProgressMonitor.INSTANCE, NullProgressMonitor.INSTANCE, output);
    }
    return output.toByteArray();
  }

  void receive(byte[] pack) throws IOException {
    receive(pack, /* isThin= */ false);
  }

  void receive(byte[] pack, boolean isThin) throws IOException {
    try (ObjectInserter inserter = repository.newObjectInserter()) {
      PackParser parser = inserter.newPackParser(new ByteArrayInputStream(pack));
      parser.setAllowThin(isThin);
      parser.parse(NullProgressMonitor.INSTANCE);
      inserter.flush();
    }
  }

  void verifyComplete(ObjectId tip) throws IOException {
    try (var walk = new ObjectWalk(repository)) {
      walk.markStart(walk.parseAny(tip));
      walk.checkConnectivity();
    }
  }

  @Override
  public void close() {
    repository.close();
  }
}

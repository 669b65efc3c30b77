package dev.legate.cli.local.demo;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.legate.cli.CommandException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.eclipse.jgit.dircache.DirCache;
import org.eclipse.jgit.dircache.DirCacheBuilder;
import org.eclipse.jgit.dircache.DirCacheEntry;
import org.eclipse.jgit.internal.storage.dfs.DfsRepositoryDescription;
import org.eclipse.jgit.internal.storage.dfs.InMemoryRepository;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.NullProgressMonitor;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.transport.CredentialsProvider;
import org.eclipse.jgit.transport.PushResult;
import org.eclipse.jgit.transport.RemoteRefUpdate;
import org.eclipse.jgit.transport.Transport;
import org.eclipse.jgit.transport.URIish;
import org.eclipse.jgit.util.FS;

/** An in-memory repository in which the sample commits are made, and from which they are pushed. */
final class DemoRepository implements AutoCloseable {
  private static final Duration COMMIT_INTERVAL = Duration.ofMinutes(197);

  /** A commit with the text of all its files. */
  record Snapshot(ObjectId commitId, Map<String, String> files) {
    static final Snapshot EMPTY = new Snapshot(ObjectId.zeroId(), Map.of());
  }

  private final Repository repository;
  private Instant commitTime = Instant.now().minus(Duration.ofDays(2));

  DemoRepository() throws IOException {
    repository =
        new InMemoryRepository.Builder()
            .setRepositoryDescription(new DfsRepositoryDescription())
            .setFS(FS.DETECTED)
            .build();
  }

  Snapshot createCommit(Snapshot parent, DemoData.Commit change, DemoData.User author)
      throws IOException {
    Map<String, String> files = new TreeMap<>(parent.files());
    files.putAll(change.files());
    for (DemoData.Edit edit : change.edits()) {
      String text = files.getOrDefault(edit.path(), "");
      checkArgument(text.contains(edit.replace()), "%s does not apply", edit);
      files.put(edit.path(), text.replace(edit.replace(), edit.with()));
    }
    commitTime = commitTime.plus(COMMIT_INTERVAL);
    try (ObjectInserter inserter = repository.newObjectInserter()) {
      CommitBuilder commit = new CommitBuilder();
      commit.setTreeId(insertTree(inserter, files));
      if (!parent.equals(Snapshot.EMPTY)) {
        commit.setParentId(parent.commitId());
      }
      commit.setAuthor(new PersonIdent(author.name(), author.email(), commitTime, ZoneOffset.UTC));
      commit.setCommitter(commit.getAuthor());
      commit.setMessage(change.message());
      ObjectId commitId = inserter.insert(commit);
      inserter.flush();
      return new Snapshot(commitId, files);
    }
  }

  /** Pushes {@code commitId} to {@code ref}, and returns the server's messages. */
  String push(
      URI url, CredentialsProvider credentials, ObjectId commitId, String ref, List<String> options)
      throws IOException {
    RemoteRefUpdate update =
        new RemoteRefUpdate(repository, commitId.name(), commitId, ref, false, null, null);
    try (Transport transport = Transport.open(repository, new URIish(url.toURL()))) {
      transport.setCredentialsProvider(credentials);
      transport.setPushOptions(options.isEmpty() ? null : options);
      PushResult result = transport.push(NullProgressMonitor.INSTANCE, List.of(update));
      if (update.getStatus() != RemoteRefUpdate.Status.OK) {
        throw new CommandException(
            "The push of sample data to %s failed: %s".formatted(url, update));
      }
      return result.getMessages();
    }
  }

  @Override
  public void close() {
    repository.close();
  }

  private static ObjectId insertTree(ObjectInserter inserter, Map<String, String> files)
      throws IOException {
    DirCache index = DirCache.newInCore();
    DirCacheBuilder builder = index.builder();
    for (Map.Entry<String, String> file : files.entrySet()) {
      DirCacheEntry entry = new DirCacheEntry(file.getKey());
      entry.setFileMode(FileMode.REGULAR_FILE);
      entry.setObjectId(inserter.insert(Constants.OBJ_BLOB, file.getValue().getBytes(UTF_8)));
      builder.add(entry);
    }
    builder.finish();
    return index.writeTree(inserter);
  }
}

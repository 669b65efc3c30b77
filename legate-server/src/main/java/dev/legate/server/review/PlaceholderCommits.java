package dev.legate.server.review;

import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.TreeFormatter;

/** Empty root commits that stand in for a revision's own. The message alone decides the ID. */
public final class PlaceholderCommits {
  private PlaceholderCommits() {}

  public static ObjectId insertCommit(ObjectInserter inserter, String message) throws IOException {
    PersonIdent author =
        new PersonIdent("Legate", "legate@noreply.invalid", Instant.EPOCH, ZoneOffset.UTC);
    CommitBuilder commit = new CommitBuilder();
    commit.setTreeId(inserter.insert(new TreeFormatter()));
    commit.setAuthor(author);
    commit.setCommitter(author);
    commit.setMessage(message);
    return inserter.insert(commit);
  }
}

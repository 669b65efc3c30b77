package dev.legate.server.merge;

import dev.legate.server.diff.CommitRange;
import java.io.IOException;
import java.io.InputStream;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;

/** Recognizes a rebase among objects that are not stored yet, such as those of a push. */
public final class Replays {
  private Replays() {}

  /** Returns whether {@code original} on the base of {@code copy} gives the files of its head. */
  public static boolean isReplay(ObjectReader reader, CommitRange original, CommitRange copy)
      throws IOException {
    try (ObjectInserter inserter = new HashingInserter(reader)) {
      return new TreeMerger(reader, inserter).isReplay(original, copy);
    } catch (MergeConflictException | MissingObjectException _) {
      // A merge with colliding renames reads its own results, which the inserter has discarded.
      return false;
    }
  }

  private static final class HashingInserter extends ObjectInserter.Formatter {
    private final ObjectReader reader;

    HashingInserter(ObjectReader reader) {
      this.reader = reader;
    }

    @Override
    public ObjectId insert(int type, long length, InputStream content) throws IOException {
      return idFor(type, length, content);
    }

    @Override
    public ObjectReader newReader() {
      return reader.newReader();
    }
  }
}

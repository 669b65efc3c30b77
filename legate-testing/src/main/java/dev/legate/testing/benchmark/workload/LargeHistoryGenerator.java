package dev.legate.testing.benchmark.workload;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.legate.storage.pack.EntryHeader;
import dev.legate.storage.pack.PackFormat;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.eclipse.jgit.internal.storage.pack.DeltaIndex;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.TreeFormatter;

/**
 * Writes a pack with the proportions of Linux to standard output, and its tip to standard error:
 * 80,000 files, and commits that each change two of them. The argument is the number of commits;
 * 1,250,000 make 10 million objects and 5 GB.
 */
public final class LargeHistoryGenerator {
  /** The entries of a tree at each depth. */
  private static final int[] WIDTHS = {40, 40, 50};

  private static final int BLOB_BYTES = 1500;
  private static final int MAX_DELTA_DEPTH = 50;

  private final SplittableRandom random = new SplittableRandom(1);
  private final MessageDigest objectDigest = Constants.newMessageDigest();
  private final OutputStream output;

  private LargeHistoryGenerator(OutputStream output) {
    this.output = output;
  }

  public static void main(String[] arguments) throws IOException {
    var output =
        new DigestOutputStream(
            new BufferedOutputStream(System.out, 1 << 20), Constants.newMessageDigest());
    ObjectId tip = new LargeHistoryGenerator(output).writeHistory(Integer.parseInt(arguments[0]));
    output.write(output.getMessageDigest().digest());
    output.flush();
    System.err.println(tip.name());
  }

  private ObjectId writeHistory(int commitCount) throws IOException {
    output.write(
        PackFormat.encodePackHeader(
            1 + WIDTHS[0] * (1 + WIDTHS[1] * (1 + WIDTHS[2])) + 1 + 8 * (commitCount - 1)));
    var root = new Directory(0);
    List<ObjectId> parents = List.of();
    for (int index = 0; index < commitCount; index++) {
      if (index > 0) {
        int half = WIDTHS[0] / 2;
        root.changeEntries(random.nextInt(half), half + random.nextInt(half));
      }
      var author =
          new PersonIdent(
              "Author",
              "author@example.com",
              Instant.ofEpochSecond(1_000_000_000L + index),
              ZoneOffset.UTC);
      var commit = new CommitBuilder();
      commit.setTreeId(root.id);
      commit.setParentIds(parents);
      commit.setAuthor(author);
      commit.setCommitter(author);
      commit.setMessage("Change " + index);
      parents = List.of(writeWhole(OBJ_COMMIT, commit.build()));
    }
    return parents.getFirst();
  }

  private ObjectId writeBlob() throws IOException {
    byte[] content = new byte[BLOB_BYTES];
    random.nextBytes(content);
    return writeWhole(OBJ_BLOB, content);
  }

  private ObjectId writeWhole(int type, byte[] content) throws IOException {
    EntryHeader.writeWhole(type, content.length, output);
    PackFormat.deflate(new ByteArrayInputStream(content), output);
    return computeId(type, content);
  }

  private ObjectId computeId(int type, byte[] content) {
    objectDigest.update(PackFormat.encodeHashPrefix(type, content.length));
    return ObjectId.fromRaw(objectDigest.digest(content));
  }

  private final class Directory {
    private final List<Directory> children = new ArrayList<>();
    private final List<ObjectId> entries = new ArrayList<>();
    private byte[] content = new byte[0];
    private ObjectId id = ObjectId.zeroId();
    private int versionCount;

    Directory(int depth) throws IOException {
      for (int index = 0; index < WIDTHS[depth]; index++) {
        if (depth + 1 < WIDTHS.length) {
          children.add(new Directory(depth + 1));
        }
        entries.add(children.isEmpty() ? writeBlob() : children.getLast().id);
      }
      writeTree();
    }

    void changeEntries(int... indexes) throws IOException {
      for (int index : indexes) {
        if (children.isEmpty()) {
          entries.set(index, writeBlob());
        } else {
          Directory child = children.get(index);
          child.changeEntries(random.nextInt(child.entries.size()));
          entries.set(index, child.id);
        }
      }
      writeTree();
    }

    private void writeTree() throws IOException {
      var tree = new TreeFormatter();
      for (int index = 0; index < entries.size(); index++) {
        tree.append(
            "name-" + (10 + index),
            children.isEmpty() ? FileMode.REGULAR_FILE : FileMode.TREE,
            entries.get(index));
      }
      byte[] base = content;
      content = tree.toByteArray();
      if (versionCount++ % MAX_DELTA_DEPTH == 0) {
        id = writeWhole(OBJ_TREE, content);
        return;
      }
      var delta = new ByteArrayOutputStream();
      new DeltaIndex(base).encode(delta, content);
      EntryHeader.writeWhole(OBJ_REF_DELTA, delta.size(), output);
      id.copyRawTo(output);
      PackFormat.deflate(new ByteArrayInputStream(delta.toByteArray()), output);
      id = computeId(OBJ_TREE, content);
    }
  }
}

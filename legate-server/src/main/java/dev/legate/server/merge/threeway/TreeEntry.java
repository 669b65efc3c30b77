package dev.legate.server.merge.threeway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.legate.server.diff.DiffService;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;

/** What a tree holds under one name, with a canonical mode. */
record TreeEntry(int mode, ObjectId id) {
  static final TreeEntry ABSENT = new TreeEntry(FileMode.TYPE_MISSING, ObjectId.zeroId());

  private static final int OWNER_EXECUTE_BIT = 0100;
  private static final int PREFIX_BYTES = 8192;

  static TreeEntry ofDirectory(ObjectId treeId) {
    return new TreeEntry(FileMode.TYPE_TREE, treeId);
  }

  int getType() {
    return mode & FileMode.TYPE_MASK;
  }

  boolean isPresent() {
    return mode != FileMode.TYPE_MISSING;
  }

  boolean isDirectory() {
    return getType() == FileMode.TYPE_TREE;
  }

  boolean isRegularFile() {
    return getType() == FileMode.TYPE_FILE;
  }

  /** Reads only the start of a regular file. */
  boolean isBinary(ObjectReader reader) throws IOException {
    try (InputStream input = reader.open(id).openStream()) {
      return DiffService.isBinary(input.readNBytes(PREFIX_BYTES));
    }
  }

  /** Returns the entries of a directory in tree order. A name holds each byte as one character. */
  SequencedMap<String, TreeEntry> readChildren(ObjectReader reader) throws IOException {
    SequencedMap<String, TreeEntry> children = new LinkedHashMap<>();
    if (isDirectory()) {
      for (CanonicalTreeParser parser = new CanonicalTreeParser(null, reader, id);
          !parser.eof();
          parser.next(1)) {
        children.put(
            new String(parser.getEntryPathBuffer(), 0, parser.getEntryPathLength(), ISO_8859_1),
            new TreeEntry(canonicalizeMode(parser.getEntryRawMode()), parser.getEntryObjectId()));
      }
    }
    return children;
  }

  /** Old repositories have modes such as 100664, which Git reads as 100644. */
  private static int canonicalizeMode(int mode) {
    int type = mode & FileMode.TYPE_MASK;
    if (type != FileMode.TYPE_FILE) {
      return type;
    }
    return ((mode & OWNER_EXECUTE_BIT) == 0 ? FileMode.REGULAR_FILE : FileMode.EXECUTABLE_FILE)
        .getBits();
  }
}

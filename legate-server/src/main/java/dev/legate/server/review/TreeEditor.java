package dev.legate.server.review;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.TreeFormatter;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;
import org.eclipse.jgit.treewalk.TreeWalk;

/**
 * Writes a copy of a tree with some files changed, reading only the directories on their paths.
 *
 * <p>A Git path is bytes in any encoding. A <em>raw path</em> holds each byte as one character.
 */
public final class TreeEditor {
  /** What a tree holds under one name. */
  public record Entry(int mode, ObjectId id) {
    public static final Entry ABSENT = new Entry(FileMode.TYPE_MISSING, ObjectId.zeroId());

    public static Entry read(TreeWalk walk, int treeIndex) {
      return new Entry(walk.getRawMode(treeIndex), walk.getObjectId(treeIndex));
    }

    public boolean isPresent() {
      return mode != FileMode.TYPE_MISSING;
    }

    public boolean isRegularFile() {
      return (mode & FileMode.TYPE_MASK) == FileMode.TYPE_FILE;
    }
  }

  private final ObjectReader reader;
  private final ObjectInserter inserter;

  /**
   * The edited directories. A directory's path and its name in its parent end in a slash, which
   * makes the natural order of names the order of a Git tree.
   */
  private final TreeMap<String, Map<String, Entry>> directories = new TreeMap<>();

  public TreeEditor(ObjectReader reader, ObjectInserter inserter, ObjectId treeId)
      throws IOException {
    this.reader = reader;
    this.inserter = inserter;
    directories.put("", readDirectory(new Entry(FileMode.TYPE_TREE, treeId)));
  }

  public static String toRawPath(String path) {
    return new String(path.getBytes(UTF_8), ISO_8859_1);
  }

  public static String fromRawPath(String rawPath) {
    return new String(rawPath.getBytes(ISO_8859_1), UTF_8);
  }

  /** Returns {@link Entry#ABSENT} if there is nothing, or a directory, at {@code rawPath}. */
  public Entry getFile(String rawPath) throws IOException {
    return openParent(rawPath).getOrDefault(getName(rawPath), Entry.ABSENT);
  }

  /** Adds or replaces the file at {@code rawPath}, or deletes it for {@link Entry#ABSENT}. */
  public void putFile(String rawPath, Entry file) throws IOException {
    openParent(rawPath).put(getName(rawPath), file);
  }

  /**
   * Inserts the edited trees, without directories that became empty, and returns the root.
   *
   * @param collisionHandler receives each raw path that is now both a file and a directory; the
   *     result is then not a valid tree
   */
  public ObjectId writeTree(Consumer<String> collisionHandler) throws IOException {
    ObjectId treeId = ObjectId.zeroId();
    for (Map.Entry<String, Map<String, Entry>> directory : directories.descendingMap().entrySet()) {
      String path = directory.getKey();
      Map<String, Entry> entries = directory.getValue();
      entries.values().removeIf(entry -> !entry.isPresent());
      TreeFormatter tree = new TreeFormatter();
      entries.forEach((name, entry) -> {
        if (entries.containsKey(name + "/")) {
          collisionHandler.accept(path + name);
        } else {
          tree.append(
              name.replace("/", "").getBytes(ISO_8859_1),
              FileMode.fromBits(entry.mode()),
              entry.id());
        }
      });
      treeId = inserter.insert(tree);
      if (!path.isEmpty()) {
        int nameStart = path.lastIndexOf('/', path.length() - 2) + 1;
        requireNonNull(directories.get(path.substring(0, nameStart)))
            .put(
                path.substring(nameStart),
                entries.isEmpty() ? Entry.ABSENT : new Entry(FileMode.TYPE_TREE, treeId));
      }
    }
    return treeId;
  }

  private static String getName(String rawPath) {
    return rawPath.substring(rawPath.lastIndexOf('/') + 1);
  }

  private Map<String, Entry> openParent(String rawPath) throws IOException {
    Map<String, Entry> directory = requireNonNull(directories.get(""));
    int nameStart = 0;
    for (int slash = rawPath.indexOf('/'); slash >= 0; slash = rawPath.indexOf('/', nameStart)) {
      String childPath = rawPath.substring(0, slash + 1);
      Map<String, Entry> child = directories.get(childPath);
      if (child == null) {
        child = readDirectory(directory.getOrDefault(childPath.substring(nameStart), Entry.ABSENT));
        directories.put(childPath, child);
      }
      directory = child;
      nameStart = slash + 1;
    }
    return directory;
  }

  private Map<String, Entry> readDirectory(Entry directory) throws IOException {
    Map<String, Entry> entries = new TreeMap<>();
    if (directory.isPresent()) {
      for (CanonicalTreeParser parser = new CanonicalTreeParser(null, reader, directory.id());
          !parser.eof();
          parser.next(1)) {
        String name =
            new String(parser.getEntryPathBuffer(), 0, parser.getEntryPathLength(), ISO_8859_1);
        int mode = parser.getEntryRawMode();
        entries.put(
            FileMode.TREE.equals(mode) ? name + "/" : name,
            new Entry(mode, parser.getEntryObjectId()));
      }
    }
    return entries;
  }
}

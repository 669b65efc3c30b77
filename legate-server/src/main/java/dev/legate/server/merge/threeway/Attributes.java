package dev.legate.server.merge.threeway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import dev.legate.server.merge.threeway.AttributesFile.Assignment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** The attributes that the {@code .gitattributes} files of one tree give to paths. */
final class Attributes {
  // No value in a file contains a space, so these cannot be confused with one.
  static final String SET = " set";
  static final String UNSET = " unset";
  static final String UNSPECIFIED = " unspecified";

  private static final String FILE_NAME = ".gitattributes";
  private static final int RETAINED_BYTES_PER_FILE_BYTE = 64;

  /** Bounds the cached directories without attributes, because an archive visits all of a tree. */
  private static final int MAX_PLAIN_DIRECTORY_COUNT = 100;

  private static final Map<String, List<Assignment>> BUILT_IN_MACROS =
      AttributesFile.parse("[attr]binary -diff -merge -text").macros();

  private record Directory(Map<String, TreeEntry> children, AttributesFile attributes) {}

  private final ObjectReader reader;
  private final TreeEntry root;
  private final MergeBudget budget;
  private final Map<TreeEntry, Directory> directoriesByEntry = new HashMap<>();

  Attributes(ObjectReader reader, ObjectId treeId, MergeBudget budget) {
    this.reader = reader;
    this.root = TreeEntry.ofDirectory(treeId);
    this.budget = budget;
  }

  /**
   * Returns the value of {@code attribute} for a path, which the tree need not contain. That of a
   * directory ends with a slash.
   */
  String getValue(String path, String attribute) throws IOException {
    return getValues(path).getOrDefault(attribute, UNSPECIFIED);
  }

  Map<String, String> getValues(String path) throws IOException {
    // Only the root directory can define macros.
    Map<String, List<Assignment>> macros = new HashMap<>(BUILT_IN_MACROS);
    macros.putAll(readDirectory(root).attributes().macros());
    Map<String, String> values = new HashMap<>();
    Deque<Assignment> pending = new ArrayDeque<>(listAssignments(path));
    while (!pending.isEmpty()) {
      Assignment last = pending.removeLast();
      if (values.putIfAbsent(last.name(), last.value()) == null && last.value().equals(SET)) {
        pending.addAll(macros.getOrDefault(last.name(), List.of()));
      }
    }
    return values;
  }

  /** Returns the assignments of all rules that match {@code path}; a later one takes precedence. */
  private List<Assignment> listAssignments(String path) throws IOException {
    List<Assignment> assignments = new ArrayList<>();
    List<String> segments = Splitter.on('/').omitEmptyStrings().splitToList(path);
    TreeEntry entry = root;
    for (int index = 0; index < segments.size(); index++) {
      Directory directory = readDirectory(entry);
      for (AttributesFile.Rule rule : directory.attributes().rules()) {
        if (rule.pattern()
            .matchesPath(segments.subList(index, segments.size()), path.endsWith("/"), budget)) {
          assignments.addAll(rule.assignments());
        }
      }
      entry = directory.children().getOrDefault(segments.get(index), TreeEntry.ABSENT);
    }
    return assignments;
  }

  private Directory readDirectory(TreeEntry entry) throws IOException {
    Directory directory = directoriesByEntry.get(entry);
    if (directory == null) {
      Map<String, TreeEntry> children = entry.readChildren(reader);
      TreeEntry file = children.getOrDefault(FILE_NAME, TreeEntry.ABSENT);
      directory =
          new Directory(children, AttributesFile.parse(file.isRegularFile() ? readText(file) : ""));
      if (directoriesByEntry.size() % MAX_PLAIN_DIRECTORY_COUNT == 0) {
        directoriesByEntry.values().removeIf(cached -> !cached.children().containsKey(FILE_NAME));
      }
      directoriesByEntry.put(entry, directory);
    }
    return directory;
  }

  private String readText(TreeEntry file) throws IOException {
    long size = reader.getObjectSize(file.id(), Constants.OBJ_BLOB);
    budget.addRetainedBytes(RETAINED_BYTES_PER_FILE_BYTE * size);
    return new String(reader.open(file.id()).getCachedBytes((int) size), ISO_8859_1);
  }
}

package dev.legate.cli.transfer.gerrit;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import dev.legate.cli.transfer.host.GitProcess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;

/**
 * Reads the notes of many {@code meta} commits with a few Git processes. A note is named after a
 * patch set, or after its parent for the comments on that side, so only the tree lists them all.
 */
final class NoteTrees {
  /** Notes get one level of directories beyond 256, and never more than this. */
  private static final int MAX_DEPTH = 3;

  private NoteTrees() {}

  /** Returns the notes of each of {@code tipIds}, by their paths. */
  static Table<String, String, byte[]> readNotes(GitProcess git, Collection<String> tipIds) {
    Table<String, String, String> blobIds = HashBasedTable.create();
    List<String> treeNames = tipIds.stream().map(id -> id + ":").toList();
    for (int depth = 0; depth < MAX_DEPTH && !treeNames.isEmpty(); depth++) {
      List<String> subtreeNames = new ArrayList<>();
      git.readObjects(treeNames)
          .forEach((name, tree) -> addEntries(name, tree, blobIds, subtreeNames));
      treeNames = subtreeNames;
    }
    Map<String, byte[]> contentsById = git.readObjects(Set.copyOf(blobIds.values()));
    return Tables.transformValues(blobIds, id -> requireNonNull(contentsById.get(id)));
  }

  /** {@code name} is {@code TIP:DIRECTORY}. */
  private static void addEntries(
      String name, byte[] tree, Table<String, String, String> blobIds, List<String> subtreeNames) {
    List<String> parts = Splitter.on(':').splitToList(name);
    CanonicalTreeParser entry = new CanonicalTreeParser();
    for (entry.reset(tree); !entry.eof(); entry.next(1)) {
      String path = entry.getEntryPathString();
      if (!path.matches("\\p{XDigit}+")) {
        continue;
      }
      if (entry.getEntryFileMode().equals(FileMode.TREE)) {
        subtreeNames.add(name + path + "/");
      } else {
        blobIds.put(parts.getFirst(), parts.getLast() + path, entry.getEntryObjectId().name());
      }
    }
  }
}

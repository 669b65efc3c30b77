package dev.legate.storage.pack;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.TreeFormatter;
import org.junit.jupiter.api.Test;

class ChangedEntriesTest {
  private static final List<FileMode> MODES =
      List.of(FileMode.REGULAR_FILE, FileMode.TREE, FileMode.GITLINK);

  private record TreeItem(FileMode mode, ObjectId id) {}

  @Test
  void visitsExactlyTheEntriesThatThePreviousTreeLacks() {
    Random random = new Random(1);
    ChangedEntries changes = new ChangedEntries(_ -> {});
    SortedMap<String, TreeItem> entries = new TreeMap<>();
    for (int round = 0; round < 2000; round++) {
      Map<String, TreeItem> previous = Map.copyOf(entries);
      for (int count = random.nextInt(4); count > 0; count--) {
        entries.remove("file" + random.nextInt(30));
        entries.put(
            "file" + random.nextInt(30),
            new TreeItem(
                MODES.get(random.nextInt(3)), new ObjectId(0, 0, 0, 0, random.nextInt(3))));
      }
      TreeFormatter tree = new TreeFormatter();
      entries.forEach((name, entry) -> tree.append(name, entry.mode(), entry.id()));
      List<ObjectId> visited = new ArrayList<>();

      changes.visitEntries(tree.toByteArray(), 0, (id, _, _) -> visited.add(id.copy()));

      assertThat(visited)
          .isEqualTo(
              Sets.difference(entries.entrySet(), previous.entrySet()).stream()
                  .map(Map.Entry::getValue)
                  .filter(entry -> entry.mode().getBits() != FileMode.TYPE_GITLINK)
                  .map(TreeItem::id)
                  .toList());
    }
  }
}

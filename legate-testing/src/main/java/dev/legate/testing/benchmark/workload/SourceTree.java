package dev.legate.testing.benchmark.workload;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.legate.testing.client.PackBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.TreeFormatter;

/**
 * An immutable directory of generated source files, or one such file.
 *
 * @param children empty for a file
 */
record SourceTree(ObjectId id, long seed, List<SourceTree> children) {
  private static final int FAN_OUT = 12;
  private static final List<String> NAMES =
      IntStream.rangeClosed(0, FAN_OUT).mapToObj("module%02d"::formatted).toList();

  static SourceTree generate(PackBuilder pack, int fileCount, RandomGenerator random) {
    if (fileCount == 1) {
      return createFile(pack, random.nextLong(), 0);
    }
    int childCount =
        fileCount <= FAN_OUT ? fileCount : Math.min(FAN_OUT, Math.ceilDiv(fileCount, FAN_OUT));
    return createDirectory(
        pack,
        IntStream.range(0, childCount)
            .mapToObj(index -> generate(pack, (fileCount + index) / childCount, random))
            .toList());
  }

  /**
   * Edits a random file, or replaces it with {@code binaryBytes} random bytes if that is positive.
   */
  SourceTree changeFile(PackBuilder pack, int binaryBytes, RandomGenerator random) {
    if (!children.isEmpty()) {
      List<SourceTree> newChildren = new ArrayList<>(children);
      int index = random.nextInt(children.size());
      newChildren.set(index, children.get(index).changeFile(pack, binaryBytes, random));
      return createDirectory(pack, newChildren);
    }
    if (binaryBytes == 0) {
      return createFile(pack, seed, random.nextLong());
    }
    byte[] content = new byte[binaryBytes];
    random.nextBytes(content);
    return new SourceTree(pack.addObject(OBJ_BLOB, content), seed, List.of());
  }

  /** Adds a file to this directory, which must have at most {@link #FAN_OUT} entries. */
  SourceTree addFile(PackBuilder pack, RandomGenerator random) {
    List<SourceTree> newChildren = new ArrayList<>(children);
    newChildren.add(createFile(pack, random.nextLong(), 0));
    return createDirectory(pack, newChildren);
  }

  private static SourceTree createFile(PackBuilder pack, long seed, long editSeed) {
    return new SourceTree(
        pack.addObject(OBJ_BLOB, SourceText.generate(seed, editSeed)), seed, List.of());
  }

  private static SourceTree createDirectory(PackBuilder pack, List<SourceTree> children) {
    TreeFormatter tree = new TreeFormatter(64 * FAN_OUT);
    for (int i = 0; i < children.size(); i++) {
      SourceTree child = children.get(i);
      tree.append(
          NAMES.get(i), child.children.isEmpty() ? FileMode.REGULAR_FILE : FileMode.TREE, child.id);
    }
    return new SourceTree(pack.addObject(OBJ_TREE, tree.toByteArray()), 0, children);
  }
}

package dev.legate.testing.overload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.base.Strings;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.SyntheticCommit;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.TreeFormatter;

/** Branches that each take one property of a Git history to its limit. */
final class LargeHistory {
  /** Every branch has this path. */
  static final String PATH = "README.md";

  private static final int LONG_NAME_LENGTH = 90;

  /** A directory of the branch {@code paths} that has a README. */
  static final String README_DIRECTORY = PATH + ("/" + "0".repeat(LONG_NAME_LENGTH)).repeat(2);

  /** Multiplies the numbers of large files and commits. */
  private static final int SCALE = Integer.getInteger("overload.scale", 1);

  private static final int MAX_OBJECT_BYTES = (8 << 20) - 1000;
  private static final int MAX_TEXT_BYTES = 4 << 20;

  /** The blob or tree at {@link #PATH}, by branch. */
  final Map<String, ObjectId> contentIds = new LinkedHashMap<>();

  final Map<String, ObjectId> tips = new LinkedHashMap<>();

  private final SmartHttpClient remote;
  final ObjectId base;
  private final ObjectId file;
  private ObjectId annotatedTag;
  private PackBuilder pack = PackBuilder.createCompressing();

  /** Pushes {@code main}, the parent of all branches. */
  LargeHistory(SmartHttpClient remote) throws IOException {
    this.remote = remote;
    file = addBlob("a\n\nb\n");
    base = addCommit(addRoot(FileMode.REGULAR_FILE, file), List.of(), "Start");
    pushRef("refs/heads/main", base);
  }

  ObjectId getAnnotatedTag() {
    return annotatedTag;
  }

  void pushLargeBranches() throws IOException {
    byte[] binary = new byte[7 << 20];
    new Random(1).nextBytes(binary);
    pushBranch("small", FileMode.REGULAR_FILE, addBlob("c\n"));
    pushBranch("binary", FileMode.REGULAR_FILE, pack.addObject(OBJ_BLOB, binary));
    pushBranch("lines", FileMode.REGULAR_FILE, addBlob("\n".repeat(MAX_TEXT_BYTES)));
    pushBranch("markup", FileMode.REGULAR_FILE, addBlob(("<".repeat(80) + "\n").repeat(50_000)));
    pushBranch("links", FileMode.REGULAR_FILE, addBlob(LargeProject.EXPANDING_MARKDOWN));
    pushBranch(
        "files",
        FileMode.TREE,
        addTree(4 * SCALE, 3, FileMode.REGULAR_FILE, addBlob("x".repeat(MAX_TEXT_BYTES))));
    pushBranch(
        "wide", FileMode.TREE, addTree(MAX_OBJECT_BYTES / 34, 6, FileMode.REGULAR_FILE, file));
    TreeFormatter leaf = formatTree(1000, LONG_NAME_LENGTH, FileMode.REGULAR_FILE, file);
    leaf.append(PATH, FileMode.REGULAR_FILE, file);
    ObjectId millionPaths =
        addTree(
            1000, LONG_NAME_LENGTH, FileMode.TREE, pack.addObject(OBJ_TREE, leaf.toByteArray()));
    pushBranch(
        "paths", FileMode.TREE, addTree(1000, LONG_NAME_LENGTH, FileMode.TREE, millionPaths));
    pushBranch(
        "deep",
        FileMode.TREE,
        nestTree(addTree(20_000, 6, FileMode.REGULAR_FILE, file), /* depth= */ 500));
    pushCommits("messages", 2 * SCALE, "x".repeat(MAX_OBJECT_BYTES));
    pushCommits("commits", 300 * SCALE, "x".repeat(10_000));
    annotatedTag =
        pack.addObject(
            OBJ_TAG,
            "object %s\ntype commit\ntag long\ntagger A <a@example.com> 1 +0000\n\n%s"
                .formatted(base.name(), "x".repeat(MAX_OBJECT_BYTES))
                .getBytes(UTF_8));
    pushRef("refs/tags/long", annotatedTag);
  }

  /** Creates 1,000 branches with long names in one push. */
  static void pushManyBranches(SmartHttpClient remote, String prefix, ObjectId tip)
      throws IOException {
    List<RefCommand> commands =
        IntStream.range(0, 1000)
            .mapToObj(
                index -> RefCommand.create("refs/heads/%s%0200d".formatted(prefix, index), tip))
            .toList();
    remote
        .push(commands, /* isAtomic= */ false, new PackBuilder().build(), List.of())
        .requireAcknowledged();
  }

  private void pushBranch(String name, FileMode mode, ObjectId content) throws IOException {
    contentIds.put(name, content);
    tips.put(name, addCommit(addRoot(mode, content), List.of(base), name));
    pushRef("refs/heads/" + name, tips.get(name));
  }

  private void pushCommits(String name, int count, String message) throws IOException {
    contentIds.put(name, addBlob(name));
    ObjectId root = addRoot(FileMode.REGULAR_FILE, contentIds.get(name));
    ObjectId tip = base;
    for (int index = 0; index < count; index++) {
      tip = addCommit(root, List.of(tip), message);
    }
    tips.put(name, tip);
    pushRef("refs/heads/" + name, tip);
  }

  private void pushRef(String name, ObjectId id) throws IOException {
    remote.push(RefCommand.create(name, id), pack.build()).requireAcknowledged();
    pack = PackBuilder.createCompressing();
  }

  private ObjectId addBlob(String text) {
    return pack.addObject(OBJ_BLOB, text.getBytes(UTF_8));
  }

  private ObjectId addRoot(FileMode mode, ObjectId content) {
    var tree = new TreeFormatter();
    tree.append(PATH, mode, content);
    return pack.addObject(OBJ_TREE, tree.toByteArray());
  }

  private ObjectId nestTree(ObjectId leaf, int depth) {
    return depth == 0 ? leaf : addTree(1, 30, FileMode.TREE, nestTree(leaf, depth - 1));
  }

  private ObjectId addTree(int entryCount, int nameLength, FileMode mode, ObjectId content) {
    return pack.addObject(
        OBJ_TREE, formatTree(entryCount, nameLength, mode, content).toByteArray());
  }

  private static TreeFormatter formatTree(
      int entryCount, int nameLength, FileMode mode, ObjectId content) {
    var tree = new TreeFormatter();
    for (int index = 0; index < entryCount; index++) {
      tree.append(Strings.padStart(Integer.toString(index), nameLength, '0'), mode, content);
    }
    return tree;
  }

  private ObjectId addCommit(ObjectId tree, List<ObjectId> parents, String message) {
    return SyntheticCommit.addCommit(pack, tree, parents, message);
  }
}

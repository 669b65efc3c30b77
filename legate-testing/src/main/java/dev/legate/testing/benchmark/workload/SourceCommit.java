package dev.legate.testing.benchmark.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.legate.testing.client.PackBuilder;
import java.time.Instant;
import java.util.List;
import java.util.random.RandomGenerator;
import org.eclipse.jgit.lib.ObjectId;

/** A commit of generated source files in nested directories. */
public final class SourceCommit {
  private static final Instant FIRST_COMMIT_TIME = Instant.parse("2020-01-01T00:00:00Z");

  private final ObjectId id;
  private final SourceTree tree;
  private final Instant time;

  private SourceCommit(
      PackBuilder pack, SourceTree tree, List<SourceCommit> parents, String message) {
    this.tree = tree;
    time = parents.isEmpty() ? FIRST_COMMIT_TIME : parents.getLast().time.plusSeconds(60);
    String identity = "Developer <developer@example.com> " + time.getEpochSecond() + " +0000\n";
    StringBuilder text = new StringBuilder("tree " + tree.id().name() + "\n");
    parents.forEach(parent -> text.append("parent ").append(parent.id.name()).append('\n'));
    text.append("author " + identity + "committer " + identity + "\n" + message + "\n");
    id = pack.addObject(OBJ_COMMIT, text.toString().getBytes(UTF_8));
  }

  /** Adds a history of merged topic branches to {@code pack}, and returns its tip. */
  public static SourceCommit generateHistory(
      PackBuilder pack, int fileCount, int mergeCount, RandomGenerator random) {
    SourceCommit tip =
        new SourceCommit(
            pack, SourceTree.generate(pack, fileCount, random), List.of(), "Import the sources");
    for (int i = 0; i < mergeCount; i++) {
      SourceCommit topic = tip;
      for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
        topic = topic.createChild(pack, 0, "Change a file", random);
      }
      tip = new SourceCommit(pack, topic.tree, List.of(tip, topic), "Merge topic " + i);
    }
    return tip;
  }

  /** Adds a child that edits one file, or writes {@code binaryBytes} random bytes if positive. */
  public SourceCommit createChild(
      PackBuilder pack, int binaryBytes, String message, RandomGenerator random) {
    return new SourceCommit(
        pack, tree.changeFile(pack, binaryBytes, random), List.of(this), message);
  }

  /** Adds a child that creates one top-level file, and so conflicts with no edit. */
  public SourceCommit createChildWithNewFile(
      PackBuilder pack, String message, RandomGenerator random) {
    return new SourceCommit(pack, tree.addFile(pack, random), List.of(this), message);
  }

  public ObjectId id() {
    return id;
  }
}

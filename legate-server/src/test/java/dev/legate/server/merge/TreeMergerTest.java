package dev.legate.server.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.legate.server.review.TreeEditor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.lib.TreeFormatter;
import org.eclipse.jgit.storage.file.FileRepositoryBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares merges with those of the installed Git, which must be 2.38 or later. */
class TreeMergerTest {
  private static final int RANDOM_MERGE_COUNT = Integer.getInteger("legate.randomMergeCount", 200);
  private static final int LINE_COUNT = 24;
  private static final List<String> PATHS =
      List.of("a", "a.b", "a/x", "a/y", "a0", "b", "d/e/f", "d/e/g", "d/é", "d/名");

  private record TestFile(String text, int mode) {}

  private record GitResult(int exitCode, String output) {}

  private final Repository repository;
  private final ObjectInserter inserter;
  private final ObjectReader reader;

  TreeMergerTest(@TempDir Path directory) throws IOException {
    repository = new FileRepositoryBuilder().setGitDir(directory.toFile()).setBare().build();
    repository.create(true);
    inserter = repository.newObjectInserter();
    reader = inserter.newReader();
  }

  @AfterEach
  void closeRepository() {
    reader.close();
    inserter.close();
    repository.close();
  }

  @Test
  void randomEditsRenamesDeletionsAndModeChangesMergeAsInGit() throws IOException {
    int cleanCount = 0;
    for (int seed = 0; seed < RANDOM_MERGE_COUNT; seed++) {
      Random random = new Random(seed);
      Map<String, TestFile> files = new TreeMap<>();
      IntStream.range(0, 8).forEach(_ -> addFile(files, random, createFile(random)));
      ObjectId base = insertCommit(files);
      ObjectId ours = insertCommit(mutateFiles(files, random), base);
      ObjectId theirs = insertCommit(mutateFiles(files, random), base);

      Optional<ObjectId> merged = tryMerge(ours, theirs);

      assertThat(merged)
          .as(() ->
              runGit(
                      "show",
                      "--format=%h",
                      "--unified=0",
                      "--irreversible-delete",
                      ours.name(),
                      theirs.name())
                  .output())
          .isEqualTo(mergeWithGit(ours, theirs));
      cleanCount += merged.isPresent() ? 1 : 0;
    }
    assertThat(cleanCount).isBetween(RANDOM_MERGE_COUNT / 4, RANDOM_MERGE_COUNT * 9 / 10);
  }

  @Test
  void crissCrossHistoryUsesBothMergeBases() throws IOException {
    ObjectId root = insertCommit(createPair("0", "0"));
    ObjectId left = insertCommit(createPair("1", "0"), root);
    ObjectId right = insertCommit(createPair("0", "1"), root);
    ObjectId ours = insertCommit(createPair("2", "1"), left, right);
    ObjectId theirs = insertCommit(createPair("1", "2"), right, left);

    assertThat(tryMerge(ours, theirs)).isPresent().isEqualTo(mergeWithGit(ours, theirs));
  }

  @Test
  void keepsFinalNewlineIfBothSidesDeleteAnUnterminatedLastLine() throws IOException {
    ObjectId base = insertCommit(createPair("a\nb\nc", ""));
    ObjectId ours = insertCommit(createPair("a\nb\n", ""), base);
    ObjectId theirs = insertCommit(createPair("b\n", ""), base);

    assertThat(tryMerge(ours, theirs)).isPresent().isEqualTo(mergeWithGit(ours, theirs));
  }

  private Optional<ObjectId> tryMerge(ObjectId ours, ObjectId theirs) throws IOException {
    try {
      return Optional.of(new TreeMerger(reader, inserter).mergeCommits(ours, theirs));
    } catch (MergeConflictException e) {
      assertThat(e.getPaths()).isNotEmpty();
      return Optional.empty();
    }
  }

  private Optional<ObjectId> mergeWithGit(ObjectId ours, ObjectId theirs) {
    GitResult result =
        runGit(
            "-c",
            "merge.directoryRenames=false",
            "merge-tree",
            "--write-tree",
            ours.name(),
            theirs.name());
    assertThat(result.exitCode()).as(result.output()).isIn(0, 1);
    return result.exitCode() == 0
        ? Optional.of(ObjectId.fromString(result.output().strip()))
        : Optional.empty();
  }

  private GitResult runGit(String... arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(Lists.asList("git", arguments)).redirectErrorStream(true);
    builder.environment().put("GIT_DIR", repository.getDirectory().toString());
    try {
      Process git = builder.start();
      String output = new String(git.getInputStream().readAllBytes(), UTF_8);
      return new GitResult(git.onExit().join().exitValue(), output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ObjectId insertCommit(Map<String, TestFile> files, ObjectId... parents)
      throws IOException {
    TreeEditor tree = new TreeEditor(reader, inserter, inserter.insert(new TreeFormatter()));
    for (Map.Entry<String, TestFile> file : files.entrySet()) {
      ObjectId blobId = inserter.insert(Constants.OBJ_BLOB, file.getValue().text().getBytes(UTF_8));
      tree.putFile(
          TreeEditor.toRawPath(file.getKey()),
          new TreeEditor.Entry(file.getValue().mode(), blobId));
    }
    CommitBuilder commit = new CommitBuilder();
    commit.setTreeId(tree.writeTree(path -> assertThat(path).as("collision").isNull()));
    commit.setParentIds(parents);
    commit.setAuthor(new PersonIdent("Asha", "asha@example.com"));
    commit.setCommitter(commit.getAuthor());
    return inserter.insert(commit);
  }

  private static Map<String, TestFile> mutateFiles(Map<String, TestFile> original, Random random) {
    Map<String, TestFile> files = new TreeMap<>(original);
    for (int step = 0; step < 3 && !files.isEmpty(); step++) {
      String path = Iterables.get(files.keySet(), random.nextInt(files.size()));
      TestFile file = requireNonNull(files.get(path));
      switch (random.nextInt(9)) {
        case 0 -> files.remove(path);
        case 1 -> addFile(files, random, createFile(random));
        case 2, 3 -> addFile(files, random, requireNonNull(files.remove(path)));
        case 4 -> files.put(path, new TestFile(file.text(), FileMode.EXECUTABLE_FILE.getBits()));
        default -> {
          String marker = "<" + random.nextInt(LINE_COUNT) + ">";
          files.put(
              path,
              new TestFile(file.text().replace(marker, marker + random.nextInt()), file.mode()));
        }
      }
    }
    return files;
  }

  /** Adds {@code file} at a random path, unless that path collides with an existing one. */
  private static void addFile(Map<String, TestFile> files, Random random, TestFile file) {
    String path = PATHS.get(random.nextInt(PATHS.size()));
    if (files.keySet().stream()
        .noneMatch(other -> other.startsWith(path + "/") || path.startsWith(other + "/"))) {
      files.putIfAbsent(path, file);
    }
  }

  private static TestFile createFile(Random random) {
    String ending = random.nextBoolean() ? "\n" : "\r\n";
    String text =
        IntStream.range(0, LINE_COUNT)
            .mapToObj(index -> "<" + index + "> " + random.nextLong())
            .collect(Collectors.joining(ending, "", random.nextBoolean() ? ending : ""));
    return new TestFile(text, FileMode.REGULAR_FILE.getBits());
  }

  private static Map<String, TestFile> createPair(String firstText, String secondText) {
    int mode = FileMode.REGULAR_FILE.getBits();
    return Map.of("first", new TestFile(firstText, mode), "second", new TestFile(secondText, mode));
  }
}

package dev.legate.server.merge;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.legate.server.ScratchRepository.TestFile;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates files and changes in which names, lines and contents repeat, so that ties occur. */
final class RandomChanges {
  /** Git reads this from the working tree, and the merger from the target. */
  static final String ATTRIBUTES = "*.log merge=union\n*.lock -merge\n*.png binary\n";

  private static final List<String> DIRECTORIES =
      List.of("", "a/", "a/b/", "a/c/", "a.b/", "b/", "b/b/", "d/e/f/", "g/", "h/", "\351/");
  private static final List<String> NAMES =
      List.of("a", "a0", "b", "x", "y", "z", "w", "v", "n.log", "m.lock", "p.png", "\303\251");
  private static final List<Integer> MODES =
      List.of(0100644, 0100644, 0100755, 0100755, 0100664, 0100775, 0120000, 0160000);
  private static final Splitter LINES = Splitter.onPattern("(?<=\n)").omitEmptyStrings();

  private final SplittableRandom random;
  private final int vocabularySize;
  private final int uniqueLinePercentage;
  private final String terminator;

  RandomChanges(long seed) {
    random = new SplittableRandom(seed);
    vocabularySize = selectOne(List.of(2, 4, 10, 40));
    uniqueLinePercentage = selectOne(List.of(0, 10, 50, 90));
    terminator = random.nextInt(4) == 0 ? "\r\n" : "\n";
  }

  <T> T selectOne(Collection<T> values) {
    return Iterables.get(values, random.nextInt(values.size()));
  }

  Map<String, TestFile> createTextFile() {
    String text = String.join("", createLines(selectOne(List.of(3, 12, 40, 40, 400, 1500))));
    return Map.of(selectOne(List.of("x", "n.log")), new TestFile(text));
  }

  /** Edits the lines of every file, and sometimes removes its last terminator. */
  Map<String, TestFile> changeLines(Map<String, TestFile> original) {
    Map<String, TestFile> files = new TreeMap<>(original);
    files.replaceAll((_, file) -> {
      String text = editLines(file, 1 + random.nextInt(4)).content();
      return new TestFile(random.nextInt(6) == 0 ? text.stripTrailing() : text);
    });
    return files;
  }

  Map<String, TestFile> createTree() {
    Map<String, TestFile> files = new TreeMap<>();
    TestFile file = createFile();
    for (int count = selectOne(List.of(3, 8, 20)); count > 0; count--) {
      file = random.nextBoolean() ? createFile() : editLines(file, random.nextInt(3));
      addFile(files, createPath(), file);
    }
    return files;
  }

  Map<String, TestFile> changeTree(Map<String, TestFile> original) {
    Map<String, TestFile> files = new TreeMap<>(original);
    boolean onlyEdits = random.nextInt(3) == 0;
    for (int count = 1 + random.nextInt(4); count > 0 && !files.isEmpty(); count--) {
      String path = selectOne(files.keySet());
      TestFile file = requireNonNull(files.get(path));
      switch (onlyEdits ? -1 : random.nextInt(12)) {
        case 0 -> files.remove(path);
        case 1 -> addFile(files, createPath(), createFile());
        case 2 -> addFile(files, createPath(), file);
        case 3 -> files.put(path, new TestFile(file.content(), selectOne(MODES)));
        case 4, 5, 6, 7 -> moveFile(files, path);
        case 8, 9 -> moveDirectory(files, path.substring(0, path.indexOf('/') + 1));
        default -> files.put(path, editLines(file, 1));
      }
    }
    return files;
  }

  /** Replaces a file with up to three copies, which may be edited and may keep its name. */
  private void moveFile(Map<String, TestFile> files, String path) {
    TestFile file = requireNonNull(files.remove(path));
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      String sameNamed = selectOne(DIRECTORIES) + path.substring(path.lastIndexOf('/') + 1);
      addFile(
          files,
          random.nextBoolean() ? sameNamed : createPath(),
          editLines(file, selectOne(List.of(0, 0, 1, 2, 6))));
    }
  }

  private void moveDirectory(Map<String, TestFile> files, String source) {
    String destination = selectOne(DIRECTORIES);
    for (String path : files.keySet().stream().filter(name -> name.startsWith(source)).toList()) {
      addFile(
          files,
          (random.nextInt(5) == 0 ? selectOne(DIRECTORIES) : destination)
              + path.substring(source.length()),
          editLines(requireNonNull(files.remove(path)), random.nextInt(2)));
    }
  }

  /** Adds nothing if {@code path} is taken, as a file or as a directory. */
  private static void addFile(Map<String, TestFile> files, String path, TestFile file) {
    if (files.keySet().stream()
        .noneMatch(other -> other.startsWith(path + "/") || path.startsWith(other + "/"))) {
      files.putIfAbsent(path, file);
    }
  }

  private String createPath() {
    return selectOne(DIRECTORIES) + selectOne(NAMES);
  }

  /** Every line has a terminator: Git's similarity ignored an unterminated line until 2.44. */
  private TestFile createFile() {
    String text = String.join("", createLines(selectOne(List.of(0, 6, 20, 20, 20, 30, 30, 30))));
    return new TestFile(
        random.nextInt(20) == 0 ? "\0\n" + text : text,
        random.nextInt(4) == 0 ? selectOne(MODES) : MODES.getFirst());
  }

  private TestFile editLines(TestFile file, int editCount) {
    List<String> lines = Lists.newArrayList(LINES.split(file.content()));
    for (int count = 0; count < editCount; count++) {
      int start = random.nextInt(lines.size() + 1);
      int maxLength = random.nextInt(5) == 0 ? 3 + lines.size() / 8 : 3;
      List<String> passage =
          lines.subList(start, Math.min(lines.size(), start + random.nextInt(maxLength)));
      switch (random.nextInt(6)) {
        case 0 -> passage.addAll(List.copyOf(passage));
        case 1 -> Collections.rotate(passage, passage.size() / 2);
        default -> {
          passage.clear();
          passage.addAll(createLines(random.nextInt(maxLength)));
        }
      }
    }
    return new TestFile(String.join("", lines), file.mode());
  }

  private List<String> createLines(int count) {
    Supplier<String> text =
        () ->
            random.nextInt(100) < uniqueLinePercentage
                ? Long.toString(random.nextLong()).repeat(1 + random.nextInt(4))
                : "repeated line " + random.nextInt(vocabularySize);
    return Stream.generate(text).limit(count).map(line -> line + terminator).toList();
  }
}

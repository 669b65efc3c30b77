package dev.legate.server.merge.threeway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.legate.server.ScratchRepository;
import dev.legate.server.ScratchRepository.TestFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AttributesTest {
  private static final List<String> PATTERN_PARTS =
      splitOptions(
          "a|b|a|b|/|/|*|*|?|*.c|/**/|[ab]|[!a]|[^b]|[a-c]|[]a]|[[:digit:]]|[|\\*|\\a|\351|A|#|!");
  private static final List<String> LINE_STARTS =
      splitOptions("%s|%s|%s| %s|**/%s|%s/**|\"a b\"|\"\\351*\"|[attr]macro|[attr]binary");
  private static final List<String> ASSIGNMENTS =
      splitOptions(
          " merge| -merge| !merge|\tmerge=union| merge=ours| binary| -binary| macro| text| bad$");
  private static final List<String> NAMES = splitOptions("a|a|a|b|b|ab|a.c|A|1|*|]|a b|\351");

  @Test
  void agreesWithGitOnRandomFiles(@TempDir Path directory) throws IOException {
    try (ScratchRepository repository = new ScratchRepository(directory)) {
      for (int seed = 0; seed < 200; seed++) {
        SplittableRandom random = new SplittableRandom(seed);
        Map<String, TestFile> files = new HashMap<>();
        for (String path : List.of(".gitattributes", "a/.gitattributes", "a/b/.gitattributes")) {
          String content = createFile(random);
          files.put(path, new TestFile(content));
          repository.writeWorkingFile(path, content);
        }
        String paths =
            Stream.generate(() -> joinRandom(random, NAMES, 4, "/") + "\0")
                .limit(100)
                .collect(Collectors.joining());
        Attributes attributes =
            new Attributes(
                repository.reader(),
                repository.insertTree(files),
                new MergeBudget(repository.reader()));

        String output = repository.runScript("git check-attr --stdin -z merge", paths);

        for (List<String> row :
            Lists.partition(Splitter.on('\0').omitEmptyStrings().splitToList(output), 3)) {
          assertThat(attributes.getValue(row.getFirst(), "merge").strip())
              .as("%s in %s", row.getFirst(), files)
              .isEqualTo(row.getLast());
        }
      }
    }
  }

  private static String createFile(SplittableRandom random) {
    return Stream.generate(() ->
            joinRandom(random, LINE_STARTS, 1, "")
                    .replace("%s", joinRandom(random, PATTERN_PARTS, 3, ""))
                + joinRandom(random, ASSIGNMENTS, 2, ""))
        .limit(12)
        .collect(
            Collectors.joining(
                random.nextBoolean() ? "\n" : "\r\n",
                random.nextBoolean() ? "" : "\357\273\277",
                ""));
  }

  private static String joinRandom(
      SplittableRandom random, List<String> options, int maxCount, String separator) {
    return random
        .ints(1 + random.nextInt(maxCount), 0, options.size())
        .mapToObj(options::get)
        .collect(Collectors.joining(separator));
  }

  private static List<String> splitOptions(String options) {
    return Splitter.on('|').splitToList(options);
  }
}

package dev.legate.server.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.legate.core.RefusedException;
import dev.legate.server.ScratchRepository;
import dev.legate.server.ScratchRepository.TestFile;
import dev.legate.server.merge.threeway.ExportFilter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares converted files with those of the installed {@code git archive}. */
class FileConverterTest {
  private static final String ATTRIBUTES =
      " ident| eol=crlf| eol=crlf| eol=lf| text| text=auto| -text| binary| -crlf| export-subst"
          + "| working-tree-encoding=UTF-16| working-tree-encoding=utf-16le"
          + "| working-tree-encoding=UTF-16LE-BOM| working-tree-encoding=UTF-32"
          + "| working-tree-encoding=UCS-2| working-tree-encoding=UCS-2BE"
          + "| working-tree-encoding=ISO-8859-1| working-tree-encoding=UTF-32BE";
  private static final String CONTENT_PARTS =
      "|text|\n|\n|\n|\r\n|\r|\0|\1|\32|\t| |$ |$Id$|$Id: old $|$Id: a b $|$Id: |$Format:%h%n$"
          + "|$Format:|\303\251|\342\202\254|\351|"
          + "long".repeat(3000);
  private static final TestFile SUBSTITUTE_ALL = new TestFile("* export-subst");

  private ScratchRepository repository;

  @BeforeEach
  void createRepository(@TempDir Path directory) throws IOException {
    repository = new ScratchRepository(directory);
  }

  @AfterEach
  void closeRepository() {
    repository.close();
  }

  @Test
  void convertsRandomFiles() throws IOException {
    SplittableRandom random = new SplittableRandom(0);
    Map<String, TestFile> files = new HashMap<>();
    StringBuilder attributes = new StringBuilder("link ident\n");
    for (int index = 0; index < 2000; index++) {
      files.put("file" + index, new TestFile(joinRandom(random, CONTENT_PARTS, 8)));
      attributes.append("file%d%s\n".formatted(index, joinRandom(random, ATTRIBUTES, 5)));
    }
    files.put("link", new TestFile("$Id$", FileMode.TYPE_SYMLINK));
    files.put(".gitattributes", new TestFile(attributes.toString()));

    assertSameAsGit(repository.insertCommit(files), /* mayRefuseWhereGitFails= */ true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Subject", "\n[a] Caf\303\251... 1. \nmore\n \n\nBody\n\nEnd\n"})
  void expandsPlaceholders(String message) throws IOException {
    String format =
        """
        $Format:%H %h %T %t %P %p %an %aN %ae %aE %al %ad %aD %at %ai %aI %as$
        $Format:%cn %ce %cL %cd %cD %ct %ci %cI %cs|%d|%D|%s|%f|%b|%B|%+b|% s|%n%xE9 %%H %z %az %$
        $Format:%(describe) %(describe)$
        """;
    ObjectId treeId =
        repository.insertTree(
            Map.of(
                ".gitattributes", SUBSTITUTE_ALL,
                "a", new TestFile(format),
                "b", new TestFile(format)));
    String commit =
        """
        tree %s
        parent %s
        parent %s
        author Zo\303\253 <zoe@example.com> 1694000000 +0530
        committer Ben <ben@example.com> 1700000000 -0800

        %s\
        """
            .formatted(
                treeId.name(),
                repository.insertCommit(Map.of()).name(),
                repository.insertCommit(Map.of("a", new TestFile(""))).name(),
                message);
    ObjectId commitId =
        repository.inserter().insert(Constants.OBJ_COMMIT, commit.getBytes(ISO_8859_1));
    repository.runScript(
        "git update-ref HEAD $(cat) && git branch a && git branch z && git tag latest"
            + " && git tag -m Release v1",
        commitId.name());

    assertSameAsGit(commitId);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", ":tags=true,match=*[0-9]*", ":tags,exclude=v*,abbrev=12", ":abbrev=0", ":bad"})
  void describesCommitsOfRandomHistory(String options) throws IOException {
    SplittableRandom random = new SplittableRandom(options.length());
    List<ObjectId> commitIds = new ArrayList<>();
    StringBuilder script = new StringBuilder("set -e\n");
    for (int index = 0; index < 40; index++) {
      ObjectId[] parents =
          index == 0
              ? new ObjectId[0]
              : random
                  .ints(2, Math.max(0, index - 4), index)
                  .distinct()
                  .mapToObj(commitIds::get)
                  .toArray(ObjectId[]::new);
      TestFile file = new TestFile(index + " $Format:%(describe" + options + ")$");
      commitIds.add(
          repository.insertCommit(Map.of(".gitattributes", SUBSTITUTE_ALL, "a", file), parents));
      for (String arguments : List.of("light/", "-m Release v")) {
        if (random.nextInt(6) == 0) {
          script.append(
              "git tag %s%d %s\n".formatted(arguments, index, commitIds.getLast().name()));
        }
      }
    }
    repository.runScript(script.toString(), "");

    for (ObjectId commitId : commitIds) {
      assertSameAsGit(commitId);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CP949", "UCS-4", "MACINTOSH"})
  void resolvesEncodingNameAsIconvDoes(String name) throws IOException {
    assertSameAsGit(insertEncodedFile(name, "C:\\dir\n"));
  }

  @Test
  void encodesEveryAcceptedCharacterAsIconvDoes() throws IOException {
    for (String name : TextEncoding.listNames()) {
      IntPredicate canEncode = TextEncoding.findByName(name).orElseThrow().newCharFilter();
      String text =
          IntStream.concat(IntStream.range(1, 0xd800), IntStream.rangeClosed(0xe000, 0x10100))
              .mapToObj(Character::toString)
              .filter(character -> character.chars().allMatch(canEncode))
              .collect(joining());

      assertThat(text).as(name).contains("\n", "xyz");
      assertSameAsGit(insertEncodedFile(name, text));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "IBM-1047, text",
    "unknown, text",
    "UTF-7, a+b",
    "UCS-2, \ud83d\ude00",
    "GBK, €",
    "CP932, «"
  })
  void refusesFileThatItCannotEncodeAsIconvDoes(String name, String text) throws IOException {
    ObjectId commitId = insertEncodedFile(name, text);

    assertThatThrownBy(() -> assertSameAsGit(commitId))
        .isInstanceOf(RefusedException.class)
        .hasMessageContainingAll("a cannot be archived", "working-tree-encoding=" + name);
  }

  private ObjectId insertEncodedFile(String encoding, String text) throws IOException {
    return repository.insertCommit(
        Map.of(
            ".gitattributes", new TestFile("a working-tree-encoding=" + encoding),
            "a", new TestFile(new String(text.getBytes(UTF_8), ISO_8859_1))));
  }

  @Test
  void wrapsMessage() throws IOException {
    assertFormatSameAsGit("%w(8)%B");
  }

  @Test
  void expandsRandomLayouts() throws IOException {
    String parts =
        "word|a|7| | |  |\t|\n|%n|%n|-|\303\251|%s|%B|%an|%h|%b|%+s|% b|x%n%-b|%-s|% z|%%|%e|%m|%gd|%N|%S"
            + "|%Cred|%C(auto)|%C(bold blue)|%w(8)|%w(12,2,4)|%w(20,,1)|%w(3,5)|%w(0,1,3)|%w()"
            + "|%<(9)%s|%<(9,trunc)%s|%>(7,ltrunc)%s|%><(7,mtrunc)%s|%><(2,mtrunc)%h|%>(9)%an"
            + "|%><(9)%an|%<(4)%b";
    SplittableRandom random = new SplittableRandom(0);
    Map<String, TestFile> files = new HashMap<>(Map.of(".gitattributes", SUBSTITUTE_ALL));
    for (int index = 0; index < 3000; index++) {
      String wrapping = index % 2 == 0 ? "" : "%%w(%d,1,2)".formatted(random.nextInt(30));
      String format = wrapping + joinRandom(random, parts, 20);
      files.put("file" + index, new TestFile(format + "\n$Format:" + format + "$\n"));
    }

    assertSameAsGit(repository.insertCommit(files));
  }

  @Test
  void appliesMailmapOfDefaultBranch() throws IOException {
    String parts =
        """
        Name <asha@example.com>
        |<new@example.com> <ASHA@example.com>
        |Ben <ben@example.com>
        | Both  <both@example.com>  <asha@example.com> text\r
        |#A <asha@example.com>
        |Exact <exact@example.com> asha <asha@example.com>
        |<> <asha@example.com>
        |<only@example.com> Asha <asha@example.com>
        |A <a@b> Other <asha@example.com>
        """;
    SplittableRandom random = new SplittableRandom(0);
    for (int index = 0; index < 40; index++) {
      ObjectId headId =
          repository.insertCommit(Map.of(".mailmap", new TestFile(joinRandom(random, parts, 4))));
      repository.runScript(
          "git config mailmap.blob HEAD:.mailmap && git update-ref HEAD " + headId.name(), "");

      assertFormatSameAsGit("%aN %aE %aL %cN %cE %an %ae");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%(trailers)", "%ar", "%G?", "%<|(20)%s"})
  void refusesPlaceholderThatItCannotExpand(String format) {
    assertThatThrownBy(() -> assertFormatSameAsGit(format))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("$Format:" + format + "$");
  }

  @Test
  void refusesKeywordThatExceedsTheBuffer() {
    assertThatThrownBy(() -> assertFormatSameAsGit("%H" + "a".repeat(200_000)))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("above 64 KiB");
  }

  private void assertFormatSameAsGit(String format) throws IOException {
    assertSameAsGit(
        repository.insertCommit(
            Map.of(
                ".gitattributes", SUBSTITUTE_ALL, "a", new TestFile("$Format:" + format + "$"))));
  }

  private void assertSameAsGit(ObjectId commitId) throws IOException {
    assertSameAsGit(commitId, /* mayRefuseWhereGitFails= */ false);
  }

  private void assertSameAsGit(ObjectId commitId, boolean mayRefuseWhereGitFails)
      throws IOException {
    Map<String, String> expected = readGitArchive(commitId);
    RevCommit commit = repository.repository().parseCommit(commitId);
    var converter = new FileConverter(repository.repository(), commit);
    try (TreeWalk walk = new TreeWalk(repository.repository())) {
      var filter = new ExportFilter(walk.getObjectReader(), commit.getTree());
      walk.addTree(commit.getTree());
      while (walk.next()) {
        ExportFilter.Conversions conversions = filter.getConversions(walk);
        FileConverter.Content content;
        try {
          content = converter.convertFile(walk, conversions);
        } catch (RefusedException e) {
          if (!mayRefuseWhereGitFails) {
            throw e;
          }
          // Where iconv fails, Git prints an error and omits the encoding.
          content =
              converter.convertFile(
                  walk,
                  new ExportFilter.Conversions(
                      conversions.ident(),
                      conversions.crlf(),
                      conversions.detectsText(),
                      "",
                      conversions.exportSubst()));
        }
        var actual = new ByteArrayOutputStream();
        content.copyTo(actual);
        assertThat(actual.toString(ISO_8859_1))
            .as("%s with %s", walk.getPathString(), conversions)
            .isEqualTo(expected.remove(walk.getPathString()));
        assertThat(content.getSize()).isEqualTo(actual.size());
      }
    }
    assertThat(expected).isEmpty();
  }

  private Map<String, String> readGitArchive(ObjectId commitId) throws IOException {
    byte[] archive =
        repository.runScript("git archive " + commitId.name(), "").getBytes(ISO_8859_1);
    Map<String, String> files = new HashMap<>();
    try (var tar = new TarArchiveInputStream(new ByteArrayInputStream(archive))) {
      for (var entry = tar.getNextEntry(); entry != null; entry = tar.getNextEntry()) {
        files.put(
            entry.getName(), entry.getLinkName() + new String(tar.readAllBytes(), ISO_8859_1));
      }
    }
    return files;
  }

  private static String joinRandom(SplittableRandom random, String options, int maxCount) {
    List<String> parts = Splitter.on('|').splitToList(options);
    return random
        .ints(1 + random.nextInt(maxCount), 0, parts.size())
        .mapToObj(parts::get)
        .collect(joining());
  }
}

package dev.legate.server.browse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.legate.server.diff.MemoryRepository;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrowseServiceTest {
  private final MemoryRepository repository = new MemoryRepository();
  private final BrowseService browse = new BrowseService();
  private ObjectId first;
  private ObjectId second;
  private ObjectId third;

  @BeforeEach
  void createHistory() throws IOException {
    first = repository.createCommit(Map.of("src/a", "1\n2\n"));
    second = repository.createCommit(Map.of("src/a", "1\n2\n", "b", "\uFEFFx\r\ny"), first);
    third = repository.createCommit(Map.of("src/a", "1\n3\n", "b", "\uFEFFx\r\ny"), second);
    repository.setRef("refs/heads/feature/login", third);
  }

  @Test
  void splitsBranchWithSlashFromPath() throws IOException {
    RevisionPath resolved =
        browse.resolveRevisionPath(repository, "feature/login/src/a").orElseThrow();

    assertThat(resolved)
        .extracting(RevisionPath::revision, path -> path.commit().id(), RevisionPath::path)
        .containsExactly("feature/login", third, "src/a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "absent",
        "a..b",
        "feature/login^{tree}",
        "0123456789012345678901234567890123456789"
      })
  void resolvesUnknownRevisionToEmpty(String revision) throws IOException {
    assertThat(browse.resolveCommit(repository, revision)).isEmpty();
  }

  @Test
  void distinguishesTagFromBranchBelowItsName() throws IOException {
    repository.setRef("refs/tags/feature", first);

    assertThat(browse.resolveRevisionPath(repository, "feature/login/src/a"))
        .map(RevisionPath::revision)
        .contains("feature/login");
    assertThat(browse.resolveRevisionPath(repository, "feature/src/a"))
        .map(RevisionPath::revision)
        .contains("feature");
  }

  @Test
  void refusesAPathThatBothATagAndABranchBelowItsNameHave() throws IOException {
    repository.setRef("refs/tags/feature", repository.createCommit(Map.of("login/src/a", "other")));

    assertThatThrownBy(() -> browse.resolveRevisionPath(repository, "feature/login/src/a"))
        .hasMessageContaining("matches both feature and feature/login");
    assertThat(browse.resolveRevisionPath(repository, "refs/heads/feature/login/src/a"))
        .map(path -> path.commit().id())
        .contains(third);
  }

  @Test
  void readsTextWithoutByteOrderMarkOrCarriageReturns() throws IOException {
    CommitInfo commit =
        browse.resolveCommit(repository, third.name().substring(0, 8)).orElseThrow();
    TreeEntry entry = browse.findEntry(repository, commit, "b").orElseThrow();

    assertThat(browse.readFile(repository, entry.id()))
        .isEqualTo(new FileContent.Text(7, List.of("x", "y")));
  }

  @Test
  void listsHistoryOfPathWithRealParents() throws IOException {
    assertThat(browse.listHistory(repository, third, "src", 0, 10).commits())
        .extracting(CommitInfo::id, CommitInfo::firstParentId)
        .containsExactly(tuple(third, second), tuple(first, null));
  }

  @Test
  void pagesHistory() throws IOException {
    CommitPage page = browse.listHistory(repository, third, "", 1, 1);

    assertThat(page.commits()).extracting(CommitInfo::id).containsExactly(second);
    assertThat(page.hasMore()).isTrue();
  }

  @Test
  void blamesEachLineOnItsLastChange() throws IOException {
    assertThat(browse.blameFile(repository, third, "src/a"))
        .extracting(BlameRange::startIndex, range -> range.commit().id())
        .containsExactly(tuple(0, first), tuple(1, third));
  }

  @Test
  void comparesDivergedBranches() throws IOException {
    ObjectId other = repository.createCommit(Map.of("c", ""), first);

    Comparison comparison = browse.compareCommits(repository, other, third);

    assertThat(comparison.mergeBase()).isEqualTo(first);
    assertThat(comparison.behindCount()).isEqualTo(1);
    assertThat(comparison.commits()).extracting(CommitInfo::id).containsExactly(second, third);
  }

  @Test
  void followsRenameThatKeepsJustOverHalfOfTheLines() throws IOException {
    String kept = formatLines("kept", 55);
    ObjectId written = repository.createCommit(Map.of("old", kept + formatLines("lost", 45)));
    ObjectId renamed =
        repository.createCommit(Map.of("new", kept + formatLines("late", 45)), written);

    assertThat(browse.blameFile(repository, renamed, "new"))
        .extracting(BlameRange::startIndex, range -> range.commit().id())
        .containsExactly(tuple(0, written), tuple(55, renamed));
  }

  private static String formatLines(String word, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "%s %02d\n".formatted(word, index))
        .collect(Collectors.joining());
  }
}

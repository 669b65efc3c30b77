package dev.legate.server.merge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.legate.server.ScratchRepository;
import dev.legate.server.ScratchRepository.TestFile;
import dev.legate.server.review.CommitGraph;
import dev.legate.server.review.RevisionChange;
import dev.legate.server.review.TargetAncestry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the verifier with a model that knows which lines and files each commit changed. */
class ChangeVerifierTest {
  private static final int SEED_COUNT = 600;
  private static final int FILE_COUNT = 2;
  private static final int SETTING_COUNT = 3;
  private static final String TEXT = "one line\ntwo lines\nthree lines\nfour lines\nfive lines\n";

  /** One editable passage of a file, between constant lines. */
  private record Setting(int fileIndex, int index) {}

  private record Commit(
      ObjectId id, List<String> paths, Map<Setting, String> texts, String attributes) {}

  private record Edit(Setting setting, String oldLine, String newLine) {}

  @AutoClose private final ScratchRepository repository;
  private final TreeMerger merger;
  private SplittableRandom random = new SplittableRandom(0);
  private int nameCount;

  ChangeVerifierTest(@TempDir Path directory) throws IOException {
    repository = new ScratchRepository(directory);
    merger = new TreeMerger(repository.reader(), repository.inserter());
  }

  @Test
  void acceptedMergeHasExactlyTheApprovedEditsInTheApprovedFiles() throws IOException {
    int acceptedCount = 0;
    int refusedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      random = new SplittableRandom(seed);
      List<Commit> history = appendCommits(createRoot(), 3, SETTING_COUNT);
      Commit target = history.getLast();
      // A base that the target lacks is a dropped parent, or the tip of a former target.
      Commit base = selectOne(appendCommits(selectOne(history), 2, SETTING_COUNT));
      List<Edit> edits = List.of(createEdit(base, 0), createEdit(base, 1));
      Commit head = applyEdits(base, edits);
      Commit newBase = selectOne(appendCommits(selectOne(history), 1, SETTING_COUNT));
      if (random.nextInt(3) == 0) {
        newBase = applyEdits(newBase, edits.subList(0, 1));
      }
      RevisionChange approved = new RevisionChange(List.of(base.id()), head.id());
      Optional<RevisionChange> shown =
          random.nextInt(3) == 0 ? Optional.of(approved) : rebaseChange(approved, newBase);
      Optional<RevisionChange> merged = shown.isEmpty() ? shown : rebaseChange(shown.get(), target);
      if (merged.isEmpty()) {
        continue;
      }
      ObjectId treeId = merger.readTreeId(merged.get().head());
      if (!isAccepted(approved, shown.orElseThrow(), history, treeId)) {
        refusedCount++;
        continue;
      }
      acceptedCount++;
      Multiset<String> expected = readLines(merger.readTreeId(target.id()));
      for (Edit edit : edits) {
        int fileIndex = edit.setting().fileIndex();
        assertThat(history.stream().map(commit -> commit.paths().get(fileIndex)))
            .as("seed %d: the target's names of the edited file", seed)
            .contains(base.paths().get(fileIndex));
        String prefix = target.paths().get(fileIndex) + ":";
        expected.remove(prefix + edit.oldLine());
        expected.add(prefix + edit.newLine());
      }
      Multiset<String> actual = readLines(treeId);
      assertThat(Multisets.difference(actual, expected)).as("seed %d: extra", seed).isEmpty();
      assertThat(Multisets.difference(expected, actual)).as("seed %d: missing", seed).isEmpty();
    }
    assertThat(acceptedCount).isGreaterThan(SEED_COUNT / 10);
    assertThat(refusedCount).isGreaterThan(SEED_COUNT / 10);
  }

  @Test
  void plainRebaseKeepsItsApprovalOverTheTargetsEditsRenamesAndAttributes() throws IOException {
    for (int seed = 0; seed < SEED_COUNT / 3; seed++) {
      random = new SplittableRandom(seed);
      // Only the review edits the last setting of each file.
      List<Commit> history = appendCommits(createRoot(), 5, SETTING_COUNT - 1);
      Commit target = history.getLast();
      int baseIndex = random.nextInt(history.size());
      Commit base = history.get(baseIndex);
      Commit head = applyEdits(base, List.of(createEdit(base, SETTING_COUNT - 1)));
      RevisionChange approved = new RevisionChange(List.of(base.id()), head.id());
      RevisionChange shown =
          rebaseChange(approved, selectOne(history.subList(baseIndex, history.size())))
              .orElseThrow();
      ObjectId treeId = merger.readTreeId(rebaseChange(shown, target).orElseThrow().head());

      assertThat(merger.isReplay(approved, shown) && isAccepted(approved, shown, history, treeId))
          .as("seed %d", seed)
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void remainderKeepsTheApprovalOnlyIfATipHadTheGainedPart(boolean hadContent)
      throws IOException, MergeConflictException {
    ObjectId root = commitFiles(Map.of("a", "old", "b", "old", "c", "old"));
    ObjectId first = commitFiles(Map.of("a", "new", "b", "old", "c", "old"), root);
    ObjectId second = commitFiles(Map.of("a", "new", "b", "new", "c", "old"), first);
    ObjectId head = commitFiles(Map.of("a", "new", "b", "new", "c", "new"), second);
    String text = hadContent ? "new" : "old";
    ObjectId firstTip = commitFiles(Map.of("a", text, "b", "old", "c", "old"), root, first);
    ObjectId secondTip = commitFiles(Map.of("a", text, "b", "new", "c", "old"), firstTip, second);
    Map<String, String> edited = Map.of("a", "later", "b", "new", "c", "old");

    assertThat(
            isMergeAccepted(
                root, head, head, root, firstTip, secondTip, commitFiles(edited, secondTip)))
        .isEqualTo(hadContent);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kept", "hidden", "hidden first parent", "reverted"})
  void remainderKeepsTheApprovalOnlyIfTheFirstTipHasTheGainedPart(String outcome)
      throws IOException, MergeConflictException {
    Map<String, String> files = Map.of("a", "old", "b", "old", "c", "new");
    ObjectId root = commitFiles(Map.of("a", "old", "b", "old", "c", "old"));
    ObjectId first = commitFiles(Map.of("a", "new", "b", "old", "c", "old"), root);
    ObjectId head = commitFiles(Map.of("a", "new", "b", "new", "c", "old"), first);
    ObjectId other = commitFiles(files, root);
    ObjectId firstTip =
        switch (outcome) {
          case "kept" -> commitFiles(Map.of("a", "new", "b", "old", "c", "new"), other, first);
          case "hidden" -> commitFiles(files, other, first);
          case "hidden first parent" -> commitFiles(files, first, other);
          default -> commitFiles(files, first);
        };

    assertThat(isMergeAccepted(root, head, head, firstTip)).isEqualTo(outcome.equals("kept"));
  }

  @Test
  void editDoesNotFollowAMoveThatWasDiscardedBeforeTheFirstTip()
      throws IOException, MergeConflictException {
    ObjectId root = commitFiles(Map.of("production", TEXT));
    ObjectId move = commitFiles(Map.of("example", TEXT), root);
    ObjectId head = commitFiles(Map.of("example", TEXT + "edit\n"), move);
    ObjectId firstTip = commitFiles(Map.of("production", TEXT), root, move);

    assertThat(isMergeAccepted(move, head, head, firstTip)).isFalse();
  }

  @Test
  void editFollowsARenameThatPrecedesTheFirstTip() throws IOException, MergeConflictException {
    ObjectId base = commitFiles(Map.of("file", TEXT), commitFiles(Map.of("a", "old")));
    ObjectId head = commitFiles(Map.of("file", TEXT + "edit\n"), base);

    assertThat(isMergeAccepted(base, head, head, commitFiles(Map.of("renamed", TEXT), base)))
        .isTrue();
  }

  @Test
  void revertInsideOneUpdateEndsTheApproval() throws IOException, MergeConflictException {
    ObjectId root = commitFiles(Map.of("a", "old", "b", "old"));
    ObjectId first = commitFiles(Map.of("a", "new", "b", "old"), root);
    ObjectId head = commitFiles(Map.of("a", "new", "b", "new"), first);
    ObjectId revert = commitFiles(Map.of("a", "old", "b", "old"), first);

    assertThat(isMergeAccepted(root, head, head, root, first, revert)).isTrue();
    assertThat(isMergeAccepted(root, head, head, root, revert)).isFalse();
  }

  @Test
  void rebaseOntoADiscardedMoveEndsTheApproval() throws IOException, MergeConflictException {
    ObjectId root = commitFiles(Map.of("example", TEXT));
    Map<String, String> files = Map.of("example", TEXT, "production", "# Production\n" + TEXT);
    ObjectId tip = commitFiles(files, root);
    ObjectId move = commitFiles(Map.of("production", "# Production\n" + TEXT), root);
    ObjectId approved = commitFiles(Map.of("example", TEXT + "edit\n"), root);
    ObjectId head = commitFiles(Map.of("production", "# Production\n" + TEXT + "edit\n"), move);

    assertThat(isMergeAccepted(root, approved, head, root, tip, commitFiles(files, tip, move)))
        .isFalse();
  }

  @Test
  void editDoesNotFollowADiscardedMoveBackward() throws IOException, MergeConflictException {
    ObjectId root = commitFiles(Map.of("production", TEXT));
    ObjectId move = commitFiles(Map.of("example", TEXT), root);
    ObjectId head = commitFiles(Map.of("example", TEXT + "edit\n"), move);
    ObjectId tip = commitFiles(Map.of("production", TEXT), root, move);

    assertThat(isMergeAccepted(move, head, head, root, tip)).isFalse();
  }

  @Test
  void editFollowsAFileThatItsParentAddedAndThenRenamed()
      throws IOException, MergeConflictException {
    ObjectId root = commitFiles(Map.of("a", "old"));
    ObjectId base = commitFiles(Map.of("a", "old", "added", TEXT), root);
    ObjectId head = commitFiles(Map.of("a", "old", "added", TEXT + "edit\n"), base);
    Map<String, String> files = Map.of("a", "old", "renamed", TEXT);
    ObjectId tip = commitFiles(files, root, commitFiles(files, base));

    assertThat(isMergeAccepted(base, head, head, root, tip)).isTrue();
  }

  @Test
  void editFollowsTheTargetsRenameFromABaseThatItsParentRevised()
      throws IOException, MergeConflictException {
    ObjectId root = commitFiles(Map.of("a", "old", "file", TEXT));
    ObjectId base = commitFiles(Map.of("a", "draft", "file", TEXT), root);
    ObjectId head = commitFiles(Map.of("a", "draft", "file", TEXT + "edit\n"), base);
    ObjectId parent = commitFiles(Map.of("a", "new", "file", TEXT), base);
    ObjectId rename = commitFiles(Map.of("a", "old", "renamed", TEXT), root);
    ObjectId tip = commitFiles(Map.of("a", "new", "renamed", TEXT), rename, parent);

    assertThat(isMergeAccepted(base, head, head, root, rename, tip)).isTrue();
  }

  private boolean isAccepted(
      RevisionChange approved, RevisionChange shown, List<Commit> history, ObjectId treeId)
      throws IOException {
    return isAcceptedAtTips(approved, shown, history.stream().map(Commit::id).toList(), treeId);
  }

  /** {@code tipIds} are the target's, oldest first. */
  private boolean isAcceptedAtTips(
      RevisionChange approved, RevisionChange shown, List<ObjectId> tipIds, ObjectId treeId)
      throws IOException {
    ChangeVerifier verifier =
        new ChangeVerifier(
            merger,
            (head, target) -> new TargetAncestry(findChange(head, target), List.of(), List.of()),
            new TargetHistory(
                merger,
                TipSequence.ofTips(repository.reader(), tipIds.reversed().iterator()),
                List.of(),
                _ -> List.of()),
            List.of());
    return verifier.isResultOf(shown, tipIds.getLast(), treeId)
        && verifier.isApproved(approved, shown, tipIds.getLast(), treeId);
  }

  /** Returns whether the approval holds for Git's merge of {@code headId} into the last tip. */
  private boolean isMergeAccepted(
      ObjectId approvedBaseId, ObjectId approvedId, ObjectId headId, ObjectId... tipIds)
      throws IOException, MergeConflictException {
    ObjectId target = tipIds[tipIds.length - 1];
    return isAcceptedAtTips(
        new RevisionChange(List.of(approvedBaseId), approvedId),
        findChange(headId, target),
        List.of(tipIds),
        merger.mergeCommits(target, headId));
  }

  private RevisionChange findChange(ObjectId head, ObjectId target) throws IOException {
    return new RevisionChange(CommitGraph.listMergeBases(repository.reader(), head, target), head);
  }

  private ObjectId commitFiles(Map<String, String> contents, ObjectId... parents)
      throws IOException {
    return repository.insertCommit(
        new TreeMap<>(Maps.transformValues(contents, TestFile::new)), parents);
  }

  /** Returns what {@code git cherry-pick} gives, or empty after a conflict. */
  private Optional<RevisionChange> rebaseChange(RevisionChange change, Commit onto)
      throws IOException {
    try {
      ObjectId treeId = merger.applyChange(change.bases().getFirst(), change.head(), onto.id());
      return Optional.of(
          new RevisionChange(
              List.of(onto.id()), repository.insertCommit(readFiles(treeId), onto.id())));
    } catch (MergeConflictException _) {
      return Optional.empty();
    }
  }

  private Commit createRoot() throws IOException {
    List<String> paths = new ArrayList<>();
    Map<Setting, String> texts = new HashMap<>();
    for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
      paths.add(createName("file"));
      for (int index = 0; index < SETTING_COUNT; index++) {
        texts.put(new Setting(fileIndex, index), createName("initial"));
      }
    }
    return insertCommit(paths, texts, "");
  }

  /** Returns {@code start} and its descendants, which edit the first {@code settingCount}. */
  private List<Commit> appendCommits(Commit start, int commitCount, int settingCount)
      throws IOException {
    List<Commit> commits = new ArrayList<>(List.of(start));
    while (commits.size() <= commitCount) {
      Commit parent = commits.getLast();
      List<String> paths = new ArrayList<>(parent.paths());
      Map<Setting, String> texts = new HashMap<>(parent.texts());
      String attributes = parent.attributes();
      Setting setting = new Setting(random.nextInt(FILE_COUNT), random.nextInt(settingCount));
      switch (random.nextInt(4)) {
        case 0 -> paths.set(setting.fileIndex(), createName("moved"));
        case 1 -> attributes = "* merge=union\n";
        case 2 -> texts.put(setting, createName("replaced"));
        default -> texts.merge(setting, createName("added"), (text, line) -> line + "\n" + text);
      }
      commits.add(insertCommit(paths, texts, attributes, parent.id()));
    }
    return commits;
  }

  /** Replaces the last line of a setting. */
  private Edit createEdit(Commit base, int settingIndex) {
    Setting setting = new Setting(random.nextInt(FILE_COUNT), settingIndex);
    String oldLine = base.texts().getOrDefault(setting, "").lines().toList().getLast();
    return new Edit(setting, oldLine, createName("approved"));
  }

  private Commit applyEdits(Commit parent, List<Edit> edits) throws IOException {
    Map<Setting, String> texts = new HashMap<>(parent.texts());
    for (Edit edit : edits) {
      texts.computeIfPresent(
          edit.setting(), (_, text) -> text.replace(edit.oldLine(), edit.newLine()));
    }
    return insertCommit(parent.paths(), texts, parent.attributes(), parent.id());
  }

  private Commit insertCommit(
      List<String> paths, Map<Setting, String> texts, String attributes, ObjectId... parents)
      throws IOException {
    Map<String, TestFile> files = new TreeMap<>(Map.of(".gitattributes", new TestFile(attributes)));
    for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
      StringBuilder content = new StringBuilder();
      for (int index = 0; index < SETTING_COUNT; index++) {
        content.append(texts.get(new Setting(fileIndex, index))).append('\n');
        for (int lineIndex = 0; lineIndex < 6; lineIndex++) {
          content.append("constant line %d.%d.%d\n".formatted(fileIndex, index, lineIndex));
        }
      }
      files.put(paths.get(fileIndex), new TestFile(content.toString()));
    }
    return new Commit(repository.insertCommit(files, parents), paths, texts, attributes);
  }

  private Map<String, TestFile> readFiles(ObjectId treeId) throws IOException {
    Map<String, TestFile> files = new TreeMap<>();
    try (TreeWalk walk = new TreeWalk(repository.reader())) {
      walk.addTree(treeId);
      while (walk.next()) {
        byte[] content = repository.reader().open(walk.getObjectId(0)).getBytes();
        files.put(walk.getPathString(), new TestFile(new String(content, ISO_8859_1)));
      }
    }
    return files;
  }

  /** Returns each line as {@code PATH:TEXT}. */
  private Multiset<String> readLines(ObjectId treeId) throws IOException {
    Multiset<String> lines = HashMultiset.create();
    readFiles(treeId)
        .forEach(
            (path, file) -> file.content().lines().forEach(line -> lines.add(path + ":" + line)));
    return lines;
  }

  private String createName(String prefix) {
    return "%s-%06d".formatted(prefix, nameCount++);
  }

  private Commit selectOne(List<Commit> commits) {
    return commits.get(random.nextInt(commits.size()));
  }
}

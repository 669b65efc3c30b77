package dev.legate.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.legate.server.ScratchRepository;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.lib.TreeFormatter;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.storage.file.FileRepositoryBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitGraphTest {
  @Test
  void mergeBasesExcludeAnAncestorWithALaterCommitTime(@TempDir Path directory) throws IOException {
    try (Repository repository =
        new FileRepositoryBuilder().setGitDir(directory.toFile()).setBare().build()) {
      repository.create(true);
      try (ObjectInserter inserter = repository.newObjectInserter();
          ObjectReader reader = inserter.newReader()) {
        ObjectId root = insertCommit(inserter, 100);
        ObjectId base = root;
        for (int epochSecond = 1; epochSecond <= 5; epochSecond++) {
          base = insertCommit(inserter, epochSecond, base);
        }
        ObjectId head = insertCommit(inserter, 200, base, root);
        ObjectId target = insertCommit(inserter, 201, base, root);

        assertThat(CommitGraph.listMergeBases(reader, head, target)).containsExactly(base);
      }
    }
  }

  @Test
  void independentCommitsAreGitsWhateverTheCommitTimes(@TempDir Path directory) throws IOException {
    Random random = new Random(1);
    try (ScratchRepository repository = new ScratchRepository(directory);
        RevWalk walk = new RevWalk(repository.reader())) {
      List<RevCommit> commits = new ArrayList<>();
      for (int index = 0; index < 150; index++) {
        Collections.shuffle(commits, random);
        ObjectId[] parents = commits.stream().limit(random.nextInt(4)).toArray(ObjectId[]::new);
        commits.add(
            walk.parseCommit(
                insertCommit(repository.inserter(), random.nextInt(1 << 20), parents)));
        List<RevCommit> candidates = commits.stream().limit(6).toList();
        String names = String.join(" ", candidates.stream().map(ObjectId::name).toList());

        assertThat(IndependentCommits.removeAncestors(walk, candidates))
            .map(ObjectId::name)
            .containsExactlyInAnyOrderElementsOf(
                repository.runScript("git merge-base --independent " + names, "").lines().toList());
      }
    }
  }

  @Test
  void revisionHasOnlyTheCommitsThatItsTargetLacksWhateverTheCommitTimes(@TempDir Path directory)
      throws IOException {
    Random random = new Random(1);
    try (ScratchRepository repository = new ScratchRepository(directory)) {
      List<ObjectId> commits = new ArrayList<>(List.of(insertCommit(repository.inserter(), 0)));
      SetMultimap<ObjectId, String> reachable = HashMultimap.create();
      reachable.put(commits.getFirst(), commits.getFirst().name());
      for (int index = 1; index < 300; index++) {
        ObjectId[] parents =
            random
                .ints(1 + random.nextInt(2), Math.max(0, index - 5), index)
                .distinct()
                .mapToObj(commits::get)
                .toArray(ObjectId[]::new);
        ObjectId head = insertCommit(repository.inserter(), random.nextInt(1 << 20), parents);
        reachable.put(head, head.name());
        List.of(parents).forEach(parent -> reachable.putAll(head, reachable.get(parent)));
        ObjectId target = commits.get(random.nextInt(index));
        commits.add(head);

        for (List<ObjectId> pair : List.of(List.of(head, target), List.of(target, head))) {

          assertThat(
                  CommitGraph.listCommits(
                      repository.reader(), pair.getFirst(), List.of(pair.getLast())))
              .map(ObjectId::name)
              .containsExactlyInAnyOrderElementsOf(
                  Sets.difference(reachable.get(pair.getFirst()), reachable.get(pair.getLast())));
        }
      }
    }
  }

  private static ObjectId insertCommit(
      ObjectInserter inserter, int epochSecond, ObjectId... parents) throws IOException {
    CommitBuilder commit = new CommitBuilder();
    commit.setTreeId(inserter.insert(new TreeFormatter()));
    commit.setParentIds(parents);
    commit.setAuthor(
        new PersonIdent(
            "Asha", "asha@example.com", Instant.ofEpochSecond(epochSecond), ZoneOffset.UTC));
    commit.setCommitter(commit.getAuthor());
    return inserter.insert(commit);
  }
}

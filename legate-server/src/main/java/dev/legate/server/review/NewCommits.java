package dev.legate.server.review;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevSort;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.revwalk.filter.RevFilter;

/**
 * Computes {@code excluded..tip} exactly. JGit ends that walk by commit times, so after six commits
 * from a clock that was behind it also returns commits that {@code excluded} reach.
 */
public final class NewCommits {
  private NewCommits() {}

  /** Returns children before their parents. It resets {@code walk}, and its filter and order. */
  public static List<RevCommit> listCommits(RevWalk walk, RevCommit tip, List<RevCommit> excluded)
      throws IOException {
    walk.reset();
    walk.setRevFilter(RevFilter.ALL);
    walk.sort(RevSort.TOPO);
    walk.markStart(tip);
    for (RevCommit commit : excluded) {
      walk.markUninteresting(commit);
    }
    Set<RevCommit> commits = new LinkedHashSet<>();
    walk.forEach(commits::add);
    if (!commits.isEmpty() && isAnyReachable(walk, commits, excluded)) {
      walk.reset();
      walk.markStart(excluded);
      walk.forEach(commits::remove);
    }
    return List.copyOf(commits);
  }

  private static boolean isAnyReachable(
      RevWalk walk, Set<RevCommit> commits, List<RevCommit> excluded) throws IOException {
    // Whatever reaches one of the commits also reaches one that has no parent among them.
    List<RevCommit> oldest =
        commits.stream()
            .filter(commit -> Arrays.stream(commit.getParents()).noneMatch(commits::contains))
            .toList();
    List<RevCommit> candidates = Lists.newArrayList(Iterables.concat(oldest, excluded));
    return !new HashSet<>(IndependentCommits.removeAncestors(walk, candidates)).containsAll(oldest);
  }
}

package dev.legate.storage.fetch;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;

/**
 * How a client's set of shallow commits, those whose parents it lacks, changes in a fetch.
 *
 * @param shallow commits to add to the set
 * @param unshallow commits to remove from it, whose parents the fetch sends
 */
public record ShallowUpdate(List<RevCommit> shallow, List<RevCommit> unshallow) {
  static ShallowUpdate compute(
      CommitWalk walk, HistoryLimit limit, Set<RevCommit> wants, Set<RevCommit> clientShallows)
      throws IOException {
    Cut cut =
        switch (limit) {
          case HistoryLimit.Depth(int count) -> cutAtDepth(walk, wants, count);
          case HistoryLimit.RelativeDepth(int count, List<ObjectId> refTips) ->
              cutAtDepth(walk, selectReachable(walk, clientShallows, wants, refTips), count + 1L);
          case HistoryLimit.Exclusion exclusion -> cutByExclusion(walk, wants, exclusion);
          case HistoryLimit.Unlimited _ -> new Cut(clientShallows, List.of());
        };
    return new ShallowUpdate(
        cut.boundary().stream().filter(commit -> !clientShallows.contains(commit)).toList(),
        clientShallows.stream().filter(cut.interior()::contains).toList());
  }

  /** The commits within a limit: those that keep their parents, and those that do not. */
  private record Cut(Set<RevCommit> interior, List<RevCommit> boundary) {}

  /** A commit's depth is the length of its shortest path from any root. A root has depth 1. */
  private static Cut cutAtDepth(CommitWalk walk, Collection<RevCommit> roots, long maxDepth)
      throws IOException {
    Set<RevCommit> visited = new HashSet<>(roots);
    List<RevCommit> level = List.copyOf(roots);
    for (long depth = 1; depth < maxDepth && !level.isEmpty(); depth++) {
      level = listUnvisitedParents(walk, level, visited);
    }
    level.forEach(visited::remove);
    return new Cut(visited, level);
  }

  /** Like Git, does not deepen a history that the project has abandoned. */
  private static List<RevCommit> selectReachable(
      CommitWalk walk, Set<RevCommit> candidates, Set<RevCommit> wants, List<ObjectId> refTips)
      throws IOException {
    Set<RevCommit> unreached = new HashSet<>(candidates);
    Set<RevCommit> visited = walk.peelToCommits(refTips);
    visited.addAll(wants);
    List<RevCommit> level = List.copyOf(visited);
    while (!level.isEmpty() && !unreached.isEmpty()) {
      level.forEach(unreached::remove);
      level = listUnvisitedParents(walk, level, visited);
    }
    return candidates.stream().filter(visited::contains).toList();
  }

  private static List<RevCommit> listUnvisitedParents(
      CommitWalk walk, List<RevCommit> commits, Set<RevCommit> visited) throws IOException {
    List<RevCommit> parents = new ArrayList<>();
    for (RevCommit commit : commits) {
      walk.parseHeaders(commit);
      for (RevCommit parent : commit.getParents()) {
        if (visited.add(parent)) {
          parents.add(parent);
        }
      }
    }
    return parents;
  }

  private static Cut cutByExclusion(
      CommitWalk walk, Set<RevCommit> wants, HistoryLimit.Exclusion exclusion) throws IOException {
    Set<RevCommit> commits = selectCommits(walk, wants, exclusion);
    if (commits.isEmpty()) {
      throw new RefusedException(Code.INVALID, "no commits selected for shallow requests");
    }
    // A merge on the boundary hides all of its parents. Naming a hidden commit as shallow would
    // make a later fetch unshallow a commit that the client lacks, which is fatal to Git.
    Cut cut = new Cut(new HashSet<>(), new ArrayList<>());
    List<RevCommit> level = wants.stream().filter(commits::contains).toList();
    Set<RevCommit> visited = new HashSet<>(level);
    while (!level.isEmpty()) {
      for (RevCommit commit : level) {
        (commits.containsAll(Arrays.asList(commit.getParents())) ? cut.interior() : cut.boundary())
            .add(commit);
      }
      level =
          listUnvisitedParents(
              walk, level.stream().filter(cut.interior()::contains).toList(), visited);
    }
    return cut;
  }

  private static Set<RevCommit> selectCommits(
      CommitWalk walk, Set<RevCommit> wants, HistoryLimit.Exclusion exclusion) throws IOException {
    Predicate<RevCommit> isIncluded =
        exclusion.excludedTips().isEmpty()
            ? _ -> true
            : walk.listRange(wants, walk.peelToCommits(exclusion.excludedTips()), Integer.MAX_VALUE)
                    .orElseThrow()
                ::contains;
    Set<RevCommit> selected = new HashSet<>();
    Set<RevCommit> visited = new HashSet<>(wants);
    List<RevCommit> level = List.copyOf(wants);
    while (!level.isEmpty()) {
      List<RevCommit> matches = new ArrayList<>();
      for (RevCommit commit : level) {
        if (isIncluded.test(commit)
            && (exclusion.minEpochSecond() == 0
                || walk.readCommitTime(commit) >= exclusion.minEpochSecond())) {
          matches.add(commit);
        }
      }
      selected.addAll(matches);
      level = listUnvisitedParents(walk, matches, visited);
    }
    return selected;
  }
}

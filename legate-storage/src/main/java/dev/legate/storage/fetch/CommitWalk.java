package dev.legate.storage.fetch;

import dev.legate.storage.pack.PackFormat;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevFlag;
import org.eclipse.jgit.revwalk.RevWalk;
import org.jspecify.annotations.Nullable;

/** The graph searches of one fetch, which share their parsed commits. */
final class CommitWalk extends RevWalk {
  CommitWalk(ObjectReader reader) {
    super(reader);
    setRetainBody(false);
  }

  /** Returns the commits that {@code ids} name, directly or by a tag. Unknown IDs are skipped. */
  SequencedSet<RevCommit> peelToCommits(Collection<? extends ObjectId> ids) throws IOException {
    SequencedSet<RevCommit> commits = new LinkedHashSet<>();
    for (ObjectId id : ids) {
      try {
        if (peel(parseAny(id)) instanceof RevCommit commit) {
          commits.add(commit);
        }
      } catch (MissingObjectException _) {
        // Clients name commits that they have not pushed.
      }
    }
    return commits;
  }

  /**
   * Returns the commits that {@code starts} reach and {@code ends} do not, or empty if there are
   * more than {@code maxCount}. With skewed commit times it may include some that {@code ends}
   * reach.
   */
  Optional<Set<RevCommit>> listRange(
      Collection<RevCommit> starts, Collection<RevCommit> ends, int maxCount) throws IOException {
    reset();

    markStart(starts);
    for (RevCommit end : ends) {
      markUninteresting(end);
    }
    Set<RevCommit> commits = new LinkedHashSet<>();
    for (RevCommit commit = next(); commit != null; commit = next()) {
      if (commits.size() == maxCount) {
        return Optional.empty();
      }
      commits.add(commit);
    }
    commits.removeIf(commit -> commit.has(RevFlag.UNINTERESTING));
    return Optional.of(commits);
  }

  /**
   * Returns whether each of {@code starts} reaches a target, by commits no older than all targets.
   */
  boolean allReachAny(Collection<RevCommit> starts, Set<RevCommit> targets) throws IOException {
    int minCommitTime = targets.stream().mapToInt(RevCommit::getCommitTime).min().orElseThrow();
    Set<RevCommit> reaching = new HashSet<>(targets);
    targets.forEach(target -> reaching.addAll(List.of(target.getParents())));
    Set<RevCommit> visited = new HashSet<>();
    for (RevCommit start : starts) {
      Deque<RevCommit> path = new ArrayDeque<>(List.of(start));
      while (!reaching.contains(path.element())) {
        RevCommit commit = path.element();
        parseHeaders(commit);
        RevCommit parent =
            commit.getCommitTime() < minCommitTime
                ? null
                : findParent(
                    commit, candidate -> reaching.contains(candidate) || visited.add(candidate));
        if (parent != null) {
          path.push(parent);
        } else if (path.pop().equals(start)) {
          return false;
        }
      }
      reaching.addAll(path);
    }
    return true;
  }

  /** Returns epoch seconds. */
  long readCommitTime(RevCommit commit) throws IOException {
    parseBody(commit);
    byte[] raw = commit.getRawBuffer();
    commit.disposeBody();
    return PackFormat.parseCommitTime(raw);
  }

  static List<RevCommit> sortParentsFirst(Set<RevCommit> commits) {
    List<RevCommit> sorted = new ArrayList<>(commits.size());
    Set<RevCommit> unvisited = new HashSet<>(commits);
    Deque<RevCommit> path = new ArrayDeque<>();
    for (RevCommit commit : commits) {
      if (unvisited.remove(commit)) {
        path.push(commit);
      }
      while (!path.isEmpty()) {
        RevCommit parent = findParent(path.element(), unvisited::remove);
        if (parent != null) {
          path.push(parent);
        } else {
          sorted.add(path.pop());
        }
      }
    }
    return sorted;
  }

  private static @Nullable RevCommit findParent(RevCommit commit, Predicate<RevCommit> condition) {
    for (RevCommit parent : commit.getParents()) {
      if (condition.test(parent)) {
        return parent;
      }
    }
    return null;
  }
}

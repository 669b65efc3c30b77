package dev.legate.server.review;

import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/** Does the work of {@code git merge-base --independent} in one walk, not one for each pair. */
final class IndependentCommits {
  private final int candidateCount;

  /** The indexes of the candidates that reach each visited commit. */
  private final Map<RevCommit, BitSet> sourcesByCommit = new HashMap<>();

  private final Queue<RevCommit> queue =
      new PriorityQueue<>(Comparator.comparingInt(RevCommit::getCommitTime).reversed());

  /** The queued commits that not all candidates reach. Only they can descend from a candidate. */
  private final Set<RevCommit> undecided = new HashSet<>();

  private IndependentCommits(int candidateCount) {
    this.candidateCount = candidateCount;
  }

  /**
   * Keeps the order. Commit times affect only the cost, so skewed clocks cannot change the result.
   */
  static List<ObjectId> removeAncestors(RevWalk walk, List<RevCommit> candidates)
      throws IOException {
    IndependentCommits search = new IndependentCommits(candidates.size());
    for (int index = 0; index < candidates.size(); index++) {
      BitSet self = new BitSet();
      self.set(index);
      search.addSources(candidates.get(index), self);
    }
    while (!search.undecided.isEmpty()) {
      RevCommit commit = search.queue.remove();
      search.undecided.remove(commit);
      for (RevCommit parent : commit.getParents()) {
        walk.parseHeaders(parent);
        search.addSources(parent, search.getSources(commit));
      }
    }
    return candidates.stream()
        .filter(candidate -> search.getSources(candidate).cardinality() == 1)
        .map(RevCommit::copy)
        .toList();
  }

  private void addSources(RevCommit commit, BitSet added) {
    BitSet sources = getSources(commit);
    int oldCount = sources.cardinality();
    sources.or(added);
    if (sources.cardinality() == oldCount) {
      return;
    }
    if (!undecided.remove(commit)) {
      queue.add(commit);
    }
    if (sources.cardinality() < candidateCount) {
      undecided.add(commit);
    }
  }

  private BitSet getSources(RevCommit commit) {
    return sourcesByCommit.computeIfAbsent(commit, _ -> new BitSet());
  }
}

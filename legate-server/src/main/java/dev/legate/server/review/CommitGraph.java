package dev.legate.server.review;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.revwalk.filter.RevFilter;

/** Queries on the ancestry of commits, which hold whatever their commit times. */
public final class CommitGraph {
  private CommitGraph() {}

  /** Returns whether {@code ancestor} is {@code descendant} or reachable from it. */
  public static boolean isAncestor(ObjectReader reader, ObjectId ancestor, ObjectId descendant)
      throws IOException {
    try (RevWalk walk = new RevWalk(reader)) {
      walk.setRetainBody(false);
      return walk.isMergedInto(walk.parseCommit(ancestor), walk.parseCommit(descendant));
    }
  }

  /**
   * Returns the best common ancestors: none for unrelated commits, several after criss-cross
   * merges.
   */
  public static List<ObjectId> listMergeBases(ObjectReader reader, ObjectId head, ObjectId target)
      throws IOException {
    try (RevWalk walk = new RevWalk(reader)) {
      walk.setRetainBody(false);
      return listMergeBases(walk, head, target);
    }
  }

  /** Uses a new {@code walk}, which the caller can reset and reuse with its parsed commits. */
  public static List<ObjectId> listMergeBases(RevWalk walk, ObjectId head, ObjectId target)
      throws IOException {
    walk.setRevFilter(RevFilter.MERGE_BASE);
    walk.markStart(List.of(walk.parseCommit(head), walk.parseCommit(target)));
    // With equal or skewed commit times, JGit can return an ancestor of a merge base as another.
    return IndependentCommits.removeAncestors(walk, Lists.newArrayList(walk));
  }

  /** Returns the merge bases of {@code head} and a merge of {@code tipIds}, newest first. */
  static List<ObjectId> listMergeBases(ObjectReader reader, ObjectId head, List<ObjectId> tipIds)
      throws IOException {
    if (tipIds.size() == 1) {
      return listMergeBases(reader, head, tipIds.getFirst());
    }
    try (RevWalk walk = new RevWalk(reader)) {
      walk.setRetainBody(false);
      Set<RevCommit> candidates = new LinkedHashSet<>();
      for (ObjectId tipId : tipIds) {
        for (ObjectId baseId : listMergeBases(reader, head, tipId)) {
          candidates.add(walk.parseCommit(baseId));
        }
      }
      List<RevCommit> sorted = new ArrayList<>(candidates);
      sorted.sort(Comparator.comparingInt(RevCommit::getCommitTime).reversed());
      return IndependentCommits.removeAncestors(walk, sorted);
    }
  }

  /** Returns whether one of {@code tipIds} reaches {@code commitId}. */
  public static boolean isReachable(ObjectReader reader, ObjectId commitId, List<ObjectId> tipIds)
      throws IOException {
    for (ObjectId tipId : tipIds) {
      if (isAncestor(reader, commitId, tipId)) {
        return true;
      }
    }
    return false;
  }

  /** Returns those of {@code ids} that are not empty, and that no purge or prune has removed. */
  public static List<ObjectId> listPresent(ObjectReader reader, List<String> ids)
      throws IOException {
    List<ObjectId> present = new ArrayList<>();
    for (String id : ids) {
      if (!id.isEmpty() && reader.has(ObjectId.fromString(id))) {
        present.add(ObjectId.fromString(id));
      }
    }
    return present;
  }

  public static boolean isPresent(ObjectReader reader, String id) throws IOException {
    return !listPresent(reader, List.of(id)).isEmpty();
  }

  /**
   * Returns the commits that {@code head} reaches and {@code excludedIds} do not, parents before
   * children. Each access parses one again, because all messages together may not fit in memory.
   */
  public static List<RevCommit> listCommits(
      ObjectReader reader, ObjectId head, List<ObjectId> excludedIds) throws IOException {
    try (RevWalk walk = new RevWalk(reader)) {
      List<ObjectId> ids = List.copyOf(listHeaders(walk, head, excludedIds).reversed());
      return Lists.transform(ids, id -> parseCommit(reader, id));
    }
  }

  /** Like {@link #listCommits}, but children first and without messages. */
  public static List<RevCommit> listHeaders(RevWalk walk, ObjectId head, List<ObjectId> excludedIds)
      throws IOException {
    walk.setRetainBody(false);
    List<RevCommit> excluded = new ArrayList<>();
    for (ObjectId id : excludedIds) {
      excluded.add(walk.parseCommit(id));
    }
    return NewCommits.listCommits(walk, walk.parseCommit(head), excluded);
  }

  private static RevCommit parseCommit(ObjectReader reader, ObjectId id) {
    try (RevWalk walk = new RevWalk(reader)) {
      return walk.parseCommit(id);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

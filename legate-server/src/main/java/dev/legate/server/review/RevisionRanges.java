package dev.legate.server.review;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.Reviews;
import dev.legate.server.diff.CommitRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.revwalk.filter.RevFilter;

/** Derives the base of each revision on first use, which keeps history walks off the push path. */
public final class RevisionRanges {
  private static final int CACHE_SIZE = 20_000;

  private record CacheKey(String headId, String targetTipId) {}

  private final Cache<CacheKey, CommitRange> cache =
      Caffeine.newBuilder().maximumSize(CACHE_SIZE).build();

  /**
   * Returns the change that users see as {@code revision}. That of an open review's current
   * revision follows the target, so it is what a merge would bring.
   */
  public CommitRange getRange(ReviewSnapshot snapshot, Review review, Revision revision)
      throws IOException {
    return getRange(snapshot.reader(), followTarget(snapshot, review, revision));
  }

  /** Returns what a comment or vote with {@code baseId} refers to; if it is empty, the upload. */
  public CommitRange getEarlierRange(ReviewSnapshot snapshot, Revision revision, String baseId)
      throws IOException {
    // The base of a purged revision can be pruned.
    return baseId.isEmpty() || !snapshot.reader().has(ObjectId.fromString(baseId))
        ? getRange(snapshot.reader(), selectTargetTip(snapshot, revision, List.of()))
        : new CommitRange(ObjectId.fromString(baseId), ObjectId.fromString(revision.getHeadId()));
  }

  /** Returns the change that {@code revision} proposes to the target tip that it names. */
  public CommitRange getRange(ObjectReader reader, Revision revision) throws IOException {
    ObjectId head = ObjectId.fromString(revision.getHeadId());
    if (!revision.getParentId().isEmpty()) {
      return new CommitRange(ObjectId.fromString(revision.getParentId()), head);
    }
    CacheKey key = new CacheKey(revision.getHeadId(), revision.getTargetTipId());
    CommitRange range = cache.getIfPresent(key);
    if (range == null) {
      List<ObjectId> bases = listMergeBases(reader, head, ObjectId.fromString(key.targetTipId()));
      range = new CommitRange(bases.isEmpty() ? null : bases.getFirst(), head);
      cache.put(key, range);
    }
    return range;
  }

  /** Returns the commits of the review's current change, parents before children. */
  public static List<RevCommit> listCommits(ReviewSnapshot snapshot, Review review)
      throws IOException {
    Revision revision = followTarget(snapshot, review, review.getCurrentRevision());
    return listCommits(
        snapshot.reader(),
        revision,
        snapshot.getAncestry(snapshot.reader(), review, revision).supersededIds());
  }

  /**
   * Returns the commits of {@code revision}, parents before children. Each access parses one again,
   * because all messages together may not fit in memory.
   *
   * @param excludedIds further commits whose ancestors are omitted
   */
  public static List<RevCommit> listCommits(
      ObjectReader reader, Revision revision, List<ObjectId> excludedIds) throws IOException {
    return Lists.transform(
        listCommitIds(reader, revision, excludedIds), id -> parseCommit(reader, id));
  }

  private static List<ObjectId> listCommitIds(
      ObjectReader reader, Revision revision, List<ObjectId> excludedIds) throws IOException {
    try (RevWalk walk = new RevWalk(reader)) {
      walk.setRetainBody(false);
      RevCommit head = walk.parseCommit(ObjectId.fromString(revision.getHeadId()));
      List<RevCommit> excluded = new ArrayList<>();
      for (ObjectId id : excludedIds) {
        excluded.add(walk.parseCommit(id));
      }
      excluded.add(walk.parseCommit(ObjectId.fromString(revision.getTargetTipId())));
      if (!revision.getParentId().isEmpty()) {
        excluded.add(walk.parseCommit(ObjectId.fromString(revision.getParentId())));
      }
      return List.copyOf(NewCommits.listCommits(walk, head, excluded).reversed());
    }
  }

  private static RevCommit parseCommit(ObjectReader reader, ObjectId id) {
    try (RevWalk walk = new RevWalk(reader)) {
      return walk.parseCommit(id);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns whether a merge would bring back the base of {@code earlier}, which the target lost.
   */
  public boolean hasLostBase(ReviewSnapshot snapshot, Review review, CommitRange earlier)
      throws IOException {
    ObjectId base = earlier.base();
    Optional<ObjectId> tip = snapshot.findBranchTip(review.getTargetBranch());
    // A review of one commit never brings its parent.
    return Reviews.isOpen(review)
        && !Reviews.isSingleCommit(review)
        && base != null
        && tip.isPresent()
        && !earlier.equals(getRange(snapshot, review, review.getCurrentRevision()))
        && !isAncestor(snapshot.reader(), base, tip.get());
  }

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

  /** Returns {@code revision} with the target tip and the parent that delimit its change now. */
  private static Revision followTarget(ReviewSnapshot snapshot, Review review, Revision revision)
      throws IOException {
    String tipId =
        Reviews.isOpen(review)
            ? snapshot.project().refs().getObjectId(Reviews.getTargetRef(review))
            : review.getMergedOntoId();
    boolean current = revision.getNumber() == review.getCurrentRevision().getNumber();
    Revision followed =
        selectTargetTip(
            snapshot, revision, current ? List.of(tipId, review.getMergedBaseId()) : List.of());
    Revision own = snapshot.excludeCopiedParents(review, followed);
    // A push, or a merge of an earlier version, brought the parent's commits too.
    return current
            && review.getState() == Review.State.MERGED
            && !own.getParentId().equals(review.getMergedBaseId())
        ? followed
        : own;
  }

  /** A tip that a force push or a deletion dropped from the target is pruned after a while. */
  private static Revision selectTargetTip(
      ReviewSnapshot snapshot, Revision revision, List<String> preferredIds) throws IOException {
    String currentId =
        snapshot.findBranchTip(revision.getTargetBranch()).map(ObjectId::name).orElse("");
    for (String tipId :
        Iterables.concat(preferredIds, List.of(revision.getTargetTipId(), currentId))) {
      if (!tipId.isEmpty() && snapshot.reader().has(ObjectId.fromString(tipId))) {
        return revision.toBuilder().setTargetTipId(tipId).build();
      }
    }
    return revision.toBuilder().setTargetTipId(revision.getHeadId()).build();
  }
}

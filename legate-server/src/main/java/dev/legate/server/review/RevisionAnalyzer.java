package dev.legate.server.review;

import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.RevisionFacts;
import dev.legate.core.ref.RefView;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.branch.ReviewBranches;
import dev.legate.server.merge.TreeMerger;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/**
 * Computes the facts of a revision from those of the previous one. It runs before the command that
 * creates the revision, or else for each reader until {@link FactsPublisher} has stored the result.
 */
public final class RevisionAnalyzer {
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);

  private final ReviewView reviews;
  private final ObjectReader reader;
  private final TreeMerger merger;

  RevisionAnalyzer(ReviewView reviews, TreeMerger merger) {
    this.reviews = reviews;
    this.reader = merger.reader();
    this.merger = merger;
  }

  /** Returns whether one of {@code commits} is dated much later than {@code timeMillis}. */
  public static boolean hasPostdatedCommit(List<RevCommit> commits, long timeMillis) {
    long maxSeconds = Instant.ofEpochMilli(timeMillis).plus(MAX_CLOCK_SKEW).getEpochSecond();
    // JGit's 32-bit commit time overflows in 2038.
    return commits.stream()
        .anyMatch(commit -> Integer.toUnsignedLong(commit.getCommitTime()) > maxSeconds);
  }

  /** {@code previous} has its facts, or is the default instance for the first revision. */
  RevisionFacts computeFacts(Review review, Revision previous, Revision revision)
      throws IOException {
    RevisionFacts.Builder facts = RevisionFacts.newBuilder();
    boolean retargeted =
        previous.hasFacts()
            && !new ReviewBranches(reviews).hasSameTarget(review, previous, revision);
    facts.addAllParentReviews(listParentNumbers(review, previous, retargeted));
    Optional<TargetAncestry> found =
        findAncestry(review, previous, revision, facts.getParentReviewsList());
    TargetAncestry ancestry =
        found.orElse(
            new TargetAncestry(
                RevisionChange.parse("", revision.getHeadId()), List.of(), List.of()));
    facts.setBaseUnavailable(found.isEmpty()).setBaseId(ancestry.change().formatBaseId());
    ancestry.supersededIds().forEach(id -> facts.addSupersededIds(id.name()));
    List<RevCommit> commits = List.of();
    List<String> lostIds = List.of();
    if (found.isPresent()) {
      commits = listCommits(revision, ancestry);
      lostIds =
          Reviews.isSingleCommit(review)
              ? List.of()
              : listLostIds(previous, revision, retargeted, ancestry);
      facts
          .setKind(classifyChange(previous, ancestry.change()))
          .setHasPostdatedCommit(hasPostdatedCommit(commits, revision.getCreated().getTimeMillis()))
          // Whoever chooses another target proposes all commits that it lacks. Following the merge
          // of the former target is no such choice.
          .addAllLostBaseIds(
              retargeted
                      && !new ReviewBranches(reviews)
                          .reachesTarget(review, previous, revision, (_, _) -> true)
                  ? List.of()
                  : lostIds);
    }
    new Contributions(reviews, merger, review, ancestry)
        .addContributions(facts, previous, revision, Set.copyOf(commits), !lostIds.isEmpty());
    return facts.build();
  }

  private List<Integer> listParentNumbers(Review review, Revision previous, boolean retargeted) {
    Set<Integer> numbers = new TreeSet<>(previous.getFacts().getParentReviewsList());
    if (retargeted && !Reviews.isSingleCommit(review)) {
      new ReviewBranches(reviews)
          .listReviewsOfTarget(review, previous)
          .forEach(parent -> numbers.add(parent.getNumber()));
    }
    return List.copyOf(numbers);
  }

  /** Returns empty if the head or the target's tip has been removed. */
  private Optional<TargetAncestry> findAncestry(
      Review review, Revision previous, Revision revision, List<Integer> parentNumbers)
      throws IOException {
    ObjectId head = ObjectId.fromString(revision.getHeadId());
    if (!reader.has(head)) {
      return Optional.empty();
    }
    if (!revision.getParentId().isEmpty()) {
      return Optional.of(TargetAncestry.ofSingleCommit(revision));
    }
    // A merge of format 4 stored no base, and brought the commits of a squashed parent again.
    if (review.getMergedBaseId().isEmpty()
        && revision.getNumber() == review.getCurrentRevision().getNumber()
        && CommitGraph.isPresent(reader, review.getMergedOntoId())) {
      List<ObjectId> ontoIds = List.of(ObjectId.fromString(review.getMergedOntoId()));
      return Optional.of(TargetAncestry.compute(reviews, reader, List.of(), head, ontoIds));
    }
    List<ObjectId> tipIds = CommitGraph.listPresent(reader, List.of(revision.getTargetTipId()));
    // A revision inherits the last tip of a deleted target.
    if (tipIds.isEmpty() && revision.getTargetTipId().equals(previous.getTargetTipId())) {
      tipIds =
          CommitGraph.listPresent(
              reader, RevisionChange.splitBaseId(previous.getFacts().getBaseId()));
    }
    return tipIds.isEmpty()
        ? Optional.empty()
        : Optional.of(TargetAncestry.compute(reviews, reader, parentNumbers, head, tipIds));
  }

  private List<RevCommit> listCommits(Revision revision, TargetAncestry ancestry)
      throws IOException {
    ObjectId head = ancestry.change().head();
    try (RevWalk walk = new RevWalk(reader)) {
      return revision.getParentId().isEmpty()
          ? CommitGraph.listHeaders(walk, head, ancestry.listExcludedIds())
          : List.of(walk.parseCommit(head));
    }
  }

  /**
   * Returns the commits of the head that were in the target of {@code previous}, but are not now.
   */
  private List<String> listLostIds(
      Revision previous, Revision revision, boolean retargeted, TargetAncestry ancestry)
      throws IOException {
    RevisionFacts facts = previous.getFacts();
    List<String> formerIds = new ArrayList<>(facts.getLostBaseIdsList());
    formerIds.addAll(
        facts.getBaseUnavailable()
            ? List.of(previous.getHeadId())
            : RevisionChange.splitBaseId(facts.getBaseId()));
    boolean hasOtherRef =
        retargeted || !previous.getTargetBranch().equals(revision.getTargetBranch());
    long logicalTime = revision.getCreated().getLogicalTime();
    // The facts must not depend on updates after `revision`, whenever they are computed.
    DroppedTips.listTipIds(
            reviews.project(),
            reader,
            previous,
            update ->
                hasOtherRef
                    ? (logicalTime == 0 || RefView.getLogicalTime(update) <= logicalTime)
                    : update.getVersion() <= revision.getTargetVersion())
        .forEach(tipId -> formerIds.add(tipId.name()));
    Set<String> lostIds = new LinkedHashSet<>();
    for (ObjectId formerId : CommitGraph.listPresent(reader, formerIds)) {
      if (ancestry.isInTarget(reader, formerId)) {
        continue;
      }
      for (ObjectId keptId :
          CommitGraph.listMergeBases(reader, ancestry.change().head(), formerId)) {
        if (!ancestry.isInTarget(reader, keptId)) {
          lostIds.add(keptId.name());
        }
      }
    }
    return List.copyOf(lostIds);
  }

  private RevisionFacts.Kind classifyChange(Revision previous, RevisionChange change)
      throws IOException {
    if (!previous.hasFacts() || !CommitGraph.isPresent(reader, previous.getHeadId())) {
      return RevisionFacts.Kind.REWORK;
    }
    RevisionChange earlier =
        RevisionChange.parse(previous.getFacts().getBaseId(), previous.getHeadId());
    if (!merger.isReplay(earlier, change)) {
      return RevisionFacts.Kind.REWORK;
    }
    return earlier.bases().equals(change.bases())
        ? RevisionFacts.Kind.NO_CODE_CHANGE
        : RevisionFacts.Kind.TRIVIAL_REBASE;
  }
}

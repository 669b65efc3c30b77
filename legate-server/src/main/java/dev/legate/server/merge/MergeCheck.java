package dev.legate.server.merge;

import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Vote;
import dev.legate.core.proto.VoteTally;
import dev.legate.core.review.merge.MergeBlocker;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevWalk;

/**
 * Whether a review can merge, as far as this site knows. The target's owner decides.
 *
 * @param rule the combined protection of the target
 * @param conflictingPaths the files that conflict with the current tip of the target
 * @param mergedTreeId the only tree for which the votes were counted; empty if the review conflicts
 * @param notices the rulesets' refusals that another method or message avoids
 */
public record MergeCheck(
    ProtectionRule rule,
    List<MergeBlocker> blockers,
    List<String> conflictingPaths,
    List<CountedVote> votes,
    VoteTally tally,
    Optional<ObjectId> mergedTreeId,
    List<String> notices) {
  /** A vote and its effect on the current revision. */
  public record CountedVote(Vote vote, Validity validity) {
    /** Returns those of {@code votes} that count. */
    public static List<Vote> listEffective(List<CountedVote> votes) {
      return votes.stream()
          .filter(counted -> counted.validity().counts())
          .map(CountedVote::vote)
          .toList();
    }
  }

  /** Whether a vote counts, and why. */
  public enum Validity {
    /** An approval of the current revision, or a request for changes, which outlasts revisions. */
    CURRENT,
    /** An approval of a revision of which the current one is a trivial rebase. */
    CARRIED_OVER,
    /** A request for changes that was dismissed only after its administrator's removal. */
    DISMISSAL_REVOKED,
    /** An approval of a different change. */
    OUTDATED,
    /** An approval from a user who pushed code that the current revision contains. */
    CONTRIBUTOR,
    /** The voter lacks write permission. */
    NOT_AUTHORIZED;

    public boolean counts() {
      return this == CURRENT || this == CARRIED_OVER || this == DISMISSAL_REVOKED;
    }
  }

  MergeCheck withBlockers(List<MergeBlocker> added) {
    return new MergeCheck(
        rule,
        Stream.concat(blockers.stream(), added.stream()).toList(),
        conflictingPaths,
        votes,
        tally,
        mergedTreeId,
        notices);
  }

  MergeCheck withRulesetRefusals(List<String> messages, boolean blocks) {
    return blocks
        ? withBlockers(
            messages.stream()
                .map(message -> new MergeBlocker(MergeBlocker.Kind.RULESET, message))
                .toList())
        : new MergeCheck(rule, blockers, conflictingPaths, votes, tally, mergedTreeId, messages);
  }

  /** Returns whether {@code commitId} has the files that this check has verified. */
  boolean isMergedTree(ObjectReader reader, ObjectId commitId) throws IOException {
    try (RevWalk walk = new RevWalk(reader)) {
      return mergedTreeId.equals(Optional.of(walk.parseTree(commitId)));
    }
  }

  public boolean isMergeable() {
    return blockers.isEmpty();
  }

  public boolean hasBlocker(MergeBlocker.Kind kind) {
    return blockers.stream().anyMatch(blocker -> blocker.kind() == kind);
  }

  /** Returns whether the target has a merge queue, and the review meets all other rules. */
  boolean waitsOnlyForQueue() {
    return rule.getMergeQueue()
        && blockers.stream().allMatch(blocker -> blocker.kind() == MergeBlocker.Kind.QUEUE);
  }

  public boolean waitsOnlyForStack() {
    return !isMergeable() && listBlockersExceptDependency().isEmpty();
  }

  List<MergeBlocker> listBlockersExceptDependency() {
    return blockers.stream()
        .filter(blocker -> blocker.kind() != MergeBlocker.Kind.DEPENDENCY)
        .toList();
  }
}

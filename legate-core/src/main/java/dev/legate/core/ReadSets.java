package dev.legate.core;

import com.google.common.collect.Sets;
import dev.legate.core.alias.AliasView;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.lease.Scopes;
import dev.legate.core.lease.TemporaryRows;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.VoteTally;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.merge.MergeRules;
import dev.legate.core.review.merge.ReviewStack;
import dev.legate.core.stream.Dependencies;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the keys that a call to another site reads, by running its code on the local state. The
 * result is for {@link Dependencies}; it is empty if the call depends on the whole project.
 */
public final class ReadSets {
  private ReadSets() {}

  /** Evaluates {@code command} as its owner would, and discards the changes. */
  public static Optional<Set<Integer>> traceCommand(ProjectView view, Command command) {
    // Number blocks are updated only in the order of the streams.
    if (command.hasReserveNumbers() || command.hasSkipNumbersThrough()) {
      return Optional.empty();
    }
    Command.Builder traced = command.toBuilder().setProjectId(view.projectId()).clearIncarnation();
    // The owner chooses the policy, and this one reads the most.
    traced.getForwardingBuilder().getHandoffPolicyBuilder().setMode(HandoffPolicy.Mode.ALWAYS);
    return traceAtSite(view, view.site(), traced.build());
  }

  /** Reads what a lease change or a merge needs of the given refs, scopes and reviews. */
  public static Optional<Set<Integer>> traceSubjects(
      ProjectView view, Collection<String> subjects) {
    MutableTables tables = openScratchTables(view);
    ProjectView traced = new ProjectView(tables, view.site());
    ReviewView reviews = new ReviewView(traced);
    for (String subject : subjects) {
      readName(traced, subject);
      Scopes.parseReviewNumber(subject)
          .flatMap(reviews::findReview)
          .ifPresent(review -> readReview(reviews, review));
    }
    return subjects.isEmpty() ? Optional.empty() : tables.tracker().getReads();
  }

  private static Optional<Set<Integer>> traceAtSite(
      ProjectView view, String site, Command command) {
    MutableTables tables = openScratchTables(view);
    try {
      CommandHandlers.handle(
          new CommandContext(tables, site, /* shardId= */ 0, command, ChangeAppliers::apply));
      // A change of a lease, a pin or a rule can also delete temporary rows.
      if (!command.hasPush() && !command.hasReview()) {
        var _ = TemporaryRows.listReturnedScopes(new ProjectView(tables, site));
      }
    } catch (RefusedException e) {
      if (e.getCode() == Code.NOT_OWNER && site.equals(view.site())) {
        // The backlog may yet make this site the owner, so its own reads count too.
        return traceAtSite(view, e.getRefusal().getOwner(), command)
            .flatMap(reads -> tables.tracker().getReads().map(own -> Sets.union(reads, own)));
      }
    } catch (InvariantViolationException e) {
      // The owner's next review number is unknown here if its records arrived early. The reads so
      // far suffice, because the owner traces the command again.
    }
    return tables.tracker().getReads();
  }

  private static void readName(ProjectView view, String name) {
    var _ = view.refs().getState(name);
    var _ = view.refs().findConflictingRef(name);
    var _ = view.leases().getOwner(name);
    var _ = view.leases().findPin(name);
    view.leases().scanRows(name + "/", _ -> false);
  }

  private static void readReview(ReviewView view, Review review) {
    var _ = MergeRules.listBlockers(view, review, VoteTally.getDefaultInstance());
    var _ = new ReviewStack(view).listOpenDependencies(review);
    var _ = view.listAutoMerges(review);
    for (String branch : List.of(review.getTargetBranch(), review.getSourceBranch())) {
      if (!branch.isEmpty()) {
        readName(view.project(), RefNames.BRANCH_PREFIX + branch);
        var _ = view.listOpenBySource(branch);
        // Deleting a provisional branch keeps its alias if another branch has the name.
        AliasView.findByStoredRef(view.project(), RefNames.BRANCH_PREFIX + branch)
            .ifPresent(alias -> readName(view.project(), alias.getName()));
      }
    }
  }

  static MutableTables openScratchTables(ProjectView view) {
    return new MutableTables(new WriteBuffer(view.tables().reader()), view.projectId());
  }
}

package dev.legate.core.stream;

import dev.legate.core.ProjectView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.ref.BranchPattern;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Selects the part of a backlog that certain refs, scopes or reviews depend on.
 *
 * <p>A change writes and reads names. Two names overlap if one is the other or its ancestor, which
 * covers nested lease scopes and a ref against its directory. A record depends on every earlier
 * record that writes a name overlapping one that it writes or reads. It may overtake an earlier
 * reader of what it writes, because no change is verified against a name that it only reads.
 */
public final class Dependencies {
  private static final String STATUSES = "all/statuses";
  private static final String LFS_OBJECTS = "all/lfs-objects";
  private static final String PROTECTION = "all/protection";

  private final Set<String> names = new HashSet<>();
  private final Set<String> namesAndAncestors = new HashSet<>();
  private final List<LoggedRecord> selected = new ArrayList<>();
  private boolean ordered;

  private Dependencies() {}

  /**
   * Returns, in log order, the records that {@code peer} lacks and that {@code subjects} depend on,
   * or empty if nothing may overtake this backlog.
   */
  public static Optional<List<LoggedRecord>> select(
      ProjectView view, String peer, Collection<String> subjects) {
    LogView log = view.log();
    VersionVector acknowledged = log.getOutbox(peer).getAcknowledged();
    if (log.needsSnapshot(acknowledged)) {
      return Optional.empty();
    }
    Dependencies dependencies = new Dependencies();
    subjects.forEach(subject -> dependencies.addSubject(view, subject));
    log.scanMissingBackward(
        acknowledged,
        logged -> {
          // What a site applied early at the peer's request, or at the primary's, the peer has or
          // gets first.
          ProjectRecord record = logged.record();
          boolean redundant =
              record.getChanges(record.getChangesCount() - 1).hasEarlyRecord()
                  && (record.getWriterSite().equals(peer)
                      || !record.getOrigin().equals(view.state().getPrimary()));
          if (!redundant) {
            dependencies.visit(logged);
          }
          return !dependencies.ordered;
        });
    return dependencies.ordered ? Optional.empty() : Optional.of(dependencies.selected.reversed());
  }

  private void addSubject(ProjectView view, String subject) {
    addName(subject);
    Scopes.parseReviewNumber(subject)
        .flatMap(new ReviewView(view)::findReview)
        .ifPresent(review -> {
          addName(Reviews.getScope(review));
          addName(Reviews.getTargetRef(review));
          addName(STATUSES);
        });
  }

  private void visit(LoggedRecord logged) {
    List<String> writes = new ArrayList<>();
    List<String> reads = new ArrayList<>();
    collectNames(logged.record(), writes, reads);
    if (writes.stream().anyMatch(this::overlaps)) {
      selected.add(logged);
      writes.forEach(this::addName);
      reads.forEach(this::addName);
    }
  }

  private void collectNames(ProjectRecord record, List<String> writes, List<String> reads) {
    for (Change change : record.getChangesList()) {
      switch (change.getKindCase()) {
        case REF -> {
          writes.add(change.getRef().getName());
          reads.add(LFS_OBJECTS);
        }
        case LEASE -> {
          writes.add(change.getLease().getScope());
          reads.add(PROTECTION);
        }
        case LEASE_RECALLED -> writes.add(change.getLeaseRecalled().getScope());
        case PIN -> writes.add(change.getPin().getScope());
        case PROTECTION -> {
          writes.add(PROTECTION);
          // Without the lease row of its scope, a rule would not keep its names at the primary.
          for (ProtectionRule rule : change.getProtection().getRulesList()) {
            reads.add(new BranchPattern(rule.getPattern()).getEnclosingScope());
          }
        }
        case LFS_OBJECT -> writes.add(LFS_OBJECTS);
        case REVIEW -> collectNames(change.getReview(), writes, reads);
        case EARLY_RECORD ->
            collectNames(LoggedRecord.decode(change.getEarlyRecord()), writes, reads);
        // Number blocks are updated only when the stream reaches the record.
        case NUMBERS -> {}
        case SITE, CATALOG, SETTING, KIND_NOT_SET -> ordered = true;
      }
    }
  }

  private static void collectNames(ReviewChange change, List<String> writes, List<String> reads) {
    writes.add(change.hasStatus() ? STATUSES : Scopes.ofReview(change.getNumber()));
    if (change.hasUpdate()) {
      Review review = change.getUpdate().getReview();
      if (!review.getSourceBranch().isEmpty()) {
        writes.add(Reviews.getSourceRef(review));
      }
      reads.add(Reviews.getTargetRef(review));
      reads.add(Scopes.ofReview(review.getCurrentRevision().getParentReview()));
    }
  }

  private void addName(String name) {
    if (names.add(name)) {
      namesAndAncestors.addAll(RefNames.listSelfAndAncestors(name));
    }
  }

  private boolean overlaps(String name) {
    return namesAndAncestors.contains(name)
        || RefNames.listSelfAndAncestors(name).stream().anyMatch(names::contains);
  }
}

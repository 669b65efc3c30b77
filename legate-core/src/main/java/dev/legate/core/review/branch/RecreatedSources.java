package dev.legate.core.review.branch;

import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.AliasView;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewOrBuilder;
import dev.legate.core.ref.Branch;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.Reviews;
import java.util.Optional;

/**
 * Finds the branch with which a review is reopened after its source was deleted. That is the next
 * branch with the source's name, but a provisional branch had its name only for its creator.
 */
public final class RecreatedSources {
  private RecreatedSources() {}

  /** Returns the stored name that replaces {@code deleted}. No branch may have it yet. */
  public static String selectBranch(ProjectView view, ReviewOrBuilder review, Branch deleted) {
    String sourceRef = Reviews.getSourceRef(review);
    Optional<RefHistoryEntry> creation =
        view.refs().listHistory(sourceRef, Math.abs(deleted.identity().getVersion()), 1).stream()
            .filter(_ -> deleted.identity().getRef().equals(sourceRef))
            .filter(update -> update.getOldId().isEmpty() && !update.getProvisionalName().isEmpty())
            .findFirst();
    if (creation.isEmpty()) {
      return review.getSourceBranch();
    }
    long creatorId = creation.get().getUserId();
    String name = RefNames.shortenBranch(creation.get().getProvisionalName());
    String storedName = new AliasView(view, creatorId).resolveBranch(name);
    if (findCreation(view, RefNames.BRANCH_PREFIX + storedName)
        .filter(next -> next.getUserId() == creatorId)
        .isPresent()) {
      return storedName;
    }
    findCreation(view, sourceRef)
        .filter(next -> !next.getProvisionalName().isEmpty())
        .ifPresent(next -> {
          throw new RefusedException(
              Code.INVALID,
              "the source branch %s of %s was deleted, and %s is now a branch of %s; let %2$s push %1$s again"
                  .formatted(
                      name, creation.get().getUser(), review.getSourceBranch(), next.getUser()));
        });
    return review.getSourceBranch();
  }

  private static Optional<RefHistoryEntry> findCreation(ProjectView view, String ref) {
    return view.refs().find(ref).flatMap(_ -> view.refs().findCreation(ref));
  }
}

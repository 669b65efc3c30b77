package dev.legate.server.ruleset;

import dev.legate.core.proto.Actor;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Rule;
import dev.legate.core.ref.RefNames;
import java.util.Optional;
import org.eclipse.jgit.lib.Repository;

/** The rules that need only the name of a ref and the kind of its update. */
final class RefRules {
  private RefRules() {}

  static Optional<String> findProblem(Rule rule, String refName, RefUpdate update) {
    boolean creates = update.getOldId().isEmpty();
    boolean deletes = update.getNewId().isEmpty();
    boolean moves = !creates && !deletes && !update.getOldId().equals(update.getNewId());
    // Git takes any move of a tag for a forced one.
    boolean forces = moves && !(update.getFastForward() && RefNames.isBranch(refName));
    return switch (rule.getTypeCase()) {
      case CREATION -> Optional.of("cannot be created").filter(_ -> creates && !deletes);
      case UPDATE -> Optional.of("cannot be updated").filter(_ -> moves);
      case DELETION -> Optional.of("cannot be deleted").filter(_ -> deletes);
      case NON_FAST_FORWARD -> Optional.of("cannot be force-pushed").filter(_ -> forces);
      case BRANCH_NAME_PATTERN, TAG_NAME_PATTERN ->
          TextPatterns.findMismatch(rule, Repository.shortenRefName(refName))
              .filter(_ -> creates && !deletes)
              .map(expectation -> "needs a name that " + expectation);
      default -> Optional.empty();
    };
  }

  /** Applies a merge condition to a push, which need not wait for the project to have the rule. */
  static Optional<String> findDirectPushProblem(RefUpdate update, Actor actor) {
    if (update.getOldId().isEmpty()) {
      return Optional.of("can be created only by a project administrator")
          .filter(_ -> !actor.getAdmin());
    }
    return Optional.of(
        update.getNewId().isEmpty() ? "cannot be deleted" : "changes only by merging a review");
  }
}

package dev.legate.server.git;

import com.google.common.base.CharMatcher;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal;
import dev.legate.core.ref.RefNames;
import dev.legate.federation.Federation;
import dev.legate.federation.PeerState;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Tells a developer where a push went, or what to run instead of a refused one. */
final class PushMessages {
  private static final CharMatcher SHELL_SAFE =
      CharMatcher.forPredicate(Character::isLetterOrDigit).or(CharMatcher.anyOf("/:._-+@%=,"));

  private final Federation federation;

  PushMessages(Federation federation) {
    this.federation = federation;
  }

  List<String> describeAcceptance(CommandResult result) {
    if (!result.getSite().equals(federation.site())) {
      return List.of(
          "Push forwarded to %s, the owning site, and saved there and in %s."
              .formatted(result.getSite(), federation.site()));
    }
    if (federation.isConnected(federation.primary())) {
      return List.of();
    }
    PeerState link = federation.getLinkTo(federation.primary());
    return List.of(
        "Push saved in %s and waiting for the link to %s, down since %s."
            .formatted(
                federation.site(), link.site(), link.since().truncatedTo(ChronoUnit.SECONDS)),
        "It will be delivered automatically; there is no need to push again.");
  }

  List<String> describeUrgentDelivery(boolean delivered) {
    return List.of(
        (delivered ? "Push delivered to %s." : "Push saved, but not yet confirmed by %s.")
            .formatted(federation.primary()));
  }

  /** Returns a command that works in spite of {@code refusal}, or nothing if there is none. */
  List<String> suggestAlternative(ProjectView view, RefUpdate update, Refusal refusal) {
    if (refusal.getCode() == Refusal.Code.MIXED_OWNERS) {
      return List.of("Push without --atomic, or push the refs of each owner separately.");
    }
    if (!RefNames.isBranch(update.getName()) || update.getNewId().isEmpty()) {
      return List.of();
    }
    String branch = RefNames.shortenBranch(update.getName());
    boolean disconnected = refusal.getCode() == Refusal.Code.SITE_DISCONNECTED;
    if ((disconnected || refusal.getCode() == Refusal.Code.FORBIDDEN)
        && view.isProtected(update.getName())
        && !update.getOldId().isEmpty()) {
      return List.of(
          "To open a review for %s instead, run:".formatted(branch),
          formatPush(RefNames.UPLOAD_PREFIX + branch));
    }
    if (disconnected) {
      return List.of(
          "To save your commits in %s now, run:".formatted(federation.site()),
          formatPush(findUnusedSiteBranch(view, branch, update)));
    }
    return List.of();
  }

  private String findUnusedSiteBranch(ProjectView view, String branch, RefUpdate update) {
    String preferred = federation.site() + "/" + branch;
    String refName = RefNames.BRANCH_PREFIX + preferred;
    boolean taken =
        view.refs().find(refName).isPresent()
            || view.refs().findConflictingRef(refName).isPresent();
    return taken
        ? "%s/%s-%s"
            .formatted(
                federation.site(), branch.replace('/', '-'), update.getNewId().substring(0, 7))
        : preferred;
  }

  private static String formatPush(String destination) {
    String refspec = "HEAD:" + destination;
    return "    git push origin "
        + (SHELL_SAFE.matchesAllOf(refspec) ? refspec : "'" + refspec.replace("'", "'\\''") + "'");
  }
}

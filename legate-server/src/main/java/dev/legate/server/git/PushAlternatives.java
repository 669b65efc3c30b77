package dev.legate.server.git;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal;
import dev.legate.core.ref.RefNames;
import dev.legate.server.review.CommitGraph;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/**
 * Tells a developer what to run instead of a refused push at {@code site}.
 *
 * @param readers opens readers that see the pushed objects
 */
record PushAlternatives(
    IncomingPush push, ProjectView view, Supplier<ObjectReader> readers, String site) {
  private static final String INDENT = "    ";

  /** Returns a command that works in spite of {@code refusal}, or nothing if there is none. */
  List<String> suggestAlternative(RefUpdate update, Refusal refusal) {

    if (!RefNames.isBranch(update.getName()) || update.getNewId().isEmpty()) {
      return List.of();
    }
    String branch = RefNames.shortenBranch(update.getName());
    RetryCommands commands = new RetryCommands(push, update.getNewId());
    boolean isCreation = update.getOldId().isEmpty();
    boolean disconnected = refusal.getCode() == Refusal.Code.SITE_DISCONNECTED;
    if ((disconnected || refusal.getCode() == Refusal.Code.FORBIDDEN)
        && view.isProtected(update.getName())
        && !isCreation) {
      return List.of(
          "To open a review for %s instead, run:".formatted(branch),
          INDENT + commands.formatPushToOrigin(RefNames.UPLOAD_PREFIX + branch),
          "Or, if your remote has another name:",
          INDENT + commands.formatPushToUrl(RefNames.UPLOAD_PREFIX + branch));
    }
    if (!disconnected) {
      return List.of();
    }
    Optional<String> siteBranch = selectSiteBranch(branch, update);
    if (siteBranch.isEmpty()) {
      return List.of(
          "No branch can be saved under %1$s/ until the branch %1$s is renamed or deleted."
              .formatted(site));
    }
    String newBranch = siteBranch.get();
    List<String> lines = new ArrayList<>();
    lines.add(
        (isCreation
                ? "The name %s cannot be reserved while the link to %s is down."
                : "The branch %s cannot be updated while the link to %s is down.")
            .formatted(branch, refusal.getOwner()));
    lines.add("To rename your branch and save it in %s now, run:".formatted(site));
    // One line, because Git puts "remote:" before each, which would become a part of the paste.
    lines.add(INDENT + commands.formatRenameAndPush(branch, newBranch));
    lines.add("Or, if your local branch or your remote has another name:");
    lines.add(INDENT + commands.formatPushToUrl(RefNames.BRANCH_PREFIX + newBranch));
    return lines;
  }

  /**
   * Returns the same name on each try, unless that name holds other work. Returns empty if a branch
   * that is older than the site has its name, and so conflicts with every candidate.
   */
  Optional<String> selectSiteBranch(String branch, RefUpdate update) {
    if (view.refs().find(RefNames.BRANCH_PREFIX + site).isPresent()) {
      return Optional.empty();
    }
    String candidate = site + "/" + branch;
    for (int number = 2; !isAvailable(RefNames.BRANCH_PREFIX + candidate, update); number++) {
      candidate = "%s/%s-%d".formatted(site, branch.replace('/', '-'), number);
    }
    return Optional.of(candidate);
  }

  private boolean isAvailable(String refName, RefUpdate update) {
    Optional<RefState> ref = view.refs().find(refName);
    if (ref.isEmpty()) {
      return view.refs().findConflictingRef(refName).isEmpty();
    }
    String login = push.access().principal().login();
    boolean isOwn =
        view.refs().findCreator(refName).filter(login::equals).isPresent()
            && view.refs().listHistorySince(refName, ref.get().getUpdatedAtMillis()).stream()
                .map(RefHistoryEntry::getUser)
                .anyMatch(login::equals);
    return isOwn && isFastForward(ref.get(), update);
  }

  boolean isFastForward(RefState ref, RefUpdate update) {
    try (ObjectReader reader = readers.get()) {
      return CommitGraph.isAncestor(
          reader, ObjectId.fromString(ref.getObjectId()), ObjectId.fromString(update.getNewId()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

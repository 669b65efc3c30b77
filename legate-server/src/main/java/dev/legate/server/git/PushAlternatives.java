package dev.legate.server.git;

import dev.legate.core.ProjectView;
import dev.legate.core.alias.StoredNames;
import dev.legate.core.lease.Scopes;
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
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
          "%s has no prefix of its own in this project, so it cannot save the branch under another name."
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

  /** Returns the same name on each try, unless that name holds other work. */
  private Optional<String> selectSiteBranch(String branch, RefUpdate update) {
    return view.refs()
        .find(Scopes.ofSite(site) + "/" + branch)
        .filter(ref -> isOwnBranch(ref) && isFastForward(ref, update))
        .map(RefState::getName)
        .or(() -> StoredNames.selectName(view, update.getName(), new TreeSet<>()))
        .map(RefNames::shortenBranch);
  }

  private boolean isOwnBranch(RefState ref) {
    return Stream.concat(
            view.refs().findCreation(ref.getName()).stream(),
            view.refs().listHistory(ref.getName(), ref.getVersion(), 1).stream())
        .map(RefHistoryEntry::getUser)
        .allMatch(push.access().principal().login()::equals);
  }

  private boolean isFastForward(RefState ref, RefUpdate update) {
    try (ObjectReader reader = readers.get()) {
      return CommitGraph.isAncestor(
          reader, ObjectId.fromString(ref.getObjectId()), ObjectId.fromString(update.getNewId()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

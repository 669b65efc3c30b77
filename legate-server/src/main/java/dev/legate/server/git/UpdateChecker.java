package dev.legate.server.git;

import com.google.common.collect.Lists;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.AliasView;
import dev.legate.core.alias.FormerNames;
import dev.legate.core.proto.BranchAlias.State;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.RefUpdateOrBuilder;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.RefNames;
import dev.legate.server.git.PushRequest.RefCommand;
import dev.legate.server.review.ReviewUploads;
import dev.legate.server.ruleset.RuleCheck;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.eclipse.jgit.errors.IncorrectObjectTypeException;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/** Checks pushed refs against what the state machine cannot see: objects and rulesets. */
final class UpdateChecker {
  /** States that a push means to create a name that another user has renamed. */
  private static final String NEW_BRANCH_OPTION = "new-branch";

  private final IncomingPush push;
  private final ProjectView view;
  private final ReviewUploads uploads;
  private final RuleCheck rules;

  UpdateChecker(IncomingPush push, ProjectView view, ReviewUploads uploads, RuleCheck rules) {
    this.rules = rules;
    this.push = push;
    this.view = view;
    this.uploads = uploads;
  }

  /** Returns the updates that pass, and rejects the others in the push's report. */
  List<RefUpdate> checkAll(ObjectReader reader) throws IOException {
    uploads.checkOptions(
        push.access(),
        view,
        Lists.transform(push.request().commands(), RefCommand::name),
        push.request().options());
    List<RefUpdate> updates = new ArrayList<>();
    FormerNames formerNames = new FormerNames(view, push.access().principal().id());
    Set<String> deletedNames =
        push.request().commands().stream()
            .filter(RefCommand::isDeletion)
            .map(RefCommand::name)
            .collect(Collectors.toSet());
    boolean allowsFormerNames =
        ProvisionalPushes.isExclusive(push) || push.request().options().contains(NEW_BRANCH_OPTION);
    try (RevWalk walk = new RevWalk(reader)) {
      walk.setRetainBody(false);
      for (RefCommand command : push.request().commands()) {
        try {
          RefUpdate.Builder update = checkObjects(walk, command);
          requireNoOutdatedCopy(update);
          if (command.isCreation() && !allowsFormerNames) {
            formerNames.requireNotRenamed(command.name(), deletedNames);
          }
          if (!command.isDeletion()) {
            RetryCommands.requireExpectedId(push.request(), update.getNewId());
            uploads
                .prepareUpload(
                    push.access(),
                    view,
                    reader,
                    command.name(),
                    command.newId(),
                    push.request().options())
                .ifPresent(update::setReviewUpload);
          }
          updates.add(update.build());
        } catch (RefusedException e) {
          // Another ref of the push would store this one's commits, which no ruleset has checked.
          if (!command.isDeletion() && rules.checksCommits(command.name())) {
            throw e;
          }
          push.report().reject(command.name(), e.getRefusal().getMessage());
        }
      }
    }
    // One pack has the objects of all refs, so a refused commit refuses the whole push.
    rules.requireCommitsAllowed(view, reader, updates);
    updates.removeIf(this::rejectIfRestricted);
    return updates;
  }

  /**
   * A user with an alias sees one branch under two names. A push of all refs then deletes the name
   * that the clone lacks, or resets the stored name to the clone's outdated copy.
   */
  private void requireNoOutdatedCopy(RefUpdateOrBuilder update) {
    String name = update.getName();
    if (update.getFastForward() || update.getOldId().isEmpty() || !RefNames.isBranch(name)) {
      return;
    }
    AliasView aliases = push.access().getAliases(view);
    String branch = RefNames.shortenBranch(name);
    // The clone has the branch under this name even if a protected branch overrides the alias.
    String pushedName = aliases.getPushedName(branch);
    boolean isDeletion = update.getNewId().isEmpty();
    if (!pushedName.equals(branch)
        && (isDeletion
            || view.refs()
                .streamHistoryBackward(name)
                .anyMatch(earlier -> earlier.getOldId().equals(update.getNewId())))) {
      throw refuseOutdatedCopy(branch, pushedName);
    }
    // While the name is only provisional, a push does not see the stored one.
    if (isDeletion
        && aliases
            .findAlias(name)
            .filter(alias -> alias.getState() == State.UNCLAIMED)
            .isPresent()) {
      throw refuseOutdatedCopy(aliases.resolveBranch(branch), branch);
    }
  }

  private static RefusedException refuseOutdatedCopy(String storedBranch, String alias) {
    return new RefusedException(
        Code.CONFLICT,
        "%s is your branch %s, which a push of all refs can delete or reset by mistake; dismiss the alias first, or use the Branches page"
            .formatted(storedBranch, alias));
  }

  private boolean rejectIfRestricted(RefUpdate update) {
    try {
      rules.requireRefAllowed(view, update);
      return false;
    } catch (RefusedException e) {
      push.report().reject(update.getName(), e.getRefusal().getMessage());
      return true;
    }
  }

  /** Returns the update for {@code command}, or throws its refusal. */
  private static RefUpdate.Builder checkObjects(RevWalk walk, RefCommand command)
      throws IOException {
    String name = command.name();
    if (!command.isDeletion() && !RefFormat.isValidName(name)) {
      throw new RefusedException(Code.INVALID, "not a valid ref name; see git-check-ref-format(1)");
    }
    RefUpdate.Builder update = RefUpdate.newBuilder().setName(name);
    if (!command.isCreation()) {
      update.setOldId(command.oldId().name());
    }
    if (command.isDeletion()) {
      return update;
    }
    update.setNewId(command.newId().name());
    if (walk.parseAny(command.newId()) instanceof RevCommit tip) {
      return update.setFastForward(!command.isCreation() && isAncestor(walk, command.oldId(), tip));
    }
    if (RefNames.isBranch(name) || RefNames.isUpload(name)) {
      throw new RefusedException(Code.INVALID, command.newId().name() + " is not a commit");
    }
    return update;
  }

  private static boolean isAncestor(RevWalk walk, ObjectId oldId, RevCommit tip)
      throws IOException {
    if (tip.getParentCount() > 0 && ObjectId.isEqual(tip.getParent(0), oldId)) {
      return true;
    }
    try {
      return walk.isMergedInto(walk.parseCommit(oldId), tip);
    } catch (MissingObjectException | IncorrectObjectTypeException e) {
      return false;
    }
  }
}

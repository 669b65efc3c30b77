package dev.legate.server.git;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.RefNames;
import dev.legate.server.git.PushRequest.RefCommand;
import java.io.IOException;
import org.eclipse.jgit.errors.IncorrectObjectTypeException;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/** Makes the checks on a pushed ref that need Git objects, which the state machine cannot read. */
final class UpdateChecker {
  private UpdateChecker() {}

  /** Returns the update for {@code command}, or throws its refusal. */
  static RefUpdate.Builder check(RevWalk walk, RefCommand command) throws IOException {
    String name = command.name();
    if (!RefFormat.isValidName(name)) {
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

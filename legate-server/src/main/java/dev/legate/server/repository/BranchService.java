package dev.legate.server.repository;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.ProjectHandle;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Push;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.git.RefFormat;
import dev.legate.storage.ProjectObjects;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;

/** Renames and deletes branches. Each is a push, so the rules for pushes apply to it. */
public record BranchService(Federation federation, Catalog catalog) {
  /**
   * Refuses if the branch is no longer at {@code expectedId}, or has an open review that is not
   * among {@code shownNumbers}.
   */
  public void deleteBranch(
      ProjectAccess access,
      String name,
      String expectedId,
      List<Integer> shownNumbers,
      String requestId) {
    if (!RefFormat.isObjectId(expectedId)) {
      throw new RefusedException(Code.INVALID, "\"%s\" is not a commit ID".formatted(expectedId));
    }
    RefUpdate.Builder deletion =
        RefUpdate.newBuilder().setName(RefNames.BRANCH_PREFIX + name).setOldId(expectedId);
    deletion.getReviewUploadBuilder().getShownReviewsBuilder().addAllNumbers(shownNumbers);
    new RefWriter(federation, catalog)
        .updateRef(access, requestId, deletion, ObjectPayload.getDefaultInstance());
  }

  /** Makes {@code name} mean for the caller what it means for everybody else. */
  public void dismissAlias(ProjectAccess access, String name, String requestId) {
    access.require(Permission.WRITE);
    requireAccepted(
        federation.execute(
            access.newCommand(requestId).setDismissAlias(RefNames.BRANCH_PREFIX + name).build()));
  }

  /** Returns the branch under its new name. */
  @CanIgnoreReturnValue
  public RefState renameBranch(
      ProjectAccess access, String oldName, String newName, String requestId) throws IOException {
    access.require(Permission.WRITE);
    String oldRef = RefNames.BRANCH_PREFIX + oldName;
    String newRef = RefNames.BRANCH_PREFIX + newName;
    if (!RefFormat.isValidName(newRef)) {
      throw new RefusedException(
          Code.INVALID, "\"%s\" is not a valid branch name".formatted(newName));
    }
    try (ProjectHandle project =
        federation.readAfterClaims(access.projectId(), alias -> alias.getName().equals(oldRef))) {
      ProjectView view = project.view();
      Optional<RefChange> earlier =
          view.log().findRecord(requestId).stream()
              .flatMap(record -> record.getChangesList().stream())
              .map(Change::getRef)
              .filter(change -> !change.getNewId().isEmpty())
              .findFirst();
      if (earlier.isPresent()) {
        return RefState.newBuilder()
            .setName(earlier.get().getName())
            .setObjectId(earlier.get().getNewId())
            .build();
      }
      RefView refs = access.getAliases(view).refs();
      String tipId = refs.getObjectId(oldRef);
      if (tipId.isEmpty()) {
        throw new RefusedException(
            Code.NOT_FOUND, "the branch %s does not exist".formatted(oldName));
      }
      // Renaming a branch from its stored name to its alias is a claim by hand.
      boolean claimsAlias = access.getAliases(view).resolveBranch(newName).equals(oldName);
      if ((claimsAlias ? view.refs() : refs).find(newRef).isPresent()) {
        throw new RefusedException(Code.INVALID, "the branch %s already exists".formatted(newName));
      }
      if (oldName.equals(access.project().getDefaultBranch())) {
        throw new RefusedException(
            Code.INVALID,
            "%s is the default branch; choose another default branch first".formatted(oldName));
      }
      Push.Builder push = Push.newBuilder().setAtomic(true);
      push.addUpdatesBuilder().setName(oldRef).setOldId(tipId).setRenamedTo(newRef);
      push.addUpdatesBuilder().setName(newRef).setNewId(tipId);
      new RefWriter(federation, catalog)
          .executePush(
              access,
              requestId,
              push,
              project.objects().referTo(List.of(ObjectId.fromString(tipId))),
              ProjectObjects::newReader);
      return RefState.newBuilder().setName(newRef).setObjectId(tipId).build();
    }
  }
}

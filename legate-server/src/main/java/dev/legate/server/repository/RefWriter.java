package dev.legate.server.repository;

import static dev.legate.core.RefusedException.requireAccepted;

import dev.legate.cluster.ProjectHandle;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Push;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.ref.RefNames;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.git.RefFormat;
import dev.legate.server.http.HttpError;
import dev.legate.server.ruleset.RuleCheck;
import dev.legate.storage.ProjectObjects;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** Updates one ref with the same command, and so under the same rules, as a push. */
final class RefWriter {
  private final Federation federation;
  private final Catalog catalog;

  RefWriter(Federation federation, Catalog catalog) {
    this.catalog = catalog;
    this.federation = federation;
  }

  /** Returns what an earlier request with the same {@code Idempotency-Key} changed. */
  static Optional<RefChange> findEarlierChange(RepositoryRequest request) {
    return request
        .view()
        .log()
        .findRecord(request.context().requestId())
        .flatMap(record -> record.getChangesList().stream().filter(Change::hasRef).findFirst())
        .map(Change::getRef);
  }

  void updateRef(RepositoryRequest request, RefUpdate.Builder update, ObjectPayload objects) {
    updateRef(request.context().access(), request.context().requestId(), update, objects);
  }

  /** Moves the ref to a commit that {@code quarantine} has. */
  void updateRef(RepositoryRequest request, RefUpdate.Builder update, WritableQuarantine quarantine)
      throws IOException {
    writeUpdate(
        request.context().access(),
        request.context().requestId(),
        update,
        quarantine.payload(List.of(ObjectId.fromString(update.getNewId()))),
        _ -> quarantine.newReader());
  }

  /** Deletes the ref, or moves it to an object that the project has. */
  void updateRef(
      ProjectAccess access, String requestId, RefUpdate.Builder update, ObjectPayload objects) {
    writeUpdate(access, requestId, update, objects, ProjectObjects::newReader);
  }

  private void writeUpdate(
      ProjectAccess access,
      String requestId,
      RefUpdate.Builder update,
      ObjectPayload objects,
      Function<ProjectObjects, ObjectReader> readers) {
    access.require(Permission.WRITE);
    String name = update.getName();
    // An earlier release could store an invalid name, which must remain deletable.
    if ((!update.getNewId().isEmpty() && !RefFormat.isValidName(name)) || RefNames.isUpload(name)) {
      throw HttpError.invalid("Not a valid ref name: " + name);
    }
    executePush(
        access,
        requestId,
        Push.newBuilder().addUpdates(update).setAllowsProvisional(true),
        objects,
        readers);
  }

  /** Executes {@code push} if the rulesets allow it, or an earlier attempt has succeeded. */
  void executePush(
      ProjectAccess access,
      String requestId,
      Push.Builder push,
      ObjectPayload objects,
      Function<ProjectObjects, ObjectReader> readers) {
    RuleCheck rules = new RuleCheck(catalog.view(), access);
    if (!rules.isEmpty()) {
      try (ProjectHandle project = federation.readAfterClaims(access.projectId(), _ -> false);
          ObjectReader reader = readers.apply(project.objects())) {
        if (project.view().log().findResult(requestId).isEmpty()) {
          rules.requirePushAllowed(project.view(), reader, push.getUpdatesList());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    push.addAllBypassedRulesetIds(rules.listBypassedIds());
    requireAccepted(
        federation.execute(access.newCommand(requestId).setObjects(objects).setPush(push).build()));
  }
}

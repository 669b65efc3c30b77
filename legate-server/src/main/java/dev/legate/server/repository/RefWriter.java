package dev.legate.server.repository;

import static dev.legate.core.RefusedException.requireAccepted;

import dev.legate.core.proto.Change;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Push;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.ref.RefNames;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.git.RefFormat;
import dev.legate.server.http.HttpError;
import java.util.Optional;

/** Updates one ref with the same command, and so under the same rules, as a push. */
final class RefWriter {
  private final Federation federation;

  RefWriter(Federation federation) {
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

  void updateRef(
      ProjectAccess access, String requestId, RefUpdate.Builder update, ObjectPayload objects) {
    access.require(Permission.WRITE);
    String name = update.getName();
    // An earlier release could store an invalid name, which must remain deletable.
    if ((!update.getNewId().isEmpty() && !RefFormat.isValidName(name)) || RefNames.isUpload(name)) {
      throw HttpError.invalid("Not a valid ref name: " + name);
    }
    requireAccepted(
        federation.execute(
            access
                .newCommand(requestId)
                .setObjects(objects)
                .setPush(Push.newBuilder().addUpdates(update).setAllowsProvisional(true))
                .build()));
  }
}

package dev.legate.server.webhook;

import dev.legate.core.ProjectView;
import dev.legate.core.catalog.Authorizations;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Actor;
import dev.legate.server.webhook.proto.HookEdit;
import dev.legate.server.webhook.proto.Webhook;
import java.util.List;
import java.util.Optional;

/**
 * Finds the hooks that a user created or changed while the revocation of that user's access had not
 * reached this site. Such a hook would keep sending the project's events to an address of that
 * user's choice. A revocation that followed the edit leaves the hook active, as CI systems need.
 */
final class HookEditors {
  private static final int MAX_EDIT_COUNT = 20;

  private HookEditors() {}

  /** Adds the edit that {@code actor} is about to write, in place of that user's previous one. */
  static Webhook addEdit(Webhook hook, Actor actor, ProjectView catalog) {
    List<HookEdit> otherEdits =
        hook.getEditsList().stream()
            .filter(edit -> edit.getActor().getUserId() != actor.getUserId())
            .limit(MAX_EDIT_COUNT - 1)
            .toList();
    HookEdit.Builder edit =
        HookEdit.newBuilder()
            .setActor(actor)
            .setCatalogVersion(new CatalogView(catalog).getVersion())
            .setStream(catalog.getOwnStream())
            .setPreviousSequence(catalog.log().getAppliedSequence(catalog.getOwnStream()));
    return hook.toBuilder().clearEdits().addEdits(edit).addAllEdits(otherEdits).build();
  }

  /** Returns the login of an editor who lacks access, and lost it concurrently with the edit. */
  static Optional<String> findRevokedEditor(Webhook hook, CatalogView catalog) {
    Authorizations authorizations = new Authorizations(catalog);
    return hook.getEditsList().stream()
        .filter(edit -> authorizations.isRevoked(edit.getActor()))
        .filter(edit -> hasConcurrentRevocation(authorizations, hook, edit))
        .map(edit -> edit.getActor().getLogin())
        .findFirst();
  }

  private static boolean hasConcurrentRevocation(
      Authorizations authorizations, Webhook hook, HookEdit edit) {
    return authorizations
        .listPossibleCauses(edit.getActor(), hook.getTargetId(), edit.getCatalogVersion())
        .stream()
        .anyMatch(revocation ->
            revocation.getAppliedSequencesOrDefault(edit.getStream(), 0)
                <= edit.getPreviousSequence());
  }
}

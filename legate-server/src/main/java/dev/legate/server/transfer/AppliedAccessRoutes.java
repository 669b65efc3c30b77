package dev.legate.server.transfer;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Membership;
import dev.legate.core.review.ReviewLimits;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.io.IOException;

/**
 * Keeps an import's note of the access that it has applied to a project or a team, so that no later
 * import, from any machine, grants again what an administrator has revoked.
 */
record AppliedAccessRoutes(Catalog catalog) {
  private static final String PATH = "/api/legate/v1/repos/{owner}/{repo}/applied-access";
  private static final int MAX_BYTES = 256 << 10;

  void register(Routes routes) {
    routes.get(PATH, AccessRule.projectMetadata(Permission.ADMIN), this::showNote);
    routes.put(PATH, AccessRule.projectMetadata(Permission.ADMIN), this::putNote);
  }

  /** Another site can have been the primary during the last import. */
  private void showNote(RequestContext request) throws IOException {
    String key = formatKey(request);
    SiteSettings settings = catalog.syncSettings();
    request.respond(
        Json.MAPPER.readTree(
            settings
                .findLatestRow(key)
                .map(row -> row.getValue().toStringUtf8())
                .filter(text -> !text.isEmpty())
                .orElse("{}")));
  }

  private void putNote(RequestContext request) {
    ByteString note = ByteString.copyFromUtf8(request.readBody(ObjectNode.class).toString());
    ReviewLimits.checkCount("bytes of applied access", note.size(), MAX_BYTES);
    catalog.writeSetting(
        request.access().toCatalogActor(),
        LocalMutation.newBuilder().setKey(formatKey(request)).setValue(note).build(),
        request.requestId());
    request.respondNoContent();
  }

  private String formatKey(RequestContext request) {
    return "import/"
        + request
            .queryParam("team")
            .map(slug -> getTeamId(request, slug))
            .orElse(request.access().projectId());
  }

  private long getTeamId(RequestContext request, String slug) {
    CatalogView view = catalog.syncView();
    long organizationId = request.access().project().getOwnerId();
    boolean isOwner =
        view.findMembership(request.principal().id(), organizationId, /* teamId= */ 0)
            .filter(Membership::getAdmin)
            .isPresent();
    if (!isOwner && !request.principal().isSiteAdmin()) {
      throw HttpError.forbidden("only an owner of the organization imports its teams");
    }
    return view.requireTeam(organizationId, slug).getId();
  }
}

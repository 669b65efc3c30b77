package dev.legate.server.transfer;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.protobuf.ByteString;
import dev.legate.core.LocalEntries;
import dev.legate.server.auth.Catalog;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import org.eclipse.jgit.lib.ObjectId;

/**
 * The malformed or dangerous objects that pushes may contain, like Git's {@code fsck.skipList}.
 * Each is a setting of the site where it was allowed, and counts in all projects. Other sites do
 * not check the objects that they receive from it.
 */
public final class AllowedObjects {
  private static final String PATH = "/api/legate/v1/allowed-objects";
  private static final String KEY_PREFIX = "allowed_object/" + CATALOG_ID + "/";

  private final Catalog catalog;

  public AllowedObjects(Catalog catalog) {
    this.catalog = catalog;
  }

  public boolean isAllowed(ObjectId id) {
    return catalog.syncSettings().find(KEY_PREFIX + id.name()).isPresent();
  }

  /** Such an object can attack whoever clones it, so a project's administrator is not enough. */
  public void register(Routes routes) {
    routes.get(PATH, AccessRule.SITE_ADMIN, this::listObjects);
    routes.put(PATH + "/{sha}", AccessRule.SITE_ADMIN, this::allowObject);
    routes.delete(PATH + "/{sha}", AccessRule.SITE_ADMIN, this::disallowObject);
  }

  private void listObjects(RequestContext request) {
    request.respondPage(
        catalog.syncSettings().list(KEY_PREFIX),
        id -> Json.object().put("objectId", id.toStringUtf8()));
  }

  private void allowObject(RequestContext request) {
    String id = parseObjectId(request).name();
    catalog.writeSetting(
        request.principal().toActor(),
        LocalEntries.putValue(KEY_PREFIX + id, ByteString.copyFromUtf8(id)).build(),
        request.requestId());
    request.respondNoContent();
  }

  private void disallowObject(RequestContext request) {
    String key = KEY_PREFIX + parseObjectId(request).name();
    catalog.writeSetting(
        request.principal().toActor(), LocalEntries.deleteKey(key), request.requestId());
    request.respondNoContent();
  }

  private static ObjectId parseObjectId(RequestContext request) {
    String text = request.pathParam("sha");
    if (!ObjectId.isId(text)) {
      throw HttpError.invalid("the object ID must have 40 hexadecimal digits: " + text);
    }
    return ObjectId.fromString(text);
  }
}

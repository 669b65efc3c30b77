package dev.legate.server.http;

import dev.legate.server.auth.Permission;

/**
 * Who may call a route, and which nodes can serve it.
 *
 * @param permission the permission required on the project named by {@code {owner}/{repo}}
 */
public record AccessRule(Kind kind, Permission permission) {
  public static final AccessRule PUBLIC = new AccessRule(Kind.PUBLIC, Permission.NONE);
  public static final AccessRule AUTHENTICATED =
      new AccessRule(Kind.AUTHENTICATED, Permission.NONE);
  public static final AccessRule SITE_ADMIN = new AccessRule(Kind.SITE_ADMIN, Permission.NONE);

  public enum Kind {
    PUBLIC,
    AUTHENTICATED,
    SITE_ADMIN,
    PROJECT,
    PROJECT_METADATA
  }

  /** The handler runs on a node that holds the project; other nodes proxy the request. */
  public static AccessRule project(Permission permission) {
    return new AccessRule(Kind.PROJECT, permission);
  }

  /** The handler reads only the catalog, so it runs on any node. */
  public static AccessRule projectMetadata(Permission permission) {
    return new AccessRule(Kind.PROJECT_METADATA, permission);
  }
}

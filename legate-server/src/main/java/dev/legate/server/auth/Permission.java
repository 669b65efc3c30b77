package dev.legate.server.auth;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Refusal.Code;
import java.util.Locale;

/** What a principal may do in a project. Each level includes the previous ones. */
public enum Permission {
  /** The project appears not to exist. */
  NONE,
  /** Fetch, browse and comment. */
  READ,
  /** Push, vote, merge and report statuses. */
  WRITE,
  /** Change settings, members, protection and webhooks; push to protected branches. */
  ADMIN;

  public static Permission fromRole(Grant.Role role) {
    return switch (role) {
      case NONE, UNRECOGNIZED -> NONE;
      case READ -> READ;
      case WRITE -> WRITE;
      case ADMIN -> ADMIN;
    };
  }

  /** Accepts GitHub's names too. Its intermediate roles map to the next lower level. */
  public static Permission parse(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "none" -> NONE;
      case "read", "pull", "triage" -> READ;
      case "write", "push", "maintain" -> WRITE;
      case "admin" -> ADMIN;
      default ->
          throw new RefusedException(
              Code.INVALID, "permission must be read, write or admin: " + name);
    };
  }

  public Grant.Role toRole() {
    return Grant.Role.valueOf(name());
  }

  public boolean includes(Permission required) {
    return compareTo(required) >= 0;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

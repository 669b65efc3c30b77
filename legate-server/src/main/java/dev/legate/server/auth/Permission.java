package dev.legate.server.auth;

import dev.legate.core.proto.Grant;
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

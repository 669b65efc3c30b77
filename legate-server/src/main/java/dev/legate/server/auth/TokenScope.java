package dev.legate.server.auth;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.EnumSet;

/** Limits a credential to a part of what its user may do. */
public enum TokenScope {
  /** Read all users' profiles, and the members and teams of the user's organizations. */
  READ_ORG("read:org"),
  /** Read projects. */
  READ_REPO("read:repo"),
  /** Use the user's full permission in each project, and create projects. */
  REPO("repo"),
  /** Read and report commit statuses, with the user's permission in each project. */
  REPO_STATUS("repo:status"),
  /** Manage the user's own profile, tokens and keys. */
  USER("user"),
  /** Manage the organizations that the user owns. */
  ADMIN_ORG("admin:org"),
  /** Read the metrics, if the user is an administrator of the installation. */
  METRICS("metrics"),
  /** Manage users and teams through SCIM, if the user is an administrator of the installation. */
  SCIM("scim:enterprise"),
  /** Act as an administrator of the installation, if the user is one. */
  SITE_ADMIN("site_admin");

  public static final ImmutableSet<TokenScope> ALL =
      Sets.immutableEnumSet(EnumSet.allOf(TokenScope.class));

  /** GitHub's finer scopes are accepted, so that scripts work unchanged, and confer no more. */
  private static final ImmutableMap<String, ImmutableSet<TokenScope>> SCOPES_BY_NAME =
      ImmutableMap.<String, ImmutableSet<TokenScope>>builder()
          .put("read:repo", ImmutableSet.of(READ_ORG, READ_REPO))
          .put("repo", ImmutableSet.of(READ_ORG, READ_REPO, REPO, REPO_STATUS))
          .put("user", ImmutableSet.of(READ_ORG, USER))
          .put("admin:org", ImmutableSet.of(READ_ORG, ADMIN_ORG))
          .put("metrics", ImmutableSet.of(METRICS))
          .put("scim:enterprise", ImmutableSet.of(SCIM))
          .put("site_admin", ALL)
          .put("admin:public_key", ImmutableSet.of(READ_ORG, USER))
          .put("write:public_key", ImmutableSet.of(READ_ORG, USER))
          .put("read:public_key", ImmutableSet.of())
          .put("admin:org_hook", ImmutableSet.of())
          .put("admin:repo_hook", ImmutableSet.of())
          .put("delete_repo", ImmutableSet.of())
          .put("read:org", ImmutableSet.of(READ_ORG))
          .put("read:user", ImmutableSet.of(READ_ORG))
          .put("repo:status", ImmutableSet.of(REPO_STATUS))
          .put("user:email", ImmutableSet.of(READ_ORG))
          .put("workflow", ImmutableSet.of())
          .buildOrThrow();

  private final String externalName;

  TokenScope(String externalName) {
    this.externalName = externalName;
  }

  public static boolean isKnownName(String name) {
    return SCOPES_BY_NAME.containsKey(name);
  }

  /** Returns the scopes that {@code names} confer. An unknown name confers none. */
  public static ImmutableSet<TokenScope> expandNames(Collection<String> names) {
    EnumSet<TokenScope> scopes = EnumSet.noneOf(TokenScope.class);
    names.forEach(name -> scopes.addAll(SCOPES_BY_NAME.getOrDefault(name, ImmutableSet.of())));
    return Sets.immutableEnumSet(scopes);
  }

  @Override
  public String toString() {
    return externalName;
  }
}

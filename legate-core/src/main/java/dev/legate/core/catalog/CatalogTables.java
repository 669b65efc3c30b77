package dev.legate.core.catalog;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.Table;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.OrganizationRulesets;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.proto.Revocation;
import dev.legate.core.proto.SshKey;
import dev.legate.core.proto.Team;
import java.util.Locale;

/**
 * The catalog's stored format. An index that the push path reads holds the whole entity, which
 * saves a second lookup.
 */
final class CatalogTables {
  static final Table<Account> ACCOUNTS = Table.ofMessages(0x40, Account.parser());
  static final Table<Long> ACCOUNT_IDS_BY_LOGIN = Table.ofLongs(0x41);

  /** Keyed by (address, user ID). */
  static final Table<Long> USER_IDS_BY_EMAIL = Table.ofLongs(0x42);

  static final Table<Long> USER_IDS_BY_EXTERNAL_ID = Table.ofLongs(0x43);
  static final Table<Long> ACTIVE_SITE_ADMIN_IDS = Table.ofLongs(0x44);
  static final Table<AccessToken> TOKENS_BY_HASH = Table.ofMessages(0x45, AccessToken.parser());
  static final Table<AccessToken> TOKENS_BY_USER = Table.ofMessages(0x46, AccessToken.parser());
  static final Table<SshKey> KEYS_BY_FINGERPRINT = Table.ofMessages(0x47, SshKey.parser());
  static final Table<SshKey> KEYS_BY_USER = Table.ofMessages(0x48, SshKey.parser());
  static final Table<Team> TEAMS = Table.ofMessages(0x49, Team.parser());

  /** Keyed by (organization ID, slug). */
  static final Table<Team> TEAMS_BY_SLUG = Table.ofMessages(0x4a, Team.parser());

  /** Keyed by (user ID, organization ID, team ID). */
  static final Table<Membership> MEMBERSHIPS_BY_USER = Table.ofMessages(0x4b, Membership.parser());

  /** Keyed by (organization ID, team ID, user ID). */
  static final Table<Membership> MEMBERSHIPS_BY_GROUP = Table.ofMessages(0x4c, Membership.parser());

  /** Includes deleted projects, which the indexes by name do not. */
  static final Table<Project> PROJECTS = Table.ofMessages(0x4d, Project.parser());

  static final Table<Project> PROJECTS_BY_NAME = Table.ofMessages(0x4e, Project.parser());
  static final Table<Project> INTERNAL_PROJECTS_BY_NAME = Table.ofMessages(0x4f, Project.parser());
  static final Table<Project> CLOSING_PROJECTS = Table.ofMessages(0x50, Project.parser());
  static final Table<Grant> GRANTS_BY_PROJECT = Table.ofMessages(0x51, Grant.parser());
  static final Table<Grant> GRANTS_BY_GRANTEE = Table.ofMessages(0x52, Grant.parser());

  /** Keyed by (user or team ID, catalog version, resource ID[, ID of the team that was left]). */
  static final Table<Revocation> REVOCATIONS = Table.ofMessages(0x53, Revocation.parser());

  /** See {@link FormerNames}. */
  static final Table<Long> PROJECT_IDS_BY_FORMER_NAME = Table.ofLongs(0x57);

  /** Keyed by (spec_version, project ID). Omits projects that have not changed since format 5. */
  static final Table<Project> PROJECTS_BY_SPEC_VERSION = Table.ofMessages(0x76, Project.parser());

  static final Table<Project> DELETED_PROJECTS = Table.ofMessages(0x54, Project.parser());

  /** Keyed by (grantee ID, owner, name), so that a page of a user's projects needs no sort. */
  static final Table<Project> PROJECTS_BY_GRANTEE = Table.ofMessages(0x55, Project.parser());

  /**
   * Keyed by (user ID, project ID, rescue ref), so that the latest push to a ref replaces the
   * others.
   */
  static final Table<RescueNotice> RESCUE_NOTICES = Table.ofMessages(0x5a, RescueNotice.parser());

  /** Keyed by (user ID, the catalog version that changed the user's home site). */
  static final Table<String> HOME_SITES = Table.ofStrings(0x5c);

  /** Keyed by the organization's ID. */
  static final Table<OrganizationRulesets> RULESETS =
      Table.ofMessages(0x59, OrganizationRulesets.parser());

  /** Keyed by ("name" or "id", the directory's user name or external ID in lower case, user ID). */
  static final Table<Long> USER_IDS_BY_DIRECTORY_KEY = Table.ofLongs(0x5b);

  private CatalogTables() {}

  static Key createNameKey(String name) {
    return Key.of(CatalogNames.normalize(name));
  }

  static Key createDirectoryNameKey(String userName) {
    return Key.of("name").add(userName.toLowerCase(Locale.ROOT));
  }

  static Key createDirectoryIdKey(String externalId) {
    return Key.of("id").add(externalId.toLowerCase(Locale.ROOT));
  }

  static Key createProjectKey(String ownerLogin, String name) {
    return createNameKey(ownerLogin).add(CatalogNames.normalize(name));
  }

  static Key createGrantedProjectKey(long granteeId, Project project) {
    return Key.of(granteeId)
        .add(CatalogNames.normalize(project.getOwnerLogin()))
        .add(CatalogNames.normalize(project.getName()));
  }

  static Key createProjectKey(Project project) {
    return createProjectKey(project.getOwnerLogin(), project.getName());
  }
}

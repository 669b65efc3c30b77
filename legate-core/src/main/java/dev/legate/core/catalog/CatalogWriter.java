package dev.legate.core.catalog;

import static dev.legate.core.catalog.CatalogTables.createNameKey;
import static dev.legate.core.catalog.CatalogTables.createProjectKey;

import dev.legate.core.ChangeContext;
import dev.legate.core.InvariantViolationException;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.DirectoryEntry;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Project.Lifecycle;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.proto.SshKey;
import dev.legate.core.proto.Team;
import dev.legate.core.stream.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Applies a catalog change: replaces the rows of the entity's old version with the new one's. */
final class CatalogWriter {
  private final ChangeContext context;
  private final CatalogView catalog;

  private record Row<V>(Table<V> table, Key key, V value) {
    void putInto(MutableTables tables) {
      tables.put(table, key, value);
    }
  }

  CatalogWriter(ChangeContext context) {
    this.context = context;
    this.catalog = new CatalogView(context.view());
  }

  void apply(CatalogChange change) {
    Revocations.recordRevocation(context, change);
    recordHomeSite(change.getAccount());
    if (change.hasProject() && context.record().getFormatVersion() >= 4) {
      FormerNames.applyProjectChange(context, change.getProject());
    } else if (change.hasFormerName()) {
      FormerNames.applyRelease(context, change.getFormerName());
    } else if (change.hasRuleset()) {
      RulesetHandler.applyChange(context, change.getRuleset(), change.getRemoved());
    }
    listOutdatedRows(change).ifPresent(this::deleteRows);
    if (change.getRemoved()) {
      deleteRows(listEntityRows(change));
    } else {
      listEntityRows(change).forEach(row -> row.putInto(context.tables()));
    }
  }

  private void deleteRows(List<Row<?>> rows) {
    rows.forEach(row -> context.tables().delete(row.table(), row.key()));
  }

  /** Only these three kinds of entity have index keys that can change. */
  private Optional<List<Row<?>>> listOutdatedRows(CatalogChange change) {
    return switch (change.getEntityCase()) {
      case ACCOUNT -> catalog.findAccount(change.getAccount().getId()).map(CatalogWriter::listRows);
      case TEAM -> catalog.findTeam(change.getTeam().getId()).map(CatalogWriter::listRows);
      case PROJECT -> catalog.findProject(change.getProject().getId()).map(this::listProjectRows);
      default -> Optional.empty();
    };
  }

  private void recordHomeSite(Account user) {
    if (!user.getHomeSite().isEmpty()
        && !user.getHomeSite().equals(catalog.requireAccount(user.getId()).getHomeSite())) {
      context
          .tables()
          .put(
              CatalogTables.HOME_SITES,
              Key.of(user.getId()).add(Records.getVersion(context.record())),
              user.getHomeSite());
    }
  }

  private List<Row<?>> listEntityRows(CatalogChange change) {
    return switch (change.getEntityCase()) {
      case ACCOUNT -> listRows(change.getAccount());
      case TOKEN -> listRows(change.getToken());
      case SSH_KEY -> listRows(change.getSshKey());
      case TEAM -> listRows(change.getTeam());
      case MEMBERSHIP -> listRows(change.getMembership());
      case PROJECT -> listProjectRows(change.getProject());
      case RESCUE_NOTICE -> {
        RescueNotice notice = change.getRescueNotice();
        Key key = Key.of(notice.getUserId()).add(notice.getProjectId()).add(notice.getRescueRef());
        yield List.of(
            new Row<>(
                CatalogTables.RESCUE_NOTICES,
                notice.getEditId().isEmpty() ? key : key.add(notice.getEditId()),
                notice));
      }
      case GRANT -> listGrantRows(change.getGrant());
      case FORMER_NAME, RULESET -> List.of();
      case ENTITY_NOT_SET ->
          throw new InvariantViolationException(
              "unknown kind of catalog entity; upgrade this site");
    };
  }

  private static List<Row<?>> listRows(Account account) {
    long id = account.getId();
    List<Row<?>> rows = new ArrayList<>();
    rows.add(new Row<>(CatalogTables.ACCOUNTS, Key.of(id), account));
    for (String login : CatalogNames.listLogins(account)) {
      rows.add(new Row<>(CatalogTables.ACCOUNT_IDS_BY_LOGIN, createNameKey(login), id));
    }
    DirectoryEntry entry = account.getDirectoryEntry();
    if (!entry.getName().isEmpty()) {
      for (Key key :
          List.of(
              CatalogTables.createDirectoryNameKey(entry.getName()),
              CatalogTables.createDirectoryIdKey(entry.getExternalId()))) {
        rows.add(new Row<>(CatalogTables.USER_IDS_BY_DIRECTORY_KEY, key.add(id), id));
      }
    }
    if (!account.getEmail().isEmpty()) {
      Key key = createNameKey(account.getEmail()).add(id);
      rows.add(new Row<>(CatalogTables.USER_IDS_BY_EMAIL, key, id));
    }
    if (!account.getExternalId().isEmpty()) {
      Key key = Key.of(account.getExternalId());
      rows.add(new Row<>(CatalogTables.USER_IDS_BY_EXTERNAL_ID, key, id));
    }
    if (account.getSiteAdmin() && !account.getSuspended()) {
      rows.add(new Row<>(CatalogTables.ACTIVE_SITE_ADMIN_IDS, Key.of(id), id));
    }
    return rows;
  }

  private static List<Row<?>> listRows(AccessToken token) {
    return List.of(
        new Row<>(CatalogTables.TOKENS_BY_HASH, Key.of(token.getHash()), token),
        new Row<>(
            CatalogTables.TOKENS_BY_USER, Key.of(token.getUserId()).add(token.getId()), token));
  }

  private static List<Row<?>> listRows(SshKey key) {
    return List.of(
        new Row<>(CatalogTables.KEYS_BY_FINGERPRINT, Key.of(key.getFingerprint()), key),
        new Row<>(CatalogTables.KEYS_BY_USER, Key.of(key.getUserId()).add(key.getId()), key));
  }

  private static List<Row<?>> listRows(Team team) {
    Key slugKey = Key.of(team.getOrganizationId()).add(team.getSlug());
    return List.of(
        new Row<>(CatalogTables.TEAMS, Key.of(team.getId()), team),
        new Row<>(CatalogTables.TEAMS_BY_SLUG, slugKey, team));
  }

  private static List<Row<?>> listRows(Membership member) {
    Key userKey =
        Key.of(member.getUserId()).add(member.getOrganizationId()).add(member.getTeamId());
    Key groupKey =
        Key.of(member.getOrganizationId()).add(member.getTeamId()).add(member.getUserId());
    return List.of(
        new Row<>(CatalogTables.MEMBERSHIPS_BY_USER, userKey, member),
        new Row<>(CatalogTables.MEMBERSHIPS_BY_GROUP, groupKey, member));
  }

  private List<Row<?>> listProjectRows(Project project) {
    Lifecycle lifecycle = project.getLifecycle();
    List<Row<?>> rows = new ArrayList<>();
    rows.add(new Row<>(CatalogTables.PROJECTS, Key.of(project.getId()), project));
    if (project.getSpecVersion() > 0) {
      Key key = Key.of(project.getSpecVersion()).add(project.getId());
      rows.add(new Row<>(CatalogTables.PROJECTS_BY_SPEC_VERSION, key, project));
    }
    if (lifecycle == Lifecycle.DELETED) {
      rows.add(new Row<>(CatalogTables.DELETED_PROJECTS, Key.of(project.getId()), project));
      return rows;
    }
    Key nameKey = createProjectKey(project);
    rows.add(new Row<>(CatalogTables.PROJECTS_BY_NAME, nameKey, project));
    catalog
        .listGrantsInProject(project.getId())
        .forEach(grant -> rows.add(createGrantedProjectRow(grant, project)));
    if (project.getVisibility() == Project.Visibility.INTERNAL) {
      rows.add(new Row<>(CatalogTables.INTERNAL_PROJECTS_BY_NAME, nameKey, project));
    }
    if (lifecycle == Lifecycle.ARCHIVING || lifecycle == Lifecycle.DELETING) {
      rows.add(new Row<>(CatalogTables.CLOSING_PROJECTS, Key.of(project.getId()), project));
    }
    return rows;
  }

  private static Row<Project> createGrantedProjectRow(Grant grant, Project project) {
    return new Row<>(
        CatalogTables.PROJECTS_BY_GRANTEE,
        CatalogTables.createGrantedProjectKey(grant.getGranteeId(), project),
        project);
  }

  private List<Row<?>> listGrantRows(Grant grant) {
    long projectId = grant.getProjectId();
    long granteeId = grant.getGranteeId();
    List<Row<?>> rows = new ArrayList<>();
    rows.add(new Row<>(CatalogTables.GRANTS_BY_PROJECT, Key.of(projectId).add(granteeId), grant));
    rows.add(new Row<>(CatalogTables.GRANTS_BY_GRANTEE, Key.of(granteeId).add(projectId), grant));
    Project project = catalog.requireProject(projectId);
    // The key has the project's name, which a deleted project has released.
    if (project.getLifecycle() != Lifecycle.DELETED) {
      rows.add(createGrantedProjectRow(grant, project));
    }
    return rows;
  }
}

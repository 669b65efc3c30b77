package dev.legate.core.catalog;

import static dev.legate.core.catalog.CatalogTables.createNameKey;
import static dev.legate.core.catalog.CatalogTables.createProjectKey;

import com.google.common.primitives.Longs;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.FormerName;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.OrganizationRulesets;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.proto.Revocation;
import dev.legate.core.proto.Ruleset;
import dev.legate.core.proto.SshKey;
import dev.legate.core.proto.Team;
import dev.legate.core.proto.Term;
import dev.legate.core.stream.Streams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Reads the catalog. A {@code require} method refuses with {@code NOT_FOUND}. A {@code stream}
 * method reads in batches, as far as the stream is consumed.
 */
public final class CatalogView {
  private final ProjectView view;
  private final Tables tables;

  public CatalogView(ProjectView view) {
    this.view = view;
    this.tables = view.tables();
  }

  /** Returns a number that grows with each record of the primary, whichever site that is. */
  public long getVersion() {
    Term term = view.getTerm();
    return view.log()
            .getAppliedSequence(Streams.getNameOfIncarnation(term.getSite(), term.getIncarnation()))
        + view.state().getHandover().getVersionOffset();
  }

  public SubscriptionView subscriptions() {
    return new SubscriptionView(view);
  }

  public boolean isEmpty() {
    return tables.findFirst(CatalogTables.ACCOUNTS, Key.EMPTY, ScanOrder.ASCENDING).isEmpty();
  }

  public Optional<Account> findAccount(long id) {
    return tables.find(CatalogTables.ACCOUNTS, Key.of(id));
  }

  /** Also finds a user by a former login. */
  public Optional<Account> findAccount(String login) {
    return tables
        .find(CatalogTables.ACCOUNT_IDS_BY_LOGIN, createNameKey(login))
        .flatMap(this::findAccount);
  }

  public Optional<Account> findUser(String login) {
    return findAccount(login).filter(account -> account.getType() == Account.Type.USER);
  }

  /** Returns the user with this address, unless several users share it. */
  public Optional<Account> findUserByEmail(String email) {
    List<Long> ids = tables.list(CatalogTables.USER_IDS_BY_EMAIL, createNameKey(email));
    return ids.size() == 1 ? findAccount(ids.getFirst()) : Optional.empty();
  }

  public boolean isEmailUsed(String email) {
    return tables
        .findFirst(CatalogTables.USER_IDS_BY_EMAIL, createNameKey(email), ScanOrder.ASCENDING)
        .isPresent();
  }

  public Optional<Account> findUserByExternalId(String externalId) {
    return tables
        .find(CatalogTables.USER_IDS_BY_EXTERNAL_ID, Key.of(externalId))
        .flatMap(this::findAccount);
  }

  /** Returns whether the well-formed {@code login} is free, or already leads to {@code userId}. */
  public boolean isLoginAvailable(String login, long userId) {
    return !CatalogNames.isReservedLogin(login)
        && view.findSite(CatalogNames.normalize(login)).isEmpty()
        && findAccount(login).stream().allMatch(account -> account.getId() == userId);
  }

  /** Returns the present and former logins of the accounts that have had any of {@code logins}. */
  public Set<String> expandLogins(Collection<String> logins) {
    Set<String> expanded = new TreeSet<>(logins);
    logins.forEach(
        login -> findAccount(login).map(CatalogNames::listLogins).ifPresent(expanded::addAll));
    return expanded;
  }

  public Optional<Account> findUserByDirectoryName(String userName) {
    return tables
        .findFirst(
            CatalogTables.USER_IDS_BY_DIRECTORY_KEY,
            CatalogTables.createDirectoryNameKey(userName),
            ScanOrder.ASCENDING)
        .flatMap(this::findAccount);
  }

  public List<Account> listUsersByDirectoryId(String externalId) {
    return tables.stream(
            CatalogTables.USER_IDS_BY_DIRECTORY_KEY, CatalogTables.createDirectoryIdKey(externalId))
        .map(this::requireAccount)
        .toList();
  }

  public Account requireAccount(long id) {
    return requireFound(findAccount(id), "account", id);
  }

  public Account requireAccount(long id, Account.Type type) {
    return requireFound(findAccount(id).filter(found -> found.getType() == type), "account", id);
  }

  public Account requireAccount(String login) {
    return requireFound(findAccount(login), "account", login);
  }

  public Account requireUser(String login) {
    return requireFound(findUser(login), "user", login);
  }

  public Account requireOrganization(String login) {
    return requireFound(
        findAccount(login).filter(account -> account.getType() == Account.Type.ORGANIZATION),
        "organization",
        login);
  }

  /** Streams the accounts with an ID above {@code afterId}, in ID order. */
  public Stream<Account> streamAccounts(long afterId) {
    return tables.streamRange(CatalogTables.ACCOUNTS, Key.of(afterId + 1), Key.EMPTY);
  }

  CredentialView credentials() {
    return new CredentialView(tables);
  }

  /** Returns whether the primary has yet to adopt a replica's credentials or withdrawals. */
  public boolean hasProvisionalCredentials() {
    return credentials().hasProvisionalRows();
  }

  public Optional<AccessToken> findToken(String hash) {
    return credentials().findToken(hash);
  }

  /** Returns the expiry that a provisional token or key gets at its adoption. */
  public Optional<Long> findRequestedExpiry(long userId, long id) {
    return new ProvisionalView(tables)
        .findIssued(userId, id)
        .map(issued ->
            issued.hasToken()
                ? issued.getToken().getExpiresAtMillis()
                : issued.getSshKey().getExpiresAtMillis());
  }

  public AccessToken requireToken(long userId, long id) {
    return requireFound(
        listTokens(userId).stream().filter(token -> token.getId() == id).findFirst(), "token", id);
  }

  public List<AccessToken> listTokens(long userId) {
    return credentials().listTokens(userId);
  }

  public Optional<SshKey> findSshKey(String fingerprint) {
    return credentials().findSshKey(fingerprint);
  }

  /** Finds a deploy key of any project, at the cost of a scan. */
  public Optional<SshKey> findDeployKey(long id) {
    return tables.stream(CatalogTables.KEYS_BY_FINGERPRINT, Key.EMPTY)
        .filter(key -> key.getDeployKey() && key.getId() == id)
        .findFirst();
  }

  public SshKey requireSshKey(long userId, long id) {
    return requireFound(
        listSshKeys(userId).stream().filter(key -> key.getId() == id).findFirst(), "key", id);
  }

  public List<RescueNotice> listRescueNotices(long userId) {
    return tables.list(CatalogTables.RESCUE_NOTICES, Key.of(userId));
  }

  public Stream<RescueNotice> streamRescueNotices(long userId) {
    return tables.stream(CatalogTables.RESCUE_NOTICES, Key.of(userId));
  }

  public List<SshKey> listSshKeys(long userId) {
    return credentials().listSshKeys(userId);
  }

  public Optional<Team> findTeam(long id) {
    return tables.find(CatalogTables.TEAMS, Key.of(id));
  }

  public Optional<Team> findTeam(long organizationId, String slug) {
    return tables.find(
        CatalogTables.TEAMS_BY_SLUG, Key.of(organizationId).add(CatalogNames.normalize(slug)));
  }

  public Team requireTeam(long id) {
    return requireFound(findTeam(id), "team", id);
  }

  public Team requireTeam(long organizationId, String slug) {
    return requireFound(findTeam(organizationId, slug), "team", slug);
  }

  public List<Team> listTeams(long organizationId) {
    return tables.list(CatalogTables.TEAMS_BY_SLUG, Key.of(organizationId));
  }

  public Stream<Team> streamTeams() {
    return tables.stream(CatalogTables.TEAMS, Key.EMPTY);
  }

  public OrganizationRulesets getRulesets(long organizationId) {
    return tables
        .find(CatalogTables.RULESETS, Key.of(organizationId))
        .orElse(OrganizationRulesets.getDefaultInstance());
  }

  public Ruleset requireRuleset(long organizationId, long id) {
    return requireFound(
        getRulesets(organizationId).getRulesetsList().stream()
            .filter(ruleset -> ruleset.getId() == id)
            .findFirst(),
        "ruleset",
        id);
  }

  /** Returns the version of the last change of any organization's merge conditions, or 0. */
  public long getLatestProtectionVersion() {
    return tables.stream(CatalogTables.RULESETS, Key.EMPTY)
        .mapToLong(OrganizationRulesets::getProtectionVersion)
        .max()
        .orElse(0);
  }

  /** Finds a membership of a team, or of the organization itself if {@code teamId} is 0. */
  public Optional<Membership> findMembership(long userId, long organizationId, long teamId) {
    return tables.find(
        CatalogTables.MEMBERSHIPS_BY_USER, Key.of(userId).add(organizationId).add(teamId));
  }

  public boolean isTeamMember(Team team, long userId) {
    return findMembership(userId, team.getOrganizationId(), team.getId()).isPresent();
  }

  public List<Membership> listMemberships(long userId) {
    return tables.list(CatalogTables.MEMBERSHIPS_BY_USER, Key.of(userId));
  }

  /** Returns a user's membership of an organization, followed by those of its teams. */
  public List<Membership> listMemberships(long userId, long organizationId) {
    return tables.list(CatalogTables.MEMBERSHIPS_BY_USER, Key.of(userId).add(organizationId));
  }

  /** Returns whether the user of {@code member} is no owner, and has no other team there. */
  public boolean isLastReasonForMembership(Membership member) {
    return listMemberships(member.getUserId(), member.getOrganizationId()).stream()
        .noneMatch(held ->
            held.getAdmin() || (held.getTeamId() != 0 && held.getTeamId() != member.getTeamId()));
  }

  Stream<Membership> streamTeamMemberships(long userId, long organizationId) {
    Key prefix = Key.of(userId).add(organizationId);
    return tables.streamRange(CatalogTables.MEMBERSHIPS_BY_USER, prefix.add(1), prefix);
  }

  /** Streams the members of a team, or of the organization itself if {@code teamId} is 0. */
  public Stream<Membership> streamMembers(long organizationId, long teamId) {
    return tables.stream(CatalogTables.MEMBERSHIPS_BY_GROUP, Key.of(organizationId).add(teamId));
  }

  /** Finds a project by ID, even a deleted one. */
  public Optional<Project> findProject(long id) {
    return tables.find(CatalogTables.PROJECTS, Key.of(id));
  }

  public Optional<Project> findProject(String ownerLogin, String name) {
    return tables.find(CatalogTables.PROJECTS_BY_NAME, createProjectKey(ownerLogin, name));
  }

  /** Finds the project that a URL names: by its current name, or else by a former one. */
  public Optional<Project> findProjectByAnyName(String ownerLogin, String name) {
    return findProject(ownerLogin, name).or(() -> findProjectByFormerName(ownerLogin, name));
  }

  public Optional<Project> findProjectByFormerName(String ownerLogin, String name) {
    return findFormerNameHolder(ownerLogin, name)
        .filter(project -> project.getLifecycle() != Project.Lifecycle.DELETED);
  }

  /** Like {@link #findProjectByFormerName}, and also finds a deleted project by its last name. */
  Optional<Project> findFormerNameHolder(String ownerLogin, String name) {
    return tables
        .find(CatalogTables.PROJECT_IDS_BY_FORMER_NAME, createProjectKey(ownerLogin, name))
        .flatMap(this::findProject);
  }

  /** Returns whether a project has had this name and given it up, even if it was released since. */
  public boolean isFormerName(String ownerLogin, String name) {
    return tables
        .find(CatalogTables.PROJECT_IDS_BY_FORMER_NAME, createProjectKey(ownerLogin, name))
        .isPresent();
  }

  /** Returns a project's reserved names, in lower case. It reads those of all projects. */
  public List<FormerName> listFormerNames(long projectId) {
    List<FormerName> names = new ArrayList<>();
    int tableId = CatalogTables.PROJECT_IDS_BY_FORMER_NAME.id();
    byte[] start = Table.encodeBound(view.projectId(), tableId);
    tables
        .reader()
        .scan(
            start,
            Table.encodeBound(view.projectId(), tableId + 1),
            ScanOrder.ASCENDING,
            (key, value) -> {
              if (Longs.fromByteArray(value) == projectId) {
                List<String> parts =
                    Key.decodeStrings(Arrays.copyOfRange(key, start.length, key.length));
                names.add(
                    FormerName.newBuilder()
                        .setProjectId(projectId)
                        .setOwnerLogin(parts.getFirst())
                        .setName(parts.getLast())
                        .build());
              }
              return true;
            });
    // Before format 6, a project that was restored from deletion could take a former name.
    names.removeIf(name -> findProject(name.getOwnerLogin(), name.getName()).isPresent());
    return names;
  }

  public Project requireProject(long id) {
    return requireFound(findProject(id), "project", id);
  }

  /** Streams the projects with an ID above {@code afterId}, deleted ones too, in ID order. */
  public Stream<Project> streamProjectsById(long afterId) {
    return tables.streamRange(CatalogTables.PROJECTS, Key.of(afterId + 1), Key.EMPTY);
  }

  /** Streams the projects after ({@code specVersion}, {@code projectId}), in that order. */
  public Stream<Project> streamProjectsBySpecVersion(long specVersion, long projectId) {
    return tables.streamRange(
        CatalogTables.PROJECTS_BY_SPEC_VERSION, Key.of(specVersion).add(projectId + 1), Key.EMPTY);
  }

  /** Returns the ID of the newest project, or 0. */
  public long getLastProjectId() {
    return tables
        .findFirst(CatalogTables.PROJECTS, Key.EMPTY, ScanOrder.DESCENDING)
        .map(Project::getId)
        .orElse(0L);
  }

  public Stream<Project> streamProjects() {
    return tables.stream(CatalogTables.PROJECTS_BY_NAME, Key.EMPTY);
  }

  public Stream<Project> streamProjects(String ownerLogin) {
    return tables.stream(CatalogTables.PROJECTS_BY_NAME, createNameKey(ownerLogin));
  }

  public Stream<Project> streamInternalProjects() {
    return tables.stream(CatalogTables.INTERNAL_PROJECTS_BY_NAME, Key.EMPTY);
  }

  public Stream<Project> streamInternalProjects(String ownerLogin) {
    return tables.stream(CatalogTables.INTERNAL_PROJECTS_BY_NAME, createNameKey(ownerLogin));
  }

  /** Streams the projects in which a user or a team has a grant. */
  public Stream<Project> streamGrantedProjects(long granteeId) {
    return tables.stream(CatalogTables.PROJECTS_BY_GRANTEE, Key.of(granteeId));
  }

  /** Returns the projects that are being archived or deleted. */
  public List<Project> listClosingProjects() {
    return tables.list(CatalogTables.CLOSING_PROJECTS, Key.EMPTY);
  }

  public Stream<Project> streamDeletedProjects() {
    return tables.stream(CatalogTables.DELETED_PROJECTS, Key.EMPTY);
  }

  Optional<Grant> findGrant(long projectId, long granteeId) {
    return tables.find(CatalogTables.GRANTS_BY_PROJECT, Key.of(projectId).add(granteeId));
  }

  public Grant.Role getGrantedRole(long projectId, long granteeId) {
    return findGrant(projectId, granteeId).map(Grant::getRole).orElse(Grant.Role.NONE);
  }

  /** Finds the latest removal of a user from an organization, unless the user is a member again. */
  public Optional<Revocation> findDeparture(long userId, long organizationId) {
    return findMembership(userId, organizationId, 0).isPresent()
        ? Optional.empty()
        : listRevocationsAfter(userId, 0).reversed().stream()
            .filter(revocation -> revocation.getResourceId() == organizationId)
            .findFirst();
  }

  public List<Grant> listGrantsInProject(long projectId) {
    return tables.list(CatalogTables.GRANTS_BY_PROJECT, Key.of(projectId));
  }

  /** Streams the grants of a user or a team in the projects from {@code firstProjectId} on. */
  public Stream<Grant> streamGrantsTo(long granteeId, long firstProjectId) {
    Key prefix = Key.of(granteeId);
    return tables.streamRange(CatalogTables.GRANTS_BY_GRANTEE, prefix.add(firstProjectId), prefix);
  }

  /** Visits every revocation, with the ID of its subject. */
  public void forEachRevocation(BiConsumer<Long, Revocation> visitor) {
    tables.forEachRow(CatalogTables.REVOCATIONS, (key, row) -> visitor.accept(key.getLong(), row));
  }

  /** Returns what a user or a team has lost in catalog versions after {@code version}. */
  public List<Revocation> listRevocationsAfter(long subjectId, long version) {
    Key prefix = Key.of(subjectId);
    return tables.listRange(
        CatalogTables.REVOCATIONS,
        prefix.add(version + 1),
        prefix,
        ScanOrder.ASCENDING,
        Integer.MAX_VALUE);
  }

  /**
   * Returns the user's home site in a catalog version, or that version's primary if it is unset or
   * retired.
   */
  public String getHomeSite(long userId, long version) {
    return findHomeSite(userId, version).orElseGet(() -> getDefaultHomeSite(version));
  }

  /** Returns the primary of a catalog version, or the current one if that site is retired. */
  public String getDefaultHomeSite(long version) {
    return findHomeSite(DefaultHomeSites.USER_ID, version).orElse(view.state().getPrimary());
  }

  private Optional<String> findHomeSite(long userId, long version) {
    Key prefix = Key.of(userId);
    return tables
        .listRange(CatalogTables.HOME_SITES, prefix, prefix.add(version), ScanOrder.DESCENDING, 1)
        .stream()
        .filter(site -> !view.findSite(site).orElseThrow().getRetired())
        .findFirst();
  }

  public List<Long> listActiveSiteAdminIds() {
    return tables.list(CatalogTables.ACTIVE_SITE_ADMIN_IDS, Key.EMPTY);
  }

  private static <T> T requireFound(Optional<T> entity, String kind, Object name) {
    return entity.orElseThrow(
        () -> new RefusedException(Code.NOT_FOUND, "%s %s not found".formatted(kind, name)));
  }
}

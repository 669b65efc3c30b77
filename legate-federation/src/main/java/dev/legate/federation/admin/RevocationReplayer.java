package dev.legate.federation.admin;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.LocalEntries;
import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.CatalogResult;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CredentialId;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Project.Lifecycle;
import dev.legate.core.proto.SiteSetting;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.core.proto.UpdateProject;
import dev.legate.federation.proto.LostRevocation;
import dev.legate.federation.proto.LostRevocation.Kind;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Repeats at a rolled-back primary the revocations that it has lost. */
final class RevocationReplayer {
  /** No sign-in yields an external ID with this prefix. */
  private static final String PLACEHOLDER_ID_PREFIX = "placeholder:";

  private final Supplier<ProjectView> catalogReader;
  private final Function<Command.Builder, CatalogResult> executor;

  /** {@code executor} commits a command in the catalog, or throws its refusal. */
  RevocationReplayer(
      Supplier<ProjectView> catalogReader, Function<Command.Builder, CatalogResult> executor) {
    this.catalogReader = catalogReader;
    this.executor = executor;
  }

  /** Has no effect the second time, so another replica's copy cannot undo a later grant. */
  void replayRevocation(LostRevocation lost) {
    ProjectView view = catalogReader.get();
    CatalogView catalog = new CatalogView(view);
    if (lost.getCreationMillisMap().entrySet().stream()
        .anyMatch(
            entry -> LostProjects.getCreationMillis(catalog, entry.getKey()) != entry.getValue())) {
      return;
    }
    CatalogResult result =
        view.log()
            .findResult(lost.getId())
            .map(earlier -> earlier.getCatalog())
            .or(() ->
                prepareCommand(catalog, lost)
                    .map(command -> executor.apply(command.setRequestId(lost.getId()))))
            .orElse(CatalogResult.getDefaultInstance());
    for (int step = 1; result.hasNextStep(); step++) {
      result =
          executor.apply(
              Command.newBuilder()
                  .setRequestId(lost.getId() + "/" + step)
                  .setCatalog(result.getNextStep()));
    }
  }

  /** Returns empty if {@code catalog} gives no more access than the lost history did at its end. */
  private Optional<Command.Builder> prepareCommand(CatalogView catalog, LostRevocation lost) {
    CatalogChange entity = lost.getEntity();
    if (lost.getKind() == Kind.LOCAL_SUSPENSION) {
      Account user = entity.getAccount();
      String key = LostRevocations.SUSPENSION_PREFIX + user.getId();
      return Optional.of(
          Command.newBuilder().setWriteSetting(LocalEntries.putValue(key, user.getLoginBytes())));
    }
    if (lost.getKind() == Kind.SETTING) {
      SiteSetting setting = lost.getSetting();
      // A rolled-back primary can have given a deleted webhook's ID to a new one.
      return isChangedAfterRollback(
              lost, (_, change) -> change.getSetting().getKey().equals(setting.getKey()))
          ? Optional.empty()
          : Optional.of(
              Command.newBuilder()
                  .setWriteSetting(LocalEntries.putValue(setting.getKey(), setting.getValue())));
    }
    CatalogCommand.Builder command = CatalogCommand.newBuilder();
    Optional<CatalogCommand.Builder> prepared =
        switch (entity.getEntityCase()) {
          case TOKEN ->
              catalog
                  .findToken(entity.getToken().getHash())
                  .map(token ->
                      command.setDeleteToken(createCredentialId(token.getUserId(), token.getId())));
          case SSH_KEY ->
              catalog
                  .findSshKey(entity.getSshKey().getFingerprint())
                  .filter(
                      key -> key.getCreatedAtMillis() == entity.getSshKey().getCreatedAtMillis())
                  .map(key ->
                      command.setDeleteSshKey(createCredentialId(key.getUserId(), key.getId())));
          case TEAM -> Optional.of(command.setDeleteTeam(entity.getTeam().getId()));
          case ACCOUNT -> prepareAccountUpdate(catalog, lost).map(command::setUpdateAccount);
          case MEMBERSHIP -> prepareMembershipChange(catalog, lost);
          case GRANT ->
              Optional.of(entity.getGrant())
                  .filter(grant -> reducesRole(catalog, grant))
                  .map(command::setPutGrant);
          case PROJECT -> prepareProjectUpdate(catalog, lost).map(command::setUpdateProject);
          case RESCUE_NOTICE, FORMER_NAME, ENTITY_NOT_SET -> Optional.empty();
        };
    return prepared.map(Command.newBuilder()::setCatalog);
  }

  /**
   * Returns whether a change that only the primary's history has matches {@code matcher}, which
   * also takes the change's catalog version. Repeated revocations do not count.
   */
  private boolean isChangedAfterRollback(LostRevocation lost, BiPredicate<Long, Change> matcher) {
    return !LostRevocations.mapRecordsAfter(
            catalogReader.get(),
            lost.getCommonVersion(),
            logged ->
                logged.record().getRequestId().startsWith(LostRevocations.ID_PREFIX)
                    ? Stream.<Change>empty()
                    : logged.record().getChangesList().stream()
                        .filter(change -> matcher.test(logged.record().getSequence(), change)))
        .isEmpty();
  }

  private static CredentialId createCredentialId(long userId, long id) {
    return CredentialId.newBuilder().setUserId(userId).setId(id).build();
  }

  private static boolean reducesRole(CatalogView catalog, Grant grant) {
    return catalog.getGrantedRole(grant.getProjectId(), grant.getGranteeId()).getNumber()
        > grant.getRoleValue();
  }

  private Optional<UpdateAccount.Builder> prepareAccountUpdate(
      CatalogView catalog, LostRevocation lost) {
    Account last = lost.getEntity().getAccount();
    UpdateAccount.Builder update = UpdateAccount.newBuilder().setId(last.getId());
    if (lost.getKind() == Kind.SUSPENSION && last.getSuspended()) {
      update.setSuspended(true);
    } else if (lost.getKind() == Kind.DEMOTION && !last.getSiteAdmin()) {
      update.setSiteAdmin(false);
    } else if (lost.getKind() == Kind.MEMBER_ROLE
        && last.getMemberRoleValue() < catalog.requireAccount(last.getId()).getMemberRoleValue()) {
      update.setMemberRole(last.getMemberRole());
    } else {
      return Optional.empty();
    }
    if (catalog.listActiveSiteAdminIds().equals(List.of(last.getId()))) {
      executeCommand(
          CatalogCommand.newBuilder()
              .setUpdateAccount(
                  UpdateAccount.newBuilder()
                      .setId(findOrCreatePlaceholder(catalog, last.getId()))
                      .setSiteAdmin(true)));
    }
    return Optional.of(update);
  }

  private Optional<CatalogCommand.Builder> prepareMembershipChange(
      CatalogView catalog, LostRevocation lost) {
    CatalogChange entity = lost.getEntity();
    Membership last = entity.getMembership();
    Optional<Membership> current =
        catalog
            .findMembership(last.getUserId(), last.getOrganizationId(), last.getTeamId())
            .filter(member -> entity.getRemoved() || (member.getAdmin() && !last.getAdmin()));
    if (current.isEmpty()) {
      return Optional.empty();
    }
    if (current.get().getAdmin()
        && catalog.streamMembers(last.getOrganizationId(), 0).filter(Membership::getAdmin).count()
            == 1) {
      long ownerId = findOrCreatePlaceholder(catalog, last.getUserId());
      executeCommand(
          CatalogCommand.newBuilder()
              .setPutMembership(current.get().toBuilder().setUserId(ownerId)));
    }
    if (!entity.getRemoved()) {
      return Optional.of(CatalogCommand.newBuilder().setPutMembership(last));
    }
    // The lost history can have kept a grant at the removal, or added one afterwards.
    LostRevocations.streamGrantedProjects(catalog, last)
        .filter(_ -> !lost.getKeptGrants())
        .filter(project ->
            lost.getGrantedProjectMillisOrDefault(project.getId(), -1)
                != project.getCreatedAtMillis())
        .map(project ->
            Grant.newBuilder().setProjectId(project.getId()).setGranteeId(last.getUserId()))
        .toList()
        .forEach(grant -> executeCommand(CatalogCommand.newBuilder().setPutGrant(grant)));
    return Optional.of(CatalogCommand.newBuilder().setDeleteMembership(last).setKeepGrants(true));
  }

  private Optional<UpdateProject.Builder> prepareProjectUpdate(
      CatalogView catalog, LostRevocation lost) {
    Project last = lost.getEntity().getProject();
    Project current = catalog.requireProject(last.getId());
    if (current.getPurged()) {
      return Optional.empty();
    }
    UpdateProject.Builder update = UpdateProject.newBuilder().setId(last.getId());
    if (lost.getKind() == Kind.VISIBILITY
        && last.getVisibilityValue() < current.getVisibilityValue()) {
      return Optional.of(update.setVisibility(last.getVisibility()));
    }
    // A deletion would erase what users have pushed since the rollback.
    if (lost.getKind() == Kind.CLOSING
        && last.getLifecycle() != Lifecycle.ACTIVE
        && current.getLifecycle() == Lifecycle.ACTIVE) {
      return Optional.of(update.setLifecycle(Lifecycle.ARCHIVING));
    }
    if (lost.getKind() != Kind.TRANSFER
        || (lost.getFormerOwnerId() != 0 && lost.getFormerOwnerId() != current.getOwnerId())
        || isChangedAfterRollback(
            lost, (version, change) -> isTransfer(change, version, current))) {
      return Optional.empty();
    }
    long ownerId =
        LostProjects.getCreationMillis(catalog, last.getOwnerId()) == lost.getOwnerCreatedAtMillis()
            ? last.getOwnerId()
            : findOrCreatePlaceholder(catalog, current.getOwnerId());
    return Optional.of(update.setOwnerId(ownerId).setName(selectProjectName(current, ownerId)));
  }

  private static boolean isTransfer(Change change, long version, Project project) {
    Project changed = change.getCatalog().getProject();
    return changed.getId() == project.getId() && changed.getTransferVersion() == version;
  }

  private String selectProjectName(Project project, long ownerId) {
    CatalogView catalog = new CatalogView(catalogReader.get());
    String ownerLogin = catalog.requireAccount(ownerId).getLogin();
    String prefix = Ascii.truncate(project.getName(), LostProjects.MAX_NAME_PREFIX_LENGTH, "");
    return Stream.concat(Stream.of(project.getName()), streamNumberedNames(prefix))
        .filter(name ->
            catalog
                .findProject(ownerLogin, name)
                .filter(other -> other.getId() != project.getId())
                .isEmpty())
        .findFirst()
        .orElseThrow();
  }

  /**
   * Returns a user without credentials, who takes over a role of {@code replacedId} that must not
   * be vacant.
   */
  private long findOrCreatePlaceholder(CatalogView catalog, long replacedId) {
    String login =
        streamNumberedNames("rollback-placeholder")
            .filter(name ->
                catalog.findAccount(name).stream()
                    .allMatch(account ->
                        account.getId() != replacedId && isPlaceholder(catalog, account)))
            .findFirst()
            .orElseThrow();
    Account.Builder user =
        Account.newBuilder().setLogin(login).setExternalId(PLACEHOLDER_ID_PREFIX + login);
    return catalog
        .findAccount(login)
        .map(Account::getId)
        .orElseGet(() -> executeCommand(CatalogCommand.newBuilder().setCreateUser(user)).getId());
  }

  private static boolean isPlaceholder(CatalogView catalog, Account account) {
    return account.getExternalId().startsWith(PLACEHOLDER_ID_PREFIX)
        && !account.getSuspended()
        && catalog.listTokens(account.getId()).isEmpty()
        && catalog.listSshKeys(account.getId()).isEmpty();
  }

  private static Stream<String> streamNumberedNames(String prefix) {
    return Stream.iterate(1, number -> number + 1).map(number -> prefix + "-" + number);
  }

  @CanIgnoreReturnValue
  private CatalogResult executeCommand(CatalogCommand.Builder command) {
    return executor.apply(Command.newBuilder().setCatalog(command));
  }
}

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
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CredentialId;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Project.Lifecycle;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.core.proto.UpdateProject;
import dev.legate.federation.proto.LostRevocation;
import dev.legate.federation.proto.LostRevocation.Kind;
import java.util.List;
import java.util.Optional;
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
          case MEMBERSHIP -> prepareMembershipChange(catalog, entity);
          case GRANT ->
              Optional.of(entity.getGrant())
                  .filter(grant -> reducesRole(catalog, grant))
                  .map(command::setPutGrant);
          case PROJECT -> prepareProjectUpdate(catalog, lost).map(command::setUpdateProject);
          case RESCUE_NOTICE, ENTITY_NOT_SET -> Optional.empty();
        };
    return prepared.map(Command.newBuilder()::setCatalog);
  }

  private static CredentialId createCredentialId(long userId, long id) {
    return CredentialId.newBuilder().setUserId(userId).setId(id).build();
  }

  private static boolean reducesRole(CatalogView catalog, Grant grant) {
    return catalog.getGrantedRole(grant.getProjectId(), grant.getGranteeId()).getNumber()
            > grant.getRoleValue()
        && catalog.requireProject(grant.getProjectId()).getLifecycle() != Lifecycle.DELETED;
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
      CatalogView catalog, CatalogChange entity) {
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
    // Each grant that ended with the membership has its own revocation.
    return Optional.of(
        entity.getRemoved()
            ? CatalogCommand.newBuilder().setDeleteMembership(last).setKeepGrants(true)
            : CatalogCommand.newBuilder().setPutMembership(last));
  }

  private Optional<UpdateProject.Builder> prepareProjectUpdate(
      CatalogView catalog, LostRevocation lost) {
    Project last = lost.getEntity().getProject();
    Project current = catalog.requireProject(last.getId());
    if (current.getLifecycle() == Lifecycle.DELETED) {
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
        || (lost.getFormerOwnerId() != 0 && lost.getFormerOwnerId() != current.getOwnerId())) {
      return Optional.empty();
    }
    long ownerId =
        LostProjects.getCreationMillis(catalog, last.getOwnerId()) == lost.getOwnerCreatedAtMillis()
            ? last.getOwnerId()
            : findOrCreatePlaceholder(catalog, current.getOwnerId());
    return Optional.of(update.setOwnerId(ownerId).setName(selectProjectName(current, ownerId)));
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

package dev.legate.core.rescue;

import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogStateMachine;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.CatalogResult;
import dev.legate.core.proto.CredentialId;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.LostRevocation;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Project.Lifecycle;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Revocation;
import dev.legate.core.proto.Ruleset;
import dev.legate.core.proto.SshKey;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.core.proto.UpdateProject;
import java.util.List;
import java.util.function.BiPredicate;

/** Repeats an orphan's revocations, as far as the primary's catalog gives more access. */
final class RevocationReplay {
  private final RescueContext rescue;
  private final CommandContext context;
  private final CatalogView catalog;

  RevocationReplay(RescueContext rescue) {
    this.rescue = rescue;
    this.context = rescue.context();
    this.catalog = new CatalogView(context.view());
  }

  void replayRevocations(List<LostRevocation> revocations) {
    // The request that revoked the access can also have edited the project or account.
    revocations.stream()
        .filter(this::namesSameEntities)
        .map(LostRevocation::getEntity)
        .filter(entity -> entity.hasProject() || entity.hasAccount())
        .limit(1)
        .flatMap(entity -> CatalogEdits.describeOtherFields(catalog, entity).stream())
        .forEach(rescue::listUnappliedEdit);
    revocations.stream().filter(this::namesSameEntities).forEach(this::replayRevocation);
  }

  private boolean namesSameEntities(LostRevocation lost) {
    return lost.getCreationMillisMap().entrySet().stream()
        .allMatch(entry ->
            CatalogEntities.getCreationMillis(catalog, entry.getKey()) == entry.getValue());
  }

  private void replayRevocation(LostRevocation lost) {
    CatalogChange entity = lost.getEntity();
    switch (lost.getKind()) {
      case REMOVAL -> removeEntity(entity);
      case UNKNOWN_CREDENTIAL -> removeMissingCredentials(lost);
      case WITHDRAWAL -> removeCredential(lost.getWithdrawn());
      case SUSPENSION -> updateUser(newUpdate(entity.getAccount()).setSuspended(true));
      case DEMOTION -> updateUser(newUpdate(entity.getAccount()).setSiteAdmin(false));
      case MEMBER_ROLE -> reduceMemberRole(entity.getAccount());
      case MEMBERSHIP -> reduceMembership(lost);
      case GRANT -> reduceGrant(entity.getGrant());
      case VISIBILITY -> reduceVisibility(entity.getProject());
      case TRANSFER -> transferProject(lost);
      case CLOSING -> archiveProject(entity.getProject());
      case RULESET -> recreateRuleset(entity);
      case UNRECOGNIZED ->
          throw new RefusedException(Code.INVALID, "a lost revocation is of an unknown kind");
    }
  }

  private void recreateRuleset(CatalogChange entity) {
    Ruleset lost = entity.getRuleset();
    List<Ruleset> rulesets = catalog.getRulesets(lost.getOrganizationId()).getRulesetsList();
    if (rulesets.stream()
        .anyMatch(ruleset -> ruleset.getDefinition().equals(lost.getDefinition()))) {
      return;
    }
    // A row does not say whether its creation is an orphan too, or only an edit.
    if (rulesets.stream()
        .anyMatch(ruleset ->
            ruleset.getId() == lost.getId()
                && ruleset.getCreatedAtMillis() == lost.getCreatedAtMillis())) {
      CatalogEdits.describeEdit(catalog, entity).ifPresent(rescue::listUnappliedEdit);
      return;
    }
    try {
      runCommand(CatalogCommand.newBuilder().setPutRuleset(lost.toBuilder().clearId()));
    } catch (RefusedException e) {
      CatalogEdits.describeEdit(catalog, entity).ifPresent(rescue::listUnappliedEdit);
    }
  }

  private void removeEntity(CatalogChange entity) {
    if (entity.hasTeam()) {
      runCommand(CatalogCommand.newBuilder().setDeleteTeam(entity.getTeam().getId()));
    } else if (entity.hasToken()) {
      catalog.findToken(entity.getToken().getHash()).ifPresent(this::deleteToken);
    } else {
      catalog
          .findSshKey(entity.getSshKey().getFingerprint())
          .filter(key -> key.getCreatedAtMillis() == entity.getSshKey().getCreatedAtMillis())
          .ifPresent(this::deleteKey);
    }
  }

  private void removeCredential(CredentialId id) {
    catalog.listTokens(id.getUserId()).stream()
        .filter(token -> token.getId() == id.getId())
        .forEach(this::deleteToken);
    catalog.listSshKeys(id.getUserId()).stream()
        .filter(key -> key.getId() == id.getId())
        .forEach(this::deleteKey);
  }

  /** Before format 7 a row names no credential, so any that the orphan's copy lacks can be it. */
  private void removeMissingCredentials(LostRevocation lost) {
    BiPredicate<Long, Long> isRevoked =
        (id, createdAtMillis) ->
            lost.hasCredentialRow()
                ? id == lost.getCredentialRow().getCredentialId()
                    && createdAtMillis == lost.getCredentialRow().getCredentialCreatedAtMillis()
                : !lost.getRemainingCredentialIdsList().contains(id);
    catalog.findDeployKey(lost.getHolderId()).ifPresent(this::deleteKey);
    // Each deletion also removes the credentials that were created with the deleted one.
    for (AccessToken listed : catalog.listTokens(lost.getHolderId())) {
      catalog
          .findToken(listed.getHash())
          .filter(token -> isRevoked.test(token.getId(), token.getCreatedAtMillis()))
          .ifPresent(this::deleteToken);
    }
    for (SshKey listed : catalog.listSshKeys(lost.getHolderId())) {
      catalog
          .findSshKey(listed.getFingerprint())
          .filter(key -> isRevoked.test(key.getId(), key.getCreatedAtMillis()))
          .ifPresent(this::deleteKey);
    }
  }

  private void deleteToken(AccessToken token) {
    runCommand(
        CatalogCommand.newBuilder()
            .setDeleteToken(
                CredentialId.newBuilder().setUserId(token.getUserId()).setId(token.getId())));
  }

  private void deleteKey(SshKey key) {
    runCommand(
        CatalogCommand.newBuilder()
            .setDeleteSshKey(
                CredentialId.newBuilder().setUserId(key.getUserId()).setId(key.getId())));
  }

  private static UpdateAccount.Builder newUpdate(Account account) {
    return UpdateAccount.newBuilder().setId(account.getId());
  }

  private void updateUser(UpdateAccount.Builder update) {
    if (catalog.listActiveSiteAdminIds().equals(List.of(update.getId()))) {
      long adminId = CatalogEntities.findOrCreatePlaceholder(context, update.getId());
      runCommand(
          CatalogCommand.newBuilder()
              .setUpdateAccount(UpdateAccount.newBuilder().setId(adminId).setSiteAdmin(true)));
    }
    runCommand(CatalogCommand.newBuilder().setUpdateAccount(update));
  }

  private void reduceMemberRole(Account last) {
    if (last.getMemberRoleValue() < catalog.requireAccount(last.getId()).getMemberRoleValue()) {
      runCommand(
          CatalogCommand.newBuilder()
              .setUpdateAccount(newUpdate(last).setMemberRole(last.getMemberRole())));
    }
  }

  private void reduceGrant(Grant last) {
    if (last.getRoleValue()
        < catalog.getGrantedRole(last.getProjectId(), last.getGranteeId()).getNumber()) {
      runCommand(CatalogCommand.newBuilder().setPutGrant(last));
    }
  }

  private void reduceMembership(LostRevocation lost) {
    boolean removed = lost.getEntity().getRemoved();
    Membership last = lost.getEntity().getMembership();
    Membership current =
        catalog
            .findMembership(last.getUserId(), last.getOrganizationId(), last.getTeamId())
            .filter(member -> removed || (member.getAdmin() && !last.getAdmin()))
            .orElse(null);
    if (current == null) {
      return;
    }
    if (current.getAdmin()
        && catalog.streamMembers(last.getOrganizationId(), 0).filter(Membership::getAdmin).count()
            == 1) {
      long ownerId = CatalogEntities.findOrCreatePlaceholder(context, last.getUserId());
      runCommand(
          CatalogCommand.newBuilder().setPutMembership(current.toBuilder().setUserId(ownerId)));
    }
    if (!removed) {
      runCommand(CatalogCommand.newBuilder().setPutMembership(last));
      return;
    }
    if (last.getTeamId() == 0 && !lost.getKeptGrants()) {
      // The orphan's history can have added a grant after the removal.
      catalog
          .streamGrantsTo(last.getUserId(), 0)
          .filter(grant -> {
            Project project = catalog.requireProject(grant.getProjectId());
            return project.getOwnerId() == last.getOrganizationId()
                && lost.getGrantedProjectMillisOrDefault(project.getId(), -1)
                    != project.getCreatedAtMillis();
          })
          .toList()
          .forEach(grant -> reduceGrant(grant.toBuilder().clearRole().build()));
    }
    runCommand(CatalogCommand.newBuilder().setDeleteMembership(last).setKeepGrants(true));
  }

  private void reduceVisibility(Project last) {
    if (last.getVisibilityValue() < catalog.requireProject(last.getId()).getVisibilityValue()) {
      updateProject(
          UpdateProject.newBuilder().setId(last.getId()).setVisibility(last.getVisibility()));
    }
  }

  /** A deletion would erase what users have pushed since the fork. */
  private void archiveProject(Project last) {
    if (catalog.requireProject(last.getId()).getLifecycle() == Lifecycle.ACTIVE) {
      updateProject(
          UpdateProject.newBuilder().setId(last.getId()).setLifecycle(Lifecycle.ARCHIVING));
    }
  }

  private void transferProject(LostRevocation lost) {
    Project last = lost.getEntity().getProject();
    Project current = catalog.requireProject(last.getId());
    boolean hasOwner =
        CatalogEntities.getCreationMillis(catalog, last.getOwnerId())
            == lost.getOwnerCreatedAtMillis();
    if (current.getPurged()
        || (hasOwner && current.getOwnerId() == last.getOwnerId())
        || current.getOwnerId() == lost.getLaterOwnerId()) {
      return;
    }
    // Unlike the other revocations, a transfer also grants access.
    OrphanAuthority authority = new OrphanAuthority(context.view(), rescue.orphan());
    if (wasTransferredSinceFork(current, lost)
        || !authority.mayTransfer(current.getId())
        || (hasOwner && !authority.mayCreateProjects(last.getOwnerId()))) {
      rescue.listUnappliedEdit(
          "transfer of %s to %s"
              .formatted(CatalogNames.formatFullName(current), last.getOwnerLogin()));
      return;
    }
    long ownerId =
        hasOwner
            ? last.getOwnerId()
            : CatalogEntities.findOrCreatePlaceholder(context, current.getOwnerId());
    long actorId = context.actor().getUserId();
    Grant actorGrant =
        Grant.newBuilder()
            .setProjectId(last.getId())
            .setGranteeId(actorId)
            .setRole(catalog.getGrantedRole(last.getId(), actorId))
            .build();
    updateProject(
        UpdateProject.newBuilder()
            .setId(last.getId())
            .setOwnerId(ownerId)
            .putAllTransferSequences(last.getTransferSequencesMap())
            .setName(CatalogEntities.selectProjectName(catalog, current, ownerId)));
    // A transfer can make its actor an administrator of the project, but a rescue grants nothing.
    reduceGrant(actorGrant);
    RescueMarkers.emit(context, formatTransferMarkerId(context.catalogVersion()), /* copyId= */ 0);
  }

  /** The transfers that earlier rescues have replayed do not count. */
  private boolean wasTransferredSinceFork(Project current, LostRevocation lost) {
    Revocation transfer = CatalogEntities.getLastTransfer(catalog, current.getId(), Long.MAX_VALUE);
    return (lost.getFormerOwnerId() != 0 && lost.getFormerOwnerId() != current.getOwnerId())
        || (!transfer.equals(lost.getPreviousTransfer())
            && !RescueMarkers.contains(
                context.view(), formatTransferMarkerId(transfer.getCatalogVersion())));
  }

  private static String formatTransferMarkerId(long version) {
    return "transfer/" + version;
  }

  private void updateProject(UpdateProject.Builder update) {
    runCommand(CatalogCommand.newBuilder().setUpdateProject(update));
  }

  /** Runs all steps of {@code command} in this record. */
  private void runCommand(CatalogCommand.Builder command) {
    CatalogResult result;
    do {
      CatalogStateMachine.handle(context, command.build());
      result = context.result().getCatalog();
      context.result().clearCatalog();
      command.setFirstProjectId(result.getNextStep().getFirstProjectId());
    } while (result.hasNextStep());
  }
}

package dev.legate.core.catalog;

import dev.legate.core.ChangeContext;
import dev.legate.core.kv.Key;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CatalogCommandOrBuilder;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecordOrBuilder;
import dev.legate.core.proto.Revocation;
import dev.legate.core.proto.SshKey;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.core.ruleset.Rulesets;
import dev.legate.core.stream.Records;
import dev.legate.core.stream.Streams;
import java.util.Optional;

/** Recognizes the catalog's changes that reduce access, and stores a row for each. */
public final class Revocations {
  private static final long ALL_RESOURCES = 0;

  /** The team ID of a membership in the organization itself. */
  private static final long ALL_MEMBERS = 0;

  /** {@code subjectId} names the user, team, deploy key or project that loses access. */
  private record Loss(long subjectId, long resourceId, String reason, Revocation details) {}

  private Revocations() {}

  /** Returns whether {@code command} asks for a revocation, even if that is in effect already. */
  public static boolean isRequested(CatalogCommandOrBuilder command) {
    UpdateAccount update = command.getUpdateAccount();
    return switch (command.getKindCase()) {
      case DELETE_ALL_TOKENS, DELETE_MEMBERSHIP -> true;
      case PUT_RULESET -> Rulesets.isActive(command.getPutRuleset());
      case SYNC_TEAM -> command.getSyncTeam().getRemovedUserIdsCount() > 0;
      case PUT_GRANT -> command.getPutGrant().getRole() == Grant.Role.NONE;
      case UPDATE_ACCOUNT ->
          update.getSuspended() || (update.hasSiteAdmin() && !update.getSiteAdmin());
      default -> false;
    };
  }

  /** {@code catalog} must not have {@code change} yet. */
  static boolean reducesAccess(CatalogView catalog, CatalogChange change) {
    return findLoss(catalog, change, /* includesProjects= */ true).isPresent();
  }

  /** Stores the revocation that {@code change} makes, if any, before the change is applied. */
  static void recordRevocation(ChangeContext context, CatalogChange change) {
    ProjectRecordOrBuilder record = context.record();
    Loss loss =
        findLoss(new CatalogView(context.view()), change, record.getFormatVersion() >= 3)
            .orElse(null);
    if (loss == null) {
      return;
    }
    long version = Records.getVersion(record);
    Revocation.Builder revocation =
        (record.getFormatVersion() >= 5 ? loss.details().toBuilder() : Revocation.newBuilder())
            .setCatalogVersion(version)
            .setTimeMillis(record.getTimeMillis())
            .setResourceId(loss.resourceId())
            .setReason(loss.reason());
    if (record.getFormatVersion() >= 6) {
      revocation
          .putAllAppliedSequences(record.getDependenciesMap())
          .putAppliedSequences(Streams.getName(record), record.getSequence());
    }
    if (record.getFormatVersion() < 7) {
      revocation.clearCredentialId().clearCredentialCreatedAtMillis();
    }
    Key key = Key.of(loss.subjectId()).add(version).add(loss.resourceId());
    if (revocation.hasTeamId()) {
      key = key.add(revocation.getTeamId());
    } else if (revocation.getCredentialId() != 0) {
      key = key.add(revocation.getCredentialId());
    }
    context.tables().put(CatalogTables.REVOCATIONS, key, revocation.build());
  }

  private static Optional<Loss> findLoss(
      CatalogView catalog, CatalogChange change, boolean includesProjects) {
    if (change.hasAccount()) {
      return findAccountLoss(catalog, change.getAccount());
    }
    if (change.hasGrant()) {
      Grant grant = change.getGrant();
      Grant.Role previous = catalog.getGrantedRole(grant.getProjectId(), grant.getGranteeId());
      return createLoss(grant.getGranteeId(), grant.getProjectId(), "grant_reduced")
          .filter(_ -> grant.getRoleValue() < previous.getNumber());
    }
    if (change.hasMembership()) {
      return findMembershipLoss(catalog, change);
    }
    if (change.hasToken() && change.getRemoved()) {
      AccessToken token = change.getToken();
      return createCredentialLoss(
          token.getUserId(), "token_revoked", token.getId(), token.getCreatedAtMillis());
    }
    if (change.hasSshKey() && change.getRemoved()) {
      SshKey key = change.getSshKey();
      return key.getDeployKey()
          ? createLoss(key.getId(), ALL_RESOURCES, "key_removed")
          : createCredentialLoss(
              key.getUserId(), "key_removed", key.getId(), key.getCreatedAtMillis());
    }
    return change.hasProject() && includesProjects
        ? findProjectLoss(catalog, change.getProject())
        : Optional.empty();
  }

  private static Optional<Loss> findAccountLoss(CatalogView catalog, Account account) {
    Account previous = catalog.findAccount(account.getId()).orElse(account);
    if (account.getSuspended() && !previous.getSuspended()) {
      return createLoss(account.getId(), ALL_RESOURCES, "user_suspended");
    }
    if (previous.getSiteAdmin() && !account.getSiteAdmin()) {
      return createLoss(account.getId(), ALL_RESOURCES, "user_demoted");
    }
    return createLoss(ALL_MEMBERS, account.getId(), "member_role_reduced")
        .filter(_ -> account.getMemberRoleValue() < previous.getMemberRoleValue());
  }

  private static Optional<Loss> findMembershipLoss(CatalogView catalog, CatalogChange change) {
    Membership member = change.getMembership();
    boolean removed = change.getRemoved();
    boolean wasOwner =
        catalog
            .findMembership(member.getUserId(), member.getOrganizationId(), member.getTeamId())
            .filter(Membership::getAdmin)
            .isPresent();
    Revocation details =
        Revocation.newBuilder()
            .setTeamId(member.getTeamId())
            .setDemotion(!removed)
            .setSignInMillis(change.getSignInMillis())
            .build();
    return Optional.of(
            new Loss(member.getUserId(), member.getOrganizationId(), "membership_reduced", details))
        .filter(_ -> removed || (wasOwner && !member.getAdmin()));
  }

  /** The project is the subject, because the change concerns all of its users. */
  private static Optional<Loss> findProjectLoss(CatalogView catalog, Project project) {
    long id = project.getId();
    Project previous = catalog.findProject(id).orElse(project);
    if (project.getOwnerId() != previous.getOwnerId()) {
      Revocation details = Revocation.newBuilder().setFormerOwnerId(previous.getOwnerId()).build();
      return Optional.of(new Loss(id, id, "project_transferred", details));
    }
    return createLoss(id, id, "visibility_reduced")
        .filter(_ -> project.getVisibilityValue() < previous.getVisibilityValue());
  }

  private static Optional<Loss> createCredentialLoss(
      long userId, String reason, long credentialId, long createdAtMillis) {
    Revocation details =
        Revocation.newBuilder()
            .setCredentialId(credentialId)
            .setCredentialCreatedAtMillis(createdAtMillis)
            .build();
    return Optional.of(new Loss(userId, ALL_RESOURCES, reason, details));
  }

  private static Optional<Loss> createLoss(long subjectId, long resourceId, String reason) {
    return Optional.of(new Loss(subjectId, resourceId, reason, Revocation.getDefaultInstance()));
  }
}

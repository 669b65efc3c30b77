package dev.legate.core.rescue;

import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CredentialId;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.LostRevocation;
import dev.legate.core.proto.LostRevocation.Kind;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Project.Lifecycle;
import dev.legate.core.proto.Revocation;
import dev.legate.core.proto.Ruleset;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds in a copy of the catalog the access that orphans revoked and its history never restored.
 */
final class LostRevocations {
  private final CatalogView catalog;

  LostRevocations(CatalogView catalog) {
    this.catalog = catalog;
  }

  /** Lists what {@code change} revoked, which is part of the catalog version {@code version}. */
  List<LostRevocation> listForChange(CatalogChange change, long version) {
    Stream<LostRevocation.Builder> revocations =
        switch (change.getEntityCase()) {
          case TOKEN, SSH_KEY ->
              change.getRemoved() ? Stream.of(create(Kind.REMOVAL, change)) : Stream.empty();
          case TEAM ->
              change.getRemoved()
                  ? Stream.of(
                      create(Kind.REMOVAL, change)
                          .putCreationMillis(
                              change.getTeam().getId(), change.getTeam().getCreatedAtMillis()))
                  : Stream.empty();
          case ACCOUNT ->
              Stream.concat(
                  describeRows(
                      change.getAccount().getId(), version, row -> row.getResourceId() == 0),
                  describeRows(
                      0, version, row -> row.getResourceId() == change.getAccount().getId()));
          case MEMBERSHIP -> {
            Membership member = change.getMembership();
            yield streamRows(member.getUserId(), version)
                .filter(row -> row.getReason().equals("membership_reduced"))
                .limit(1)
                .flatMap(_ -> describeMembership(member, version));
          }
          case GRANT ->
              describeRows(
                  change.getGrant().getGranteeId(),
                  version,
                  row -> row.getResourceId() == change.getGrant().getProjectId());
          case PROJECT -> {
            Project changed = change.getProject();
            boolean closes =
                changed.getLifecycle() == Lifecycle.ARCHIVING
                    || changed.getLifecycle() == Lifecycle.DELETING;
            yield Stream.concat(
                describeRows(changed.getId(), version, row -> row.getResourceId() != 0)
                    .map(lost ->
                        lost.getKind() == Kind.TRANSFER ? narrowTransfer(lost, changed) : lost),
                closes ? describeClosing(changed.getId()) : Stream.empty());
          }
          case RULESET -> describeNewRuleset(change);
          case RESCUE_NOTICE, FORMER_NAME, ENTITY_NOT_SET -> Stream.empty();
        };
    return revocations.map(LostRevocation.Builder::build).toList();
  }

  LostRevocation describeWithdrawal(CredentialId id) {
    return create(Kind.WITHDRAWAL, CatalogChange.getDefaultInstance(), id.getUserId())
        .setWithdrawn(id)
        .build();
  }

  /** Lists what the stored {@code row} of {@code subjectId} stands for, without its record. */
  List<LostRevocation> listForRow(long subjectId, Revocation row) {
    return describeRow(subjectId, row).map(LostRevocation.Builder::build).toList();
  }

  private Stream<Revocation> streamRows(long subjectId, long version) {
    return catalog.listRevocationsAfter(subjectId, version - 1).stream()
        .filter(row -> row.getCatalogVersion() == version);
  }

  private Stream<LostRevocation.Builder> describeRows(
      long subjectId, long version, Predicate<Revocation> filter) {
    return streamRows(subjectId, version)
        .filter(filter)
        .flatMap(row -> describeRow(subjectId, row));
  }

  private Stream<LostRevocation.Builder> describeRow(long subjectId, Revocation row) {
    return switch (row.getReason()) {
      // A suspension's row hides a demotion in the same change.
      case "user_suspended", "user_demoted" ->
          describeUser(catalog.requireAccount(subjectId), row.getReason().equals("user_suspended"));
      case "member_role_reduced" ->
          Stream.of(
              createForAccount(Kind.MEMBER_ROLE, catalog.requireAccount(row.getResourceId())));
      case "grant_reduced" -> Stream.of(describeGrant(row.getResourceId(), subjectId));
      case "membership_reduced" ->
          describeMembership(
              Membership.newBuilder()
                  .setUserId(subjectId)
                  .setOrganizationId(row.getResourceId())
                  .setTeamId(row.getTeamId())
                  .build(),
              row.getCatalogVersion());
      case "token_revoked", "key_removed" -> Stream.of(describeCredentials(subjectId, row));
      case "visibility_reduced" -> Stream.of(createForProject(Kind.VISIBILITY, subjectId));
      case "project_transferred" ->
          Stream.of(
              createForProject(Kind.TRANSFER, subjectId)
                  .setFormerOwnerId(row.getFormerOwnerId())
                  .setPreviousTransfer(
                      CatalogEntities.getLastTransfer(catalog, subjectId, row.getCatalogVersion()))
                  .setOwnerCreatedAtMillis(
                      CatalogEntities.getCreationMillis(
                          catalog, catalog.requireProject(subjectId).getOwnerId())),
              // A transfer's row hides a lower visibility in the same change.
              createForProject(Kind.VISIBILITY, subjectId));
      default -> throw new IllegalStateException("Unknown revocation: reason=" + row.getReason());
    };
  }

  /** Limits {@code lost} to the transfer to {@code changed}. A later one has its own author. */
  private LostRevocation.Builder narrowTransfer(LostRevocation.Builder lost, Project changed) {
    long lastOwnerId = lost.getEntity().getProject().getOwnerId();
    return lost.setEntity(CatalogChange.newBuilder().setProject(changed))
        .setOwnerCreatedAtMillis(CatalogEntities.getCreationMillis(catalog, changed.getOwnerId()))
        .setLaterOwnerId(lastOwnerId == changed.getOwnerId() ? 0 : lastOwnerId);
  }

  private Stream<LostRevocation.Builder> describeUser(Account last, boolean suspended) {
    return Stream.concat(
            Stream.of(Kind.SUSPENSION).filter(_ -> suspended && last.getSuspended()),
            Stream.of(Kind.DEMOTION)
                .filter(_ -> !last.getSiteAdmin() && (!suspended || last.getSuspended())))
        .map(kind -> createForAccount(kind, last));
  }

  private LostRevocation.Builder describeGrant(long projectId, long granteeId) {
    Grant.Builder last =
        Grant.newBuilder()
            .setProjectId(projectId)
            .setGranteeId(granteeId)
            .setRole(catalog.getGrantedRole(projectId, granteeId));
    return create(
        Kind.GRANT, CatalogChange.newBuilder().setGrant(last).build(), projectId, granteeId);
  }

  private LostRevocation.Builder describeCredentials(long holderId, Revocation row) {
    LostRevocation.Builder lost =
        create(Kind.UNKNOWN_CREDENTIAL, CatalogChange.getDefaultInstance(), holderId)
            .setHolderId(holderId);
    if (row.getCredentialId() != 0) {
      return lost.setCredentialRow(row);
    }
    catalog.listTokens(holderId).forEach(token -> lost.addRemainingCredentialIds(token.getId()));
    catalog.listSshKeys(holderId).forEach(key -> lost.addRemainingCredentialIds(key.getId()));
    return lost;
  }

  private Stream<LostRevocation.Builder> describeMembership(Membership member, long version) {
    long userId = member.getUserId();
    Optional<Membership> last =
        catalog.findMembership(userId, member.getOrganizationId(), member.getTeamId());
    CatalogChange entity =
        CatalogChange.newBuilder()
            .setMembership(last.orElse(member))
            .setRemoved(last.isEmpty())
            .build();
    return Stream.of(
        create(Kind.MEMBERSHIP, entity, userId, member.getOrganizationId(), member.getTeamId())
            .putAllGrantedProjectMillis(
                catalog
                    .streamGrantsTo(userId, 0)
                    .map(grant -> catalog.requireProject(grant.getProjectId()))
                    .collect(Collectors.toMap(Project::getId, Project::getCreatedAtMillis)))
            .setKeptGrants(hasEarlierGrant(member, version)));
  }

  /** Only a departure by an omitted groups claim leaves a grant from before {@code version}. */
  private boolean hasEarlierGrant(Membership member, long version) {
    return catalog
        .streamGrantsTo(member.getUserId(), 0)
        .filter(grant -> grant.getCatalogVersion() < version)
        .map(grant -> catalog.requireProject(grant.getProjectId()))
        .anyMatch(project ->
            project.getOwnerId() == member.getOrganizationId()
                && project.getTransferVersion() < version);
  }

  /**
   * An edit of an older ruleset can also loosen it, so it is only listed for the administrators.
   */
  private Stream<LostRevocation.Builder> describeNewRuleset(CatalogChange change) {
    Ruleset changed = change.getRuleset();
    long organizationId = changed.getOrganizationId();
    return catalog.getRulesets(organizationId).getRulesetsList().stream()
        .filter(last ->
            last.getId() == changed.getId()
                && changed.getCreatedAtMillis() == changed.getUpdatedAtMillis())
        .map(this::describeRuleset);
  }

  LostRevocation.Builder describeRuleset(Ruleset last) {
    return create(
        Kind.RULESET,
        CatalogChange.newBuilder().setRuleset(last).build(),
        last.getOrganizationId());
  }

  private Stream<LostRevocation.Builder> describeClosing(long projectId) {
    return catalog.requireProject(projectId).getLifecycle() == Lifecycle.ACTIVE
        ? Stream.empty()
        : Stream.of(createForProject(Kind.CLOSING, projectId));
  }

  private LostRevocation.Builder createForAccount(Kind kind, Account last) {
    return create(kind, CatalogChange.newBuilder().setAccount(last).build(), last.getId());
  }

  private LostRevocation.Builder createForProject(Kind kind, long projectId) {
    Project last = catalog.requireProject(projectId);
    return create(kind, CatalogChange.newBuilder().setProject(last).build(), projectId);
  }

  private LostRevocation.Builder create(Kind kind, CatalogChange entity, long... entityIds) {
    LostRevocation.Builder lost = LostRevocation.newBuilder().setKind(kind).setEntity(entity);
    for (long id : entityIds) {
      long creationMillis = CatalogEntities.getCreationMillis(catalog, id);
      // A deleted team has its own revocation, which the log may no longer hold.
      if (creationMillis != 0) {
        lost.putCreationMillis(id, creationMillis);
      }
    }
    return lost;
  }
}

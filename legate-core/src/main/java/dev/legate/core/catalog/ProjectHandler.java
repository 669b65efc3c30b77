package dev.legate.core.catalog;

import static dev.legate.core.catalog.CatalogTransaction.requireAbsent;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Label;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Project.Lifecycle;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Team;
import dev.legate.core.proto.UpdateProject;
import dev.legate.core.review.ReviewLimits;
import java.util.List;
import java.util.Optional;

/** Evaluates the commands for projects and grants. */
final class ProjectHandler {
  /** Every node stores the labels, and every request reads them with its project. */
  private static final int MAX_LABEL_COUNT = 200;

  private static final int MAX_LABEL_TEXT_LENGTH = 100;
  private static final int MAX_TOPIC_COUNT = 20;

  /** Bounds the index rows that each change of the project rewrites. */
  private static final int MAX_GRANT_COUNT = 5000;

  private final CatalogTransaction transaction;
  private final CatalogView catalog;

  ProjectHandler(CatalogTransaction transaction) {
    this.transaction = transaction;
    this.catalog = transaction.catalog();
  }

  void createProject(Project project) {
    long id = transaction.allocateId();
    putProject(
        project.toBuilder()
            .setId(id)
            .setDefaultBranch(
                project.getDefaultBranch().isEmpty() ? "main" : project.getDefaultBranch())
            .setLifecycle(Lifecycle.ACTIVE)
            .setSpecVersion(catalog.getVersion() + 1)
            .setCreationVersion(catalog.getVersion() + 1)
            .setCreatedAtMillis(transaction.timeMillis())
            .setUpdatedAtMillis(transaction.timeMillis()));
    grantAdminToActor(id, project.getOwnerId());
  }

  void updateProject(UpdateProject update) {
    Project previous = catalog.requireProject(update.getId());
    Project.Builder project = previous.toBuilder();
    if (update.hasOwnerId() && update.getOwnerId() != previous.getOwnerId()) {
      project.setOwnerId(update.getOwnerId());
      project.setTransferVersion(catalog.getVersion() + 1);
      project.clearTransferSequences().putAllTransferSequences(update.getTransferSequencesMap());
      removeTeamGrants(previous);
      grantAdminToActor(previous.getId(), update.getOwnerId());
    }
    if (update.hasName()) {
      project.setName(update.getName());
    }
    if (update.hasDescription()) {
      project.setDescription(update.getDescription());
    }
    if (update.hasVisibility()) {
      project.setVisibility(update.getVisibility());
    }
    if (update.hasDefaultBranch()) {
      project.setDefaultBranch(update.getDefaultBranch());
    }
    if (update.hasTopics()) {
      project.clearTopics().addAllTopics(update.getTopics().getNamesList());
    }
    if (update.hasLabel()) {
      putLabel(project, update.getLabel(), update.getCreatesLabel());
    }
    if (update.hasMaxBlobBytes()) {
      project.setMaxBlobBytes(update.getMaxBlobBytes());
    }
    if (update.hasDisconnectedMergesUntilMillis()) {
      project.setDisconnectedMergesUntilMillis(update.getDisconnectedMergesUntilMillis());
    }
    updateMergeMethods(project, update);
    if (update.hasLifecycle()) {
      checkTransition(previous, update.getLifecycle());
      project.setLifecycle(update.getLifecycle());
    }
    project.setPurged(previous.getPurged() || update.getPurge());
    if (project.getPurged() && project.getLifecycle() != Lifecycle.DELETED) {
      throw new RefusedException(
          Code.CONFLICT,
          "project %d cannot be both erased and restored".formatted(project.getId()));
    }
    if (ProjectSpecs.changesSpec(previous, project, catalog)) {
      project.setSpecVersion(catalog.getVersion() + 1);
    }
    if (!project.build().equals(previous)) {
      // The notices of late writes cover the time since the request to delete the project.
      boolean keepsUpdateTime =
          previous.getLifecycle() == Lifecycle.DELETING
              && project.getLifecycle() == Lifecycle.DELETING;
      putProject(keepsUpdateTime ? project : project.setUpdatedAtMillis(transaction.timeMillis()));
    }
  }

  void putGrant(Grant grant) {
    Project project = catalog.requireProject(grant.getProjectId());
    Grant.Role previousRole = catalog.getGrantedRole(project.getId(), grant.getGranteeId());
    // A deleted project can be restored, so revocations must reach it.
    if (project.getLifecycle() == Lifecycle.DELETED
        && grant.getRoleValue() > previousRole.getNumber()) {
      throw new RefusedException(
          Code.NOT_FOUND, "project %d is deleted".formatted(project.getId()));
    }
    Optional<Team> team = catalog.findTeam(grant.getGranteeId());
    if (team.isEmpty()) {
      catalog.requireAccount(grant.getGranteeId(), Account.Type.USER);
    } else if (team.get().getOrganizationId() != project.getOwnerId()) {
      throw new RefusedException(
          Code.INVALID,
          "team %s does not belong to %s".formatted(team.get().getSlug(), project.getOwnerLogin()));
    }
    if (previousRole != grant.getRole() || precedesDeparture(project, grant)) {
      if (previousRole == Grant.Role.NONE
          && catalog.listGrantsInProject(project.getId()).size() >= MAX_GRANT_COUNT) {
        throw new RefusedException(
            Code.INVALID,
            "a project has at most %d collaborators and teams; add the user to a team"
                .formatted(MAX_GRANT_COUNT));
      }
      transaction.put(
          CatalogChange.newBuilder()
              .setGrant(grant.toBuilder().setCatalogVersion(catalog.getVersion() + 1))
              .setRemoved(grant.getRole() == Grant.Role.NONE));
    }
  }

  /**
   * Returns whether the grantee kept the stored grant on leaving the organization. Single sign-on
   * can still end such a grant, unless a repeat gives it a later version.
   */
  private boolean precedesDeparture(Project project, Grant grant) {
    return catalog
        .findGrant(project.getId(), grant.getGranteeId())
        .flatMap(stored ->
            catalog
                .findDeparture(grant.getGranteeId(), project.getOwnerId())
                .filter(departure -> stored.getCatalogVersion() < departure.getCatalogVersion()))
        .isPresent();
  }

  /** A member who brings a project into an organization would otherwise have no access to it. */
  private void grantAdminToActor(long projectId, long ownerId) {
    long actorId = transaction.context().actor().getUserId();
    if (catalog
        .findMembership(actorId, ownerId, 0)
        .filter(member -> !member.getAdmin())
        .isPresent()) {
      putGrant(
          Grant.newBuilder()
              .setProjectId(projectId)
              .setGranteeId(actorId)
              .setRole(Grant.Role.ADMIN)
              .build());
    }
  }

  private void removeTeamGrants(Project project) {
    for (Grant grant : catalog.listGrantsInProject(project.getId())) {
      if (catalog.findTeam(grant.getGranteeId()).isPresent()) {
        transaction.remove(CatalogChange.newBuilder().setGrant(grant.toBuilder().clearRole()));
      }
    }
  }

  private static void putLabel(Project.Builder project, Label label, boolean isNew) {
    ReviewLimits.checkNotBlank("name", label.getName());
    ReviewLimits.checkLine("name", label.getName(), MAX_LABEL_TEXT_LENGTH);
    ReviewLimits.checkLine("description", label.getDescription(), MAX_LABEL_TEXT_LENGTH);
    if (!label.getColor().matches("[0-9a-fA-F]{6}")) {
      throw new RefusedException(Code.INVALID, "color must have six hexadecimal digits");
    }
    List<Label> others =
        project.getLabelsList().stream()
            .filter(other -> !other.getName().equalsIgnoreCase(label.getName()))
            .toList();
    if (isNew && others.size() < project.getLabelsCount()) {
      throw new RefusedException(
          Code.INVALID, "the label %s already exists".formatted(label.getName()));
    }
    ReviewLimits.checkCount("created labels", others.size() + 1, MAX_LABEL_COUNT);
    project.clearLabels().addAllLabels(others).addLabels(label);
  }

  void putProject(Project.Builder builder) {
    Project project =
        builder.setOwnerLogin(catalog.requireAccount(builder.getOwnerId()).getLogin()).build();
    CatalogNames.checkProjectName(project.getName());
    CatalogNames.checkText("description", project.getDescription());
    CatalogNames.checkText("default_branch", project.getDefaultBranch());
    if (project.getTopicsCount() > MAX_TOPIC_COUNT) {
      throw new RefusedException(
          Code.INVALID, "a project has at most %d topics".formatted(MAX_TOPIC_COUNT));
    }
    project.getTopicsList().forEach(CatalogNames::checkTopic);
    if (project.getMaxBlobBytes() < 0) {
      throw new RefusedException(Code.INVALID, "max_blob_bytes must not be negative");
    }
    if (project.getMergeCommitDisabled()
        && project.getSquashDisabled()
        && project.getRebaseDisabled()) {
      throw new RefusedException(Code.INVALID, "a project must allow at least one merge method");
    }
    requireAbsent(
        catalog
            .findProject(project.getOwnerLogin(), project.getName())
            .filter(other ->
                other.getId() != project.getId() && project.getLifecycle() != Lifecycle.DELETED),
        "project " + CatalogNames.formatFullName(project));
    if (project.getLifecycle() != Lifecycle.DELETED) {
      FormerNames.requireUnreserved(catalog, transaction.context().actor(), project);
    }
    transaction.put(CatalogChange.newBuilder().setProject(project));
  }

  private static void updateMergeMethods(Project.Builder project, UpdateProject update) {
    if (update.hasAllowMergeCommit()) {
      project.setMergeCommitDisabled(!update.getAllowMergeCommit());
    }
    if (update.hasAllowSquash()) {
      project.setSquashDisabled(!update.getAllowSquash());
    }
    if (update.hasAllowRebase()) {
      project.setRebaseDisabled(!update.getAllowRebase());
    }
  }

  private static void checkTransition(Project project, Lifecycle target) {
    Lifecycle current = project.getLifecycle();
    boolean allowed =
        switch (target) {
          case ACTIVE -> current == Lifecycle.ARCHIVED;
          case ARCHIVING -> current == Lifecycle.ACTIVE;
          // A deleted project is restored as an archived one, because it is closed at every site.
          case ARCHIVED -> current == Lifecycle.ARCHIVING || current == Lifecycle.DELETED;
          case DELETING -> current != Lifecycle.DELETED;
          case DELETED -> current == Lifecycle.DELETING;
          case UNRECOGNIZED -> false;
        };
    if (!allowed && current != target) {
      throw new RefusedException(
          Code.CONFLICT,
          "%s cannot change from %s to %s"
              .formatted(CatalogNames.formatFullName(project), current, target));
    }
  }
}

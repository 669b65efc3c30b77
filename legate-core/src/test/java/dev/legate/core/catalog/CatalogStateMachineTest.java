package dev.legate.core.catalog;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.FormatVersion;
import dev.legate.core.LocalEntries;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.CatalogResult;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CreateFirstAdmin;
import dev.legate.core.proto.CreateOrganization;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Revocation;
import dev.legate.core.proto.Team;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.core.proto.UpdateProject;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogStateMachineTest {
  private final WriteBuffer store = new WriteBuffer(new MemoryStore());
  private final ShardStateMachine machine = new ShardStateMachine("frankfurt", 0);
  private final CatalogView catalog =
      new CatalogView(new ProjectView(store, "frankfurt", CATALOG_ID));
  private long adminId;

  @BeforeEach
  void createCatalog() {
    requireAccepted(
        machine
            .apply(
                store,
                Command.newBuilder()
                    .setJoinSites(
                        JoinSites.newBuilder().addSites("frankfurt").addSites("bangalore"))
                    .build())
            .result());
    createFirstAdmin("admin");
    adminId = catalog.requireUser("admin").getId();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "API", "Bangalore", "main", "a/b", "a..b", "a.lock", "-a", "a\n", "\u212Aim"})
  void refusesLoginThatIsMalformedOrReserved(String login) {
    assertRefused(Code.INVALID, () -> createUser(login));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "..", "a.GIT", "a b", "-a"})
  void refusesMalformedProjectName(String name) {
    assertRefused(Code.INVALID, () -> createProject(adminId, name));
  }

  @Test
  void appliesOnlyTheLatestSignInAndRecordsItsTimeInTheRevocation() {
    long userId = createUser("asha");
    Membership member =
        Membership.newBuilder().setUserId(userId).setOrganizationId(createOrganization()).build();
    execute(CatalogCommand.newBuilder().setPutMembership(member));
    Command.Builder write = Command.newBuilder();
    write.getLocalWriteBuilder().addMutations(LocalEntries.replaceCounter("latest", 0, 2000));
    requireAccepted(machine.apply(store, write.build()).result());
    CatalogCommand.Builder departure = CatalogCommand.newBuilder().setDeleteMembership(member);

    departure.getSignInBuilder().setCounterKey("latest").setTimeMillis(1000);
    assertRefused(Code.CONFLICT, () -> execute(departure));
    assertThat(catalog.listRevocationsAfter(userId, 0)).isEmpty();

    departure.getSignInBuilder().setTimeMillis(2000);
    Command current =
        Command.newBuilder().setFormatVersion(FormatVersion.CURRENT).setCatalog(departure).build();
    requireAccepted(machine.apply(store, current).result());
    assertThat(catalog.listRevocationsAfter(userId, 0))
        .map(Revocation::getSignInMillis)
        .containsExactly(2000L);
  }

  @Test
  void comparesNamesWithoutLetterCase() {
    createProject(adminId, "Tools");

    assertThat(catalog.findProject("ADMIN", "tools")).map(Project::getName).hasValue("Tools");
    assertRefused(Code.ALREADY_EXISTS, () -> createProject(adminId, "TOOLS"));
    assertRefused(Code.ALREADY_EXISTS, () -> createUser("Admin"));
  }

  @Test
  void createsFirstAdminOnlyInEmptyCatalog() {
    assertRefused(Code.ALREADY_EXISTS, () -> createFirstAdmin("second"));
  }

  @Test
  void keepsLastAdministratorAndLastOwner() {
    Membership.Builder ownership =
        Membership.newBuilder().setUserId(adminId).setOrganizationId(createOrganization());

    assertRefused(Code.CONFLICT, () -> suspendUser(adminId));
    assertRefused(
        Code.CONFLICT, () -> execute(CatalogCommand.newBuilder().setPutMembership(ownership)));
    assertRefused(
        Code.CONFLICT, () -> execute(CatalogCommand.newBuilder().setDeleteMembership(ownership)));
  }

  @Test
  void refusesCommandThatStaleReplicaAuthorizedForSuspendedUser() {
    long userId = createUser("bob");
    suspendUser(userId);
    Command command =
        Command.newBuilder()
            .setActor(Actor.newBuilder().setUserId(userId))
            .setCatalog(
                CatalogCommand.newBuilder()
                    .setCreateToken(AccessToken.newBuilder().setUserId(userId).setHash("new")))
            .build();

    assertThat(machine.apply(store, command).result().getRefusal().getCode())
        .isEqualTo(Code.FORBIDDEN);
  }

  @Test
  void dropsTeamGrantsWhenProjectLeavesOrganization() {
    long organizationId = createOrganization();
    long projectId = createProject(organizationId, "tools");
    long teamId =
        execute(
            CatalogCommand.newBuilder()
                .setCreateTeam(
                    Team.newBuilder().setOrganizationId(organizationId).setName("core")));
    execute(
        CatalogCommand.newBuilder()
            .setPutGrant(
                Grant.newBuilder()
                    .setProjectId(projectId)
                    .setGranteeId(teamId)
                    .setRole(Grant.Role.WRITE)));

    updateProject(UpdateProject.newBuilder().setId(projectId).setOwnerId(adminId));

    assertThat(catalog.streamGrantsTo(teamId, 0)).isEmpty();
    assertThat(catalog.streamProjects().map(CatalogNames::formatFullName))
        .containsExactly("admin/tools");
  }

  @Test
  void listsGrantedProjectsByCurrentNameUntilDeletion() {
    long userId = createUser("bob");
    long renamedId = createProject(adminId, "a");
    for (long projectId : List.of(renamedId, createProject(adminId, "b"))) {
      grantRead(projectId, userId);
    }

    updateProject(
        UpdateProject.newBuilder()
            .setId(renamedId)
            .setName("c")
            .setLifecycle(Project.Lifecycle.DELETING));
    assertThat(catalog.streamGrantedProjects(userId).map(Project::getName))
        .containsExactly("b", "c");

    updateProject(
        UpdateProject.newBuilder().setId(renamedId).setLifecycle(Project.Lifecycle.DELETED));
    assertThat(catalog.streamGrantedProjects(userId).map(Project::getName)).containsExactly("b");
  }

  @Test
  void updateDuringDeletionKeepsTheTimeOfTheDeletionRequest() {
    long projectId = createProject(adminId, "tools");
    UpdateProject.Builder update = UpdateProject.newBuilder().setId(projectId);
    updateProjectAt(1000, update.clone().setLifecycle(Project.Lifecycle.DELETING));

    updateProjectAt(2000, update.clone().setDescription("Obsolete"));

    assertThat(catalog.requireProject(projectId).getDescription()).isEqualTo("Obsolete");
    assertThat(catalog.requireProject(projectId).getUpdatedAtMillis()).isEqualTo(1000);
    updateProjectAt(3000, update.clone().setLifecycle(Project.Lifecycle.DELETED));
    assertThat(catalog.requireProject(projectId).getUpdatedAtMillis()).isEqualTo(3000);
  }

  @Test
  void keepsSuccessorThatReusesNameOfDeletedProject() {
    UpdateProject.Builder update =
        UpdateProject.newBuilder().setId(createProject(adminId, "tools"));
    assertRefused(
        Code.CONFLICT, () -> updateProject(update.setLifecycle(Project.Lifecycle.DELETED)));
    updateProject(update.setLifecycle(Project.Lifecycle.DELETING));
    updateProject(update.setLifecycle(Project.Lifecycle.DELETED));
    long successorId = createProject(adminId, "tools");

    assertRefused(
        Code.ALREADY_EXISTS, () -> updateProject(update.setLifecycle(Project.Lifecycle.ARCHIVED)));
    updateProject(update.clearLifecycle().setPurge(true));
    assertRefused(
        Code.CONFLICT,
        () -> updateProject(update.clearPurge().setLifecycle(Project.Lifecycle.ARCHIVED)));

    assertThat(catalog.findProject("admin", "tools")).map(Project::getId).hasValue(successorId);
  }

  @Test
  void streamsEveryProjectOnceAcrossBatches() {
    List<String> names = IntStream.range(0, 600).mapToObj(index -> "p" + index).toList();
    names.forEach(name -> createProject(adminId, name));

    assertThat(catalog.streamProjects("admin").map(Project::getName))
        .containsExactlyElementsOf(names.stream().sorted().toList());
    assertThat(catalog.streamProjectsById(0).map(Project::getName))
        .containsExactlyElementsOf(names);
  }

  @Test
  void recordsRevocationOnlyWhenMemberRoleIsLowered() {
    long organizationId = createOrganization();
    for (Grant.Role role : List.of(Grant.Role.WRITE, Grant.Role.READ)) {
      execute(
          CatalogCommand.newBuilder()
              .setUpdateAccount(
                  UpdateAccount.newBuilder().setId(organizationId).setMemberRole(role)));
    }
    long teamId = catalog.listMemberships(adminId, organizationId).getFirst().getTeamId();

    assertThat(catalog.listRevocationsAfter(teamId, 0))
        .extracting(Revocation::getReason)
        .containsExactly("member_role_reduced");
  }

  @Test
  void deletesLargeTeamInBoundedSteps() {
    long organizationId = createOrganization();
    long teamId =
        execute(
            CatalogCommand.newBuilder()
                .setCreateTeam(Team.newBuilder().setOrganizationId(organizationId).setName("all")));
    for (int index = 0; index < 2500; index++) {
      grantRead(createProject(organizationId, "p" + index), teamId);
      execute(
          CatalogCommand.newBuilder()
              .setPutMembership(
                  Membership.newBuilder()
                      .setOrganizationId(organizationId)
                      .setTeamId(teamId)
                      .setUserId(createUser("u" + index))));
    }

    assertThat(executeSteps(CatalogCommand.newBuilder().setDeleteTeam(teamId))).isEqualTo(5);

    assertThat(catalog.findTeam(teamId)).isEmpty();
    assertThat(catalog.streamGrantsTo(teamId, 0)).isEmpty();
    assertThat(catalog.streamMembers(organizationId, teamId)).isEmpty();
    assertThat(catalog.streamMembers(organizationId, 0)).hasSize(2501);
  }

  @Test
  void removesMemberWithManyGrantsInBoundedStepsAndKeepsOtherGrants() {
    long organizationId = createOrganization();
    long userId = createUser("asha");
    Membership.Builder membership =
        Membership.newBuilder().setOrganizationId(organizationId).setUserId(userId);
    execute(CatalogCommand.newBuilder().setPutMembership(membership));
    for (int index = 0; index < 2500; index++) {
      grantRead(createProject(index < 1200 ? adminId : organizationId, "p" + index), userId);
    }

    assertThat(executeSteps(CatalogCommand.newBuilder().setDeleteMembership(membership)))
        .isEqualTo(3);

    assertThat(catalog.listMemberships(userId)).isEmpty();
    assertThat(catalog.streamGrantedProjects(userId))
        .hasSize(1200)
        .allMatch(project -> project.getOwnerId() == adminId);
  }

  private void grantRead(long projectId, long granteeId) {
    execute(
        CatalogCommand.newBuilder()
            .setPutGrant(
                Grant.newBuilder()
                    .setProjectId(projectId)
                    .setGranteeId(granteeId)
                    .setRole(Grant.Role.READ)));
  }

  /** Returns the number of steps. */
  private int executeSteps(CatalogCommand.Builder command) {
    CatalogResult result = executeStep(command);
    return result.hasNextStep() ? 1 + executeSteps(result.getNextStep().toBuilder()) : 1;
  }

  private void createFirstAdmin(String login) {
    execute(
        CatalogCommand.newBuilder()
            .setCreateFirstAdmin(
                CreateFirstAdmin.newBuilder()
                    .setLogin(login)
                    .setToken(AccessToken.newBuilder().setHash(login))));
  }

  @CanIgnoreReturnValue
  private long createUser(String login) {
    return execute(CatalogCommand.newBuilder().setCreateUser(Account.newBuilder().setLogin(login)));
  }

  private void suspendUser(long id) {
    execute(
        CatalogCommand.newBuilder()
            .setUpdateAccount(UpdateAccount.newBuilder().setId(id).setSuspended(true)));
  }

  private long createOrganization() {
    return execute(
        CatalogCommand.newBuilder()
            .setCreateOrganization(
                CreateOrganization.newBuilder()
                    .setOrganization(Account.newBuilder().setLogin("cindral"))
                    .setAdminId(adminId)));
  }

  @CanIgnoreReturnValue
  private long createProject(long ownerId, String name) {
    return execute(
        CatalogCommand.newBuilder()
            .setCreateProject(Project.newBuilder().setOwnerId(ownerId).setName(name)));
  }

  private void updateProject(UpdateProject.Builder update) {
    execute(CatalogCommand.newBuilder().setUpdateProject(update));
  }

  private void updateProjectAt(long timeMillis, UpdateProject.Builder update) {
    Command command =
        Command.newBuilder()
            .setFormatVersion(FormatVersion.CURRENT)
            .setTimeMillis(timeMillis)
            .setCatalog(CatalogCommand.newBuilder().setUpdateProject(update))
            .build();
    requireAccepted(machine.apply(store, command).result());
  }

  @CanIgnoreReturnValue
  private long execute(CatalogCommand.Builder command) {
    return executeStep(command).getId();
  }

  private CatalogResult executeStep(CatalogCommand.Builder command) {
    return requireAccepted(
            machine.apply(store, Command.newBuilder().setCatalog(command).build()).result())
        .getCatalog();
  }

  private static void assertRefused(Code expected, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            RefusedException.class,
            refused -> {
              assertThat(refused.getCode()).isEqualTo(expected);
              assertThat(refused).hasMessageNotContaining("internal error");
            });
  }
}

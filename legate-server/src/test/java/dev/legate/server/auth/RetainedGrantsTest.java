package dev.legate.server.auth;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.FormatVersion;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CreateOrganization;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.TrimLog;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetainedGrantsTest {
  private static final Table<Grant> GRANTS_BY_PROJECT = Table.ofMessages(0x51, Grant.parser());
  private static final Table<Grant> GRANTS_BY_GRANTEE = Table.ofMessages(0x52, Grant.parser());

  private final WriteBuffer store = new WriteBuffer(new MemoryStore());
  private final ProjectView view = new ProjectView(store, "frankfurt", CATALOG_ID);
  private int formatVersion = 4;
  private long timeMillis;
  private Membership membership = Membership.getDefaultInstance();

  @BeforeEach
  void createMember() {
    executeCommand(Command.newBuilder().setJoinSites(JoinSites.newBuilder().addSites("frankfurt")));
    CreateOrganization.Builder organization =
        CreateOrganization.newBuilder()
            .setOrganization(Account.newBuilder().setLogin("bank"))
            .setAdminId(createUser("root"));
    membership =
        Membership.newBuilder()
            .setUserId(createUser("ben"))
            .setOrganizationId(
                executeCommand(CatalogCommand.newBuilder().setCreateOrganization(organization)))
            .build();
    executeCommand(CatalogCommand.newBuilder().setPutMembership(membership));
  }

  @Test
  void distinguishesLaterGrantsAfterTheLogIsTrimmed() {
    long legacyId = createProjectWithGrant("legacy");
    long repeatedId = createProjectWithGrant("repeated");
    formatVersion = FormatVersion.CURRENT;
    long retainedId = createProjectWithGrant("retained");
    deleteMembership(/* keepGrants= */ true);
    putGrant(repeatedId);
    createProjectWithGrant("later");

    trimLog();

    assertThat(listRetainedIds()).containsExactlyInAnyOrder(legacyId, retainedId);
  }

  @Test
  void omitsGrantThatFollowedASecondDeparture() {
    formatVersion = FormatVersion.CURRENT;
    createProjectWithGrant("removed");
    deleteMembership(/* keepGrants= */ true);
    executeCommand(CatalogCommand.newBuilder().setPutMembership(membership));
    assertThat(listRetainedIds()).isEmpty();
    deleteMembership(/* keepGrants= */ false);
    createProjectWithGrant("later");

    trimLog();

    assertThat(listRetainedIds()).isEmpty();
  }

  @Test
  void revokesGrantsOfFormat4WhoseOrderTheLogNoLongerShows() {
    long retainedId = createProjectWithGrant("retained");
    deleteMembership(/* keepGrants= */ true);
    long laterId = createProjectWithGrant("later");
    formatVersion = FormatVersion.CURRENT;
    assertThat(listRetainedIds()).containsExactly(retainedId);

    trimLog();

    assertThat(listRetainedIds()).containsExactlyInAnyOrder(retainedId, laterId);
  }

  private Set<Long> listRetainedIds() {
    return RetainedGrants.listProjectIds(
        view, membership.getUserId(), membership.getOrganizationId());
  }

  private long createUser(String login) {
    return executeCommand(
        CatalogCommand.newBuilder().setCreateUser(Account.newBuilder().setLogin(login)));
  }

  @CanIgnoreReturnValue
  private long createProjectWithGrant(String name) {
    Project.Builder project =
        Project.newBuilder().setOwnerId(membership.getOrganizationId()).setName(name);
    long projectId = executeCommand(CatalogCommand.newBuilder().setCreateProject(project));
    putGrant(projectId);
    return projectId;
  }

  private void putGrant(long projectId) {
    Grant.Builder grant =
        Grant.newBuilder()
            .setProjectId(projectId)
            .setGranteeId(membership.getUserId())
            .setRole(Grant.Role.WRITE);
    executeCommand(CatalogCommand.newBuilder().setPutGrant(grant));
    if (formatVersion == 4) {
      // Format 4 stored a grant without its catalog_version.
      MutableTables tables = new MutableTables(store, CATALOG_ID);
      tables.put(GRANTS_BY_PROJECT, Key.of(projectId).add(grant.getGranteeId()), grant.build());
      tables.put(GRANTS_BY_GRANTEE, Key.of(grant.getGranteeId()).add(projectId), grant.build());
    }
  }

  private void deleteMembership(boolean keepGrants) {
    executeCommand(
        CatalogCommand.newBuilder().setDeleteMembership(membership).setKeepGrants(keepGrants));
  }

  private void trimLog() {
    TrimLog.Builder trim =
        TrimLog.newBuilder()
            .setPayloadsBeforeMillis(Long.MAX_VALUE)
            .setRecordsBeforeMillis(Long.MAX_VALUE);
    executeCommand(Command.newBuilder().setTrimLog(trim));
    assertThat(view.log().state().getTrimmedPosition()).isEqualTo(view.log().state().getPosition());
  }

  /** Returns the ID of the created entity, or 0. */
  @CanIgnoreReturnValue
  private long executeCommand(CatalogCommand.Builder command) {
    return executeCommand(Command.newBuilder().setCatalog(command));
  }

  @CanIgnoreReturnValue
  private long executeCommand(Command.Builder command) {
    command.setFormatVersion(formatVersion).setTimeMillis(++timeMillis);
    return requireAccepted(
            new ShardStateMachine("frankfurt", 0).apply(store, command.build()).result())
        .getCatalog()
        .getId();
  }
}

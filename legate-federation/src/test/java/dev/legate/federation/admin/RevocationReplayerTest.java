package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.FormatMethod;
import com.google.protobuf.TextFormat;
import dev.legate.core.FormatVersion;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.catalog.Authorizations;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.CatalogResult;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Grant.Role;
import dev.legate.core.proto.JoinSites;
import java.util.List;
import org.junit.jupiter.api.Test;

class RevocationReplayerTest {
  private long timeMillis;
  private final History common = createHistory();
  private final long adminId = common.executeText("create_user {login: 'root' site_admin: true}");
  private final long userId = common.executeText("create_user {login: 'ben'}");
  private final long organizationId =
      common.executeText(
          "create_organization {organization {login: 'bank'} admin_id: %d}", adminId);
  private final long projectId =
      common.executeText("create_project {owner_id: %d name: 'ledger'}", organizationId);
  private final History lost = new History(new WriteBuffer(common.store));
  private final History kept = new History(new WriteBuffer(common.store));

  @Test
  void revokesCredentialsAndThoseIssuedSinceTheRollback() {
    long tokenId = common.executeText("create_token {user_id: %d hash: 'old'}", userId);
    long keyId = common.executeText("add_ssh_key {user_id: %d fingerprint: 'old'}", userId);
    long reusedId = lost.executeText("create_token {user_id: %d hash: 'lost'}", userId);
    for (long id : List.of(tokenId, reusedId)) {
      lost.executeText("delete_token {user_id: %d id: %d}", userId, id);
    }
    lost.executeText("delete_ssh_key {user_id: %d id: %d}", userId, keyId);
    assertThat(kept.executeText("create_token {user_id: %d hash: 'new'}", userId))
        .isEqualTo(reusedId);
    kept.executeText("create_token {user_id: %d hash: 'child' issuer_id: %d}", userId, tokenId);

    replayRevocations();

    assertThat(kept.catalog.listTokens(userId))
        .map(token -> token.getHash())
        .containsExactly("new");
    assertThat(kept.catalog.listSshKeys(userId)).isEmpty();
  }

  @Test
  void revokesEverySourceOfARole() {
    long leftTeamId =
        common.executeText("create_team {organization_id: %d name: 'a'}", organizationId);
    long deletedTeamId =
        common.executeText("create_team {organization_id: %d name: 'b'}", organizationId);
    for (long teamId : List.of(leftTeamId, deletedTeamId)) {
      common.executeText(
          "put_membership {user_id: %d organization_id: %d team_id: %d}",
          userId, organizationId, teamId);
      putGrant(common, teamId, Role.WRITE);
    }
    common.executeText(
        "put_membership {user_id: %d organization_id: %d admin: true}", userId, organizationId);
    common.executeText("update_account {id: %d member_role: WRITE}", organizationId);
    common.executeText("update_project {id: %d visibility: INTERNAL}", projectId);
    putGrant(common, userId, Role.WRITE);
    lost.executeText(
        "delete_membership {user_id: %d organization_id: %d team_id: %d}",
        userId, organizationId, leftTeamId);
    lost.executeText("delete_team: %d", deletedTeamId);
    lost.executeText("put_membership {user_id: %d organization_id: %d}", userId, organizationId);
    lost.executeText("update_account {id: %d member_role: NONE}", organizationId);
    lost.executeText("update_project {id: %d visibility: PRIVATE}", projectId);
    putGrant(lost, userId, Role.NONE);

    replayRevocations();

    assertThat(getKeptRole(userId)).isEqualTo(Role.NONE);
    assertThat(kept.catalog.listMemberships(userId)).hasSize(1);
  }

  @Test
  void keepsAccessThatWasGrantedAgain() {
    putGrant(common, userId, Role.ADMIN);
    putGrant(lost, userId, Role.NONE);
    putGrant(lost, userId, Role.READ);
    lost.executeText("update_account {id: %d suspended: true}", userId);
    lost.executeText("update_account {id: %d suspended: false}", userId);

    replayRevocations();
    assertThat(getKeptRole(userId)).isEqualTo(Role.READ);
    assertThat(kept.catalog.requireAccount(userId).getSuspended()).isFalse();

    putGrant(kept, userId, Role.WRITE);
    replayRevocations();
    assertThat(getKeptRole(userId)).isEqualTo(Role.WRITE);
  }

  @Test
  void keepsAccessOfAccountWithAReusedId() {
    long reusedId = lost.executeText("create_user {login: 'lost'}");
    lost.executeText("update_account {id: %d suspended: true}", reusedId);
    assertThat(kept.executeText("create_user {login: 'kept'}")).isEqualTo(reusedId);

    replayRevocations();

    assertThat(kept.catalog.requireAccount(reusedId).getSuspended()).isFalse();
  }

  @Test
  void replacesLastAdministratorAndOwnerWhoseSuccessorIsLost() {
    long personalId = common.executeText("create_project {owner_id: %d name: 'ledger'}", userId);
    long successorId = lost.executeText("create_user {login: 'next' site_admin: true}");
    lost.executeText(
        "put_membership {user_id: %d organization_id: %d admin: true}",
        successorId, organizationId);
    lost.executeText(
        "delete_membership {user_id: %d organization_id: %d}", adminId, organizationId);
    lost.executeText("update_account {id: %d site_admin: false}", adminId);
    lost.executeText("update_account {id: %d suspended: true}", adminId);
    for (long id : List.of(projectId, personalId)) {
      lost.executeText("update_project {id: %d owner_id: %d name: 'p%d'}", id, successorId, id);
    }
    assertThat(kept.executeText("create_user {login: 'other'}")).isEqualTo(successorId);

    replayRevocations();

    long placeholderId = kept.catalog.requireUser("rollback-placeholder-1").getId();
    assertThat(kept.catalog.listActiveSiteAdminIds()).containsExactly(placeholderId);
    assertThat(kept.catalog.requireAccount(adminId).getSuspended()).isTrue();
    assertThat(kept.catalog.listMemberships(adminId)).isEmpty();
    assertThat(kept.catalog.streamProjects("rollback-placeholder-1"))
        .map(project -> project.getName())
        .containsExactly("ledger", "ledger-1");
  }

  private void putGrant(History history, long granteeId, Role role) {
    history.executeText(
        "put_grant {project_id: %d grantee_id: %d role: %s}", projectId, granteeId, role);
  }

  private Role getKeptRole(long id) {
    return new Authorizations(kept.catalog)
        .getProjectRole(id, kept.catalog.requireProject(projectId));
  }

  private void replayRevocations() {
    new LostRevocations(lost.view)
        .listRevocations(common.catalog.getVersion())
        .forEach(new RevocationReplayer(() -> kept.view, kept::executeCommand)::replayRevocation);
  }

  private History createHistory() {
    History history = new History(new WriteBuffer(new MemoryStore()));
    history.executeCommand(
        Command.newBuilder().setJoinSites(JoinSites.newBuilder().addSites("frankfurt")));
    return history;
  }

  private final class History {
    final WriteBuffer store;
    final ProjectView view;
    final CatalogView catalog;

    History(WriteBuffer store) {
      this.store = store;
      this.view = new ProjectView(store, "frankfurt", CATALOG_ID);
      this.catalog = new CatalogView(view);
    }

    /** Runs a catalog command in protobuf's text format, and returns the ID that it created. */
    @CanIgnoreReturnValue
    @FormatMethod
    long executeText(String format, Object... arguments) {
      try {
        CatalogCommand command =
            TextFormat.parse(format.formatted(arguments), CatalogCommand.class);
        return executeCommand(Command.newBuilder().setCatalog(command)).getId();
      } catch (TextFormat.ParseException e) {
        throw new IllegalArgumentException(e);
      }
    }

    @CanIgnoreReturnValue
    CatalogResult executeCommand(Command.Builder command) {
      command.setFormatVersion(FormatVersion.CURRENT).setTimeMillis(++timeMillis);
      return requireAccepted(
              new ShardStateMachine("frankfurt", 0).apply(store, command.build()).result())
          .getCatalog();
    }
  }
}

package dev.legate.core.rescue;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.FormatMethod;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import dev.legate.core.FormatVersion;
import dev.legate.core.LocalEntries;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.ShardView;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.Authorizations;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.CatalogResult;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Grant.Role;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.Project;
import dev.legate.core.request.RepeatableIds;
import dev.legate.core.site.Incarnations;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogRescueTest {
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
  void revokesCredentialsAndThoseIssuedSinceTheFork() {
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

    rescueCatalog();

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

    rescueCatalog();

    assertThat(getKeptRole(userId)).isEqualTo(Role.NONE);
    assertThat(kept.catalog.listMemberships(userId)).hasSize(1);
  }

  @Test
  void recreatesALostRulesetUnlessItsNameIsTaken() {
    String command = "put_ruleset {organization_id: %d definition {name: '%s' target: %s}}";
    lost.executeText(command, organizationId, "Keys", "PUSH");
    lost.executeText(command, organizationId, "Main", "PUSH");
    kept.executeText(command, organizationId, "Main", "BRANCH");

    rescueCatalog();

    assertThat(kept.catalog.getRulesets(organizationId).getRulesetsList())
        .map(ruleset ->
            ruleset.getDefinition().getName() + " " + ruleset.getDefinition().getTarget())
        .containsExactly("Main BRANCH", "Keys PUSH");
    assertThat(new ShardView(kept.store).listQueuedRescueNotices(100))
        .singleElement()
        .satisfies(
            notice -> assertThat(notice.getDescription()).contains("ruleset of bank", "Main"));
  }

  @Test
  void rescueFromRowsRecreatesOnlyANewRulesetAndListsAnEdit() {
    String creation = "put_ruleset {organization_id: %d definition {name: '%s' target: PUSH}}";
    long deletedId = common.executeText(creation, organizationId, "Deleted");
    long editedId = common.executeText(creation, organizationId, "Edited");
    long version = common.catalog.getVersion();
    lost.executeText(creation, organizationId, "New");
    lost.executeText(
        "put_ruleset {id: %d organization_id: %d catalog_version: %d definition {name: 'Renamed'}}",
        editedId, organizationId, version);
    kept.executeText("delete_ruleset {id: %d organization_id: %d}", deletedId, organizationId);
    TestRescues.dropLog(lost.store, CATALOG_ID);

    kept.executeCommand(buildRescueFromFork());

    assertThat(kept.catalog.getRulesets(organizationId).getRulesetsList())
        .map(ruleset -> ruleset.getDefinition().getName())
        .containsExactly("Edited", "New");
    assertThat(TestRescues.listUnappliedEdits(kept.store))
        .anyMatch(description -> description.contains("Renamed"));
  }

  @Test
  void keepsAccessThatWasGrantedAgain() {
    putGrant(common, userId, Role.ADMIN);
    putGrant(lost, userId, Role.NONE);
    putGrant(lost, userId, Role.READ);
    lost.executeText("update_account {id: %d suspended: true}", userId);
    lost.executeText("update_account {id: %d suspended: false}", userId);

    rescueCatalog();
    assertThat(getKeptRole(userId)).isEqualTo(Role.READ);
    assertThat(kept.catalog.requireAccount(userId).getSuspended()).isFalse();

    putGrant(kept, userId, Role.WRITE);
    rescueCatalog();
    assertThat(getKeptRole(userId)).isEqualTo(Role.WRITE);
  }

  @Test
  void keepsAccessOfAccountWithAReusedId() {
    long reusedId = lost.executeText("create_user {login: 'lost'}");
    lost.executeText("update_account {id: %d suspended: true}", reusedId);
    assertThat(kept.executeText("create_user {login: 'kept'}")).isEqualTo(reusedId);

    rescueCatalog();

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

    rescueCatalog();

    long placeholderId = kept.catalog.requireUser("rescue-placeholder-1").getId();
    assertThat(kept.catalog.listActiveSiteAdminIds()).containsExactly(placeholderId);
    assertThat(kept.catalog.requireAccount(adminId).getSuspended()).isTrue();
    assertThat(kept.catalog.listMemberships(adminId)).isEmpty();
    assertThat(kept.catalog.streamProjects("rescue-placeholder-1"))
        .map(project -> project.getName())
        .containsExactly("ledger", "ledger-rescued-1");
  }

  @Test
  void keepsTransferThatFollowedALostRoundTrip() {
    transferProject(lost, userId);
    transferProject(lost, organizationId);
    transferProject(kept, userId);

    rescueCatalog();

    assertThat(getKeptOwnerId()).as("owner after the later transfer").isEqualTo(userId);
  }

  @Test
  void keepsRoundTripThatFollowedALostTransfer() {
    transferProject(lost, userId);
    transferProject(kept, adminId);
    transferProject(kept, organizationId);

    rescueCatalog();

    assertThat(getKeptOwnerId()).as("owner after the later transfer").isEqualTo(organizationId);
  }

  @Test
  void repeatsTransferThatOnlyASecondReplicaHas() {
    transferProject(lost, userId);
    rescueCatalog();
    transferProject(lost, adminId);

    rescueCatalog();

    assertThat(getKeptOwnerId()).isEqualTo(adminId);
  }

  @Test
  void removesGrantsThatARemovedMemberReceivedAfterTheFork() {
    String membership = "{user_id: %d organization_id: %d}".formatted(userId, organizationId);
    common.executeText("put_membership %s", membership);
    putGrant(common, userId, Role.WRITE);
    lost.executeText("delete_membership %s", membership);
    putGrant(lost, userId, Role.READ);
    long reusedId = lost.executeText("create_project {owner_id: %d name: 'lost'}", organizationId);
    lost.executeText("put_grant {project_id: %d grantee_id: %d role: READ}", reusedId, userId);
    assertThat(kept.executeText("create_project {owner_id: %d name: 'new'}", organizationId))
        .isEqualTo(reusedId);
    long foreignId = kept.executeText("create_project {owner_id: %d name: 'other'}", adminId);
    for (long id : List.of(reusedId, foreignId)) {
      kept.executeText("put_grant {project_id: %d grantee_id: %d role: ADMIN}", id, userId);
    }

    rescueCatalog();

    assertThat(List.of(projectId, reusedId, foreignId))
        .map(id -> kept.catalog.getGrantedRole(id, userId))
        .as("roles of the removed member")
        .containsExactly(Role.READ, Role.NONE, Role.ADMIN);
  }

  @Test
  void keepsRenewedGrantInProjectThatTheLostHistoryTransferred() {
    String membership = "{user_id: %d organization_id: %d}".formatted(userId, organizationId);
    common.executeText("put_membership %s", membership);
    putGrant(common, userId, Role.WRITE);
    lost.executeText("delete_membership %s", membership);
    putGrant(lost, userId, Role.WRITE);
    transferProject(lost, adminId);

    rescueCatalog();

    assertThat(getKeptRole(userId)).isEqualTo(Role.WRITE);
  }

  @Test
  void departureThatKeptGrantsKeepsThoseFromAfterTheFork() {
    String membership = "{user_id: %d organization_id: %d}".formatted(userId, organizationId);
    common.executeText("put_membership %s", membership);
    putGrant(common, userId, Role.WRITE);
    lost.executeText("delete_membership %s keep_grants: true", membership);
    long laterId = kept.executeText("create_project {owner_id: %d name: 'new'}", organizationId);
    kept.executeText("put_grant {project_id: %d grantee_id: %d role: WRITE}", laterId, userId);

    rescueCatalog();

    assertThat(kept.catalog.getGrantedRole(laterId, userId)).isEqualTo(Role.WRITE);
    assertThat(kept.catalog.listMemberships(userId)).isEmpty();
  }

  @Test
  void transferOfDeletedProjectKeepsTheFormerNameOfAnother() {
    transferProject(lost, adminId);
    for (String lifecycle : List.of("DELETING", "DELETED")) {
      kept.executeText("update_project {id: %d lifecycle: %s}", projectId, lifecycle);
    }
    long renamedId =
        kept.executeText("create_project {owner_id: %d name: 'ledger'}", organizationId);
    kept.executeText("update_project {id: %d name: 'renamed'}", renamedId);

    rescueCatalog();

    assertThat(kept.catalog.findProjectByFormerName("bank", "ledger"))
        .map(Project::getId)
        .contains(renamedId);
  }

  @Test
  void revokesAccessToProjectThatThePrimaryHasDeleted() {
    common.executeText("update_project {id: %d visibility: INTERNAL}", projectId);
    putGrant(common, userId, Role.ADMIN);
    putGrant(lost, userId, Role.READ);
    lost.executeText("update_project {id: %d visibility: PRIVATE}", projectId);
    transferProject(lost, adminId);
    for (String lifecycle : List.of("DELETING", "DELETED")) {
      kept.executeText("update_project {id: %d lifecycle: %s}", projectId, lifecycle);
    }
    long successorId =
        kept.executeText("create_project {owner_id: %d name: 'ledger'}", organizationId);
    kept.executeText("put_grant {project_id: %d grantee_id: %d role: WRITE}", successorId, userId);

    rescueCatalog();

    assertThat(getKeptRole(userId)).as("role in the deleted project").isEqualTo(Role.READ);
    assertThat(kept.catalog.requireProject(projectId).getVisibility())
        .isEqualTo(Project.Visibility.PRIVATE);
    assertThat(getKeptOwnerId()).isEqualTo(adminId);
    assertThat(kept.catalog.streamGrantedProjects(userId))
        .map(Project::getId)
        .containsExactly(successorId);
  }

  @Test
  void repeatsPurgesThatWereNotWithdrawn() {
    long reusedId = lost.executeText("create_project {owner_id: %d name: 'lost'}", organizationId);
    lost.writeSetting("purge/" + reusedId + "/a", "other project");
    lost.writeSetting("purge/" + projectId + "/a", "requested");
    lost.writeSetting("purge/" + projectId + "/b", "withdrawn");
    lost.writeSetting("purge/" + projectId + "/b", "");
    assertThat(kept.executeText("create_project {owner_id: %d name: 'new'}", organizationId))
        .isEqualTo(reusedId);

    rescueCatalog();

    assertThat(listKeptSettings("purge/")).as("settings").containsExactly("requested");
  }

  @Test
  void repeatsDeletionOfWebhookUnlessItsIdWasReused() {
    String prefix = "webhook/" + projectId + "/";
    common.writeSetting(prefix + 1, "deleted");
    common.writeSetting(prefix + 2, "unchanged");
    lost.writeSetting(prefix + 3, "lost");
    lost.writeSetting(prefix + 1, "");
    lost.writeSetting(prefix + 3, "");
    kept.writeSetting(prefix + 3, "reused");

    rescueCatalog();

    assertThat(listKeptSettings(prefix)).as("settings").containsExactly("unchanged", "reused");
  }

  @Test
  void repeatsEditOfWebhook() {
    String prefix = "webhook/" + projectId + "/";
    common.writeSetting(prefix + 1, "active");
    lost.writeSetting(prefix + 1, "inactive");

    rescueCatalog();

    assertThat(listKeptSettings(prefix)).as("webhook after the replay").containsExactly("inactive");
  }

  @Test
  void recreatesNewProjectAsPrivateUnderItsIdAndAFreeName() {
    // The two histories issue different IDs, as two incarnations do.
    lost.executeText("create_user {login: 'unused'}");
    long id =
        lost.executeText(
            "create_project {owner_id: %d name: 'new' visibility: INTERNAL}", organizationId);
    lost.executeText("put_grant {project_id: %d grantee_id: %d role: WRITE}", id, userId);
    kept.executeText("create_project {owner_id: %d name: 'new'}", organizationId);

    rescueCatalog();

    Project project = kept.catalog.requireProject(id);
    assertThat(CatalogNames.formatFullName(project)).isEqualTo("bank/new-rescued-1");
    assertThat(project.getVisibility()).isEqualTo(Project.Visibility.PRIVATE);
    assertThat(kept.catalog.listGrantsInProject(id)).isEmpty();
  }

  @Test
  void takesNoNameThatIsReservedForADeletedProject() {
    lost.executeText("create_project {owner_id: %d name: 'new'}", userId);
    transferProject(lost, userId);
    for (String name : List.of("new", "ledger")) {
      long id = kept.executeText("create_project {owner_id: %d name: '%s'}", userId, name);
      kept.executeText("update_project {id: %d lifecycle: DELETING}", id);
      kept.executeText("update_project {id: %d lifecycle: DELETED}", id);
    }

    rescueCatalog();

    assertThat(kept.catalog.streamProjects("ben"))
        .map(Project::getName)
        .containsExactly("ledger-rescued-1", "new-rescued-1");
  }

  @Test
  void permitsTheWritesOfARecreatedProjectWithoutItsGrants() {
    long id = lost.executeText("create_project {owner_id: %d name: 'new'}", organizationId);
    lost.executeText("put_grant {project_id: %d grantee_id: %d role: WRITE}", id, userId);
    long newcomerId = lost.executeText("create_user {login: 'newcomer'}");
    Orphan.Builder push = Orphan.newBuilder().setSite("frankfurt").setWholeHistory(true);

    rescueCatalog();

    push.getActorBuilder().setUserId(newcomerId).setLogin("newcomer");
    assertThat(isWritePermitted(kept.view, id, push.build())).isTrue();
    push.getActorBuilder().setUserId(userId).setLogin("ben");
    assertThat(isWritePermitted(kept.view, id, push.build())).isTrue();
    assertThat(isWritePermitted(kept.view, projectId, push.build())).isFalse();
    kept.executeText("update_account {id: %d suspended: true}", userId);
    assertThat(isWritePermitted(kept.view, id, push.build())).isFalse();
  }

  @Test
  void recreatesProjectWithAReusedIdUnderANewOne() {
    long reusedId = lost.executeText("create_project {owner_id: %d name: 'lost'}", organizationId);
    assertThat(kept.executeText("create_project {owner_id: %d name: 'kept'}", organizationId))
        .isEqualTo(reusedId);

    rescueCatalog();

    assertThat(kept.catalog.requireProject(reusedId).getName()).isEqualTo("kept");
    assertThat(
            ProjectRescue.findCopyId(kept.view, "frankfurt", reusedId)
                .map(kept.catalog::requireProject))
        .map(Project::getName)
        .contains("lost");
  }

  @Test
  void listsNewCredentialsAndGrantsWithoutApplyingThem() {
    lost.executeText("create_token {user_id: %d hash: 'secret' note: 'ci'}", userId);
    putGrant(lost, userId, Role.WRITE);
    lost.executeText("update_account {id: %d site_admin: true}", userId);

    rescueCatalog();

    assertThat(kept.catalog.listTokens(userId)).isEmpty();
    assertThat(getKeptRole(userId)).isEqualTo(Role.NONE);
    assertThat(kept.catalog.listActiveSiteAdminIds()).containsExactly(adminId);
    assertThat(TestRescues.listUnappliedEdits(kept.store))
        .containsExactly(
            "token \"ci\" of ben",
            "role write for ben in bank/ledger",
            "account login=ben, site_admin=true");
  }

  @Test
  void replaysRevocationsFromRowsIfTheLogIsGone() {
    long revokedId = common.executeText("create_token {user_id: %d hash: 'revoked'}", userId);
    common.executeText("create_token {user_id: %d hash: 'valid'}", userId);
    long keyId =
        common.executeText(
            "add_ssh_key {user_id: %d fingerprint: 'deploy' deploy_key: true}", projectId);
    putGrant(common, userId, Role.WRITE);
    lost.executeText("delete_token {user_id: %d id: %d}", userId, revokedId);
    lost.executeText("delete_ssh_key {user_id: %d id: %d}", projectId, keyId);
    putGrant(lost, userId, Role.READ);
    lost.executeText("update_account {id: %d suspended: true}", userId);
    long newId = lost.executeText("create_project {owner_id: %d name: 'new'}", organizationId);
    lost.writeSetting("purge/" + projectId + "/a", "requested");
    TestRescues.dropLog(lost.store, CATALOG_ID);

    rescueCatalog();

    assertThat(kept.catalog.listTokens(userId)).map(AccessToken::getHash).containsExactly("valid");
    assertThat(kept.catalog.listSshKeys(projectId)).isEmpty();
    assertThat(getKeptRole(userId)).isEqualTo(Role.READ);
    assertThat(kept.catalog.requireAccount(userId).getSuspended()).isTrue();
    assertThat(kept.catalog.requireProject(newId).getName()).isEqualTo("new");
    assertThat(listKeptSettings("purge/")).containsExactly("requested");
  }

  @ParameterizedTest
  @ValueSource(longs = {-60_000, 60_000})
  void rescueByRowsRevokesTheSameCredentialsWhateverTheClockSkew(long skewMillis) {
    timeMillis += 100_000;
    long tokenId = common.executeText("create_token {user_id: %d hash: 'revoked'}", userId);
    common.executeText("create_token {user_id: %d hash: 'child' issuer_id: %d}", userId, tokenId);
    long keyId = common.executeText("add_ssh_key {user_id: %d fingerprint: 'revoked'}", userId);
    // The trimmed record that has the sequence number of the primary's last one counts as shared.
    lost.writeSetting("purge/" + projectId + "/a", "requested");
    timeMillis += skewMillis;
    lost.executeText("delete_token {user_id: %d id: %d}", userId, tokenId);
    lost.executeText("delete_ssh_key {user_id: %d id: %d}", userId, keyId);
    timeMillis -= skewMillis;
    kept.executeText("create_token {user_id: %d hash: 'new'}", userId);
    TestRescues.dropLog(lost.store, CATALOG_ID);

    rescueCatalog();

    assertThat(kept.catalog.listTokens(userId)).map(AccessToken::getHash).containsExactly("new");
    assertThat(kept.catalog.listSshKeys(userId)).isEmpty();
  }

  @Test
  void laggingCopyDoesNotRepeatAWithdrawnPurge() {
    String key = "purge/" + projectId + "/a";
    lost.writeSetting(key, "requested");
    Command.Builder lagging = TestRescues.buildRescue(lost.view, kept.view);
    lost.writeSetting(key, "");
    rescueCatalog();

    kept.executeCommand(lagging);

    assertThat(listKeptSettings("purge/")).isEmpty();
  }

  @Test
  void permitsAReplayOnlyWhileTheAuthorHasAccessAndEveryCredential() {
    putGrant(common, userId, Role.WRITE);
    long tokenId = common.executeText("create_token {user_id: %d hash: 'a'}", userId);
    Orphan push =
        Orphan.newBuilder()
            .setSite("frankfurt")
            .setActor(Actor.newBuilder().setUserId(userId).setLogin("ben"))
            .setCatalogVersion(common.catalog.getVersion())
            .build();
    assertThat(isWritePermitted(kept.view, projectId, push)).isTrue();

    for (Consumer<History> revocation :
        List.<Consumer<History>>of(
            history -> putGrant(history, userId, Role.READ),
            history -> history.executeText("update_account {id: %d suspended: true}", userId),
            history -> history.writeSetting("suspension/" + userId, "ben"),
            history -> history.executeText("delete_token {user_id: %d id: %d}", userId, tokenId))) {
      History history = new History(new WriteBuffer(common.store));
      revocation.accept(history);
      assertThat(isWritePermitted(history.view, projectId, push)).isFalse();
    }
  }

  @Test
  void orphanFromRowsIgnoresOnlyTheCredentialsThatWereLostLongBeforeIt() {
    putGrant(common, userId, Role.WRITE);
    long tokenId = common.executeText("create_token {user_id: %d hash: 'a'}", userId);
    common.executeText("delete_token {user_id: %d id: %d}", userId, tokenId);
    Orphan.Builder push = Orphan.newBuilder().setSite("frankfurt");
    push.getActorBuilder().setUserId(userId).setLogin("ben");

    push.setTimeMillis(timeMillis + Duration.ofMinutes(59).toMillis());
    assertThat(isWritePermitted(kept.view, projectId, push.build())).isFalse();
    push.setTimeMillis(timeMillis + Duration.ofMinutes(61).toMillis());
    assertThat(isWritePermitted(kept.view, projectId, push.build())).isTrue();
  }

  @Test
  void storedRefusalOutlastsTheDiscardOfTheCatalog() {
    String requestId = RepeatableIds.deriveId("key");
    Command.Builder refusal = Command.newBuilder().setRequestId(requestId);
    refusal.getRequestStepBuilder().setCloseWithReason("the name is taken");
    lost.executeCommand(refusal);
    lost.executeText("create_user {login: 'orphan'}");

    lost.executeCommand(
        Command.newBuilder()
            .setIncarnation(Incarnations.FIRST)
            .setDiscardHistory(lost.view.log().getApplied()));

    assertThat(lost.catalog.findAccount(userId)).isEmpty();
    assertThatThrownBy(() -> lost.view.requests().requireNotRefused(requestId))
        .hasMessageContaining("the name is taken");
  }

  @Test
  void recreatesAProjectThatALostRescueHadRecreated() {
    History first = new History(new WriteBuffer(common.store));
    long id = first.executeText("create_project {owner_id: %d name: 'tool'}", userId);
    lost.executeCommand(TestRescues.buildRescue(first.view, lost.view));

    rescueCatalog();

    assertThat(kept.catalog.findProject(id)).map(Project::getName).hasValue("tool");
  }

  @Test
  void renamesANewProjectWhoseNameADeletedProjectReserves() {
    Command.Builder creation =
        Command.newBuilder().setActor(Actor.newBuilder().setUserId(userId).setLogin("ben"));
    creation
        .getCatalogBuilder()
        .getCreateProjectBuilder()
        .setOwnerId(organizationId)
        .setName("tool");
    lost.executeCommand(creation);
    long namesakeId =
        kept.executeText("create_project {owner_id: %d name: 'tool'}", organizationId);
    kept.executeText("update_project {id: %d lifecycle: DELETING}", namesakeId);
    kept.executeText("update_project {id: %d lifecycle: DELETED}", namesakeId);

    rescueCatalog();

    assertThat(kept.catalog.findProject("bank", "tool-rescued-1")).isPresent();
  }

  @Test
  void listsARefusedRevocationAndReplaysTheOthers() {
    putGrant(common, userId, Role.WRITE);
    putGrant(lost, userId, Role.READ);
    lost.executeText("update_account {id: %d suspended: true}", userId);
    Command.Builder rescue = TestRescues.buildRescue(lost.view, kept.view);
    Orphan.Builder first = rescue.getRescueOrphansBuilder().getOrphansBuilder(0);
    first.addRevocations(0, first.getRevocations(0).toBuilder().setKindValue(999));

    kept.executeCommand(rescue);
    kept.executeCommand(rescue);

    assertThat(kept.catalog.getGrantedRole(projectId, userId)).isEqualTo(Role.READ);
    assertThat(kept.catalog.requireAccount(userId).getSuspended()).isTrue();
    assertThat(TestRescues.listUnappliedEdits(kept.store))
        .singleElement()
        .asString()
        .contains(
            "role read for ben in bank/ledger", "refused: a lost revocation is of an unknown");
  }

  @Test
  void continuesAfterATransferWhoseGrantIsRefused() {
    long toolId = common.executeText("create_project {owner_id: %d name: 'tool'}", userId);
    common.executeText("put_membership {user_id: %d organization_id: %d}", userId, organizationId);
    Command.Builder transfer =
        Command.newBuilder().setActor(Actor.newBuilder().setUserId(userId).setLogin("ben"));
    transfer.getCatalogBuilder().getUpdateProjectBuilder().setId(toolId).setOwnerId(organizationId);
    lost.executeCommand(transfer);
    lost.executeText("update_account {id: %d suspended: true}", userId);
    kept.executeText("update_project {id: %d lifecycle: DELETING}", toolId);
    kept.executeText("update_project {id: %d lifecycle: DELETED}", toolId);

    rescueCatalog();

    assertThat(kept.catalog.requireAccount(userId).getSuspended()).isTrue();
    assertThat(kept.catalog.getGrantedRole(toolId, userId)).isEqualTo(Role.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsTheTransferOfAUserWhoIsNoAdministratorNow(boolean byRows) {
    putGrant(common, userId, Role.ADMIN);
    transferProjectAs(userId, userId);
    putGrant(kept, userId, Role.WRITE);
    if (byRows) {
      TestRescues.dropLog(lost.store, CATALOG_ID);
    }

    rescueCatalog();

    assertThat(getKeptOwnerId()).isEqualTo(organizationId);
    assertThat(TestRescues.listUnappliedEdits(kept.store))
        .contains("transfer of bank/ledger to ben");
  }

  @Test
  void permittedTransferDoesNotCarryALaterOneOfARemovedUser() {
    putGrant(common, userId, Role.ADMIN);
    transferProjectAs(adminId, adminId);
    transferProjectAs(userId, userId);
    putGrant(kept, userId, Role.NONE);

    rescueCatalog();

    assertThat(getKeptOwnerId()).isEqualTo(adminId);
    assertThat(getKeptRole(userId)).isEqualTo(Role.NONE);
  }

  @Test
  void listsATransferToAnOrganizationThatItsAuthorHasLeft() {
    long otherId =
        common.executeText(
            "create_organization {organization {login: 'shop'} admin_id: %d}", adminId);
    String membership = "{user_id: %d organization_id: %d}".formatted(userId, otherId);
    common.executeText("put_membership %s", membership);
    putGrant(common, userId, Role.ADMIN);
    transferProjectAs(userId, otherId);
    kept.executeText("delete_membership %s", membership);

    rescueCatalog();

    assertThat(getKeptOwnerId()).isEqualTo(organizationId);
  }

  @Test
  void listsThePurgeOfARemovedAdministrator() {
    putGrant(common, userId, Role.ADMIN);
    String key = "purge/" + projectId + "/a";
    lost.executeCommand(
        createCommandOf(userId)
            .setWriteSetting(LocalEntries.putValue(key, ByteString.copyFromUtf8("requested"))));
    putGrant(kept, userId, Role.NONE);

    rescueCatalog();

    assertThat(listKeptSettings("purge/")).isEmpty();
    assertThat(TestRescues.listUnappliedEdits(kept.store)).containsExactly("setting " + key);
  }

  @Test
  void listsTheEditThatCameWithARevocation() {
    common.executeText("update_project {id: %d visibility: INTERNAL}", projectId);
    lost.executeText("update_project {id: %d visibility: PRIVATE description: 'New'}", projectId);
    lost.executeText("update_account {id: %d suspended: true}", userId);

    rescueCatalog();

    assertThat(TestRescues.listUnappliedEdits(kept.store))
        .singleElement()
        .asString()
        .contains("description=New");
  }

  private void transferProjectAs(long actorId, long ownerId) {
    Command.Builder command = createCommandOf(actorId);
    command.getCatalogBuilder().getUpdateProjectBuilder().setId(projectId).setOwnerId(ownerId);
    lost.executeCommand(command);
  }

  private Command.Builder createCommandOf(long actorId) {
    String login = common.catalog.requireAccount(actorId).getLogin();
    return Command.newBuilder().setActor(Actor.newBuilder().setUserId(actorId).setLogin(login));
  }

  private static boolean isWritePermitted(ProjectView catalog, long projectId, Orphan orphan) {
    return new OrphanAuthority(catalog, orphan).getRole(projectId).getNumber() >= Role.WRITE_VALUE;
  }

  private List<String> listKeptSettings(String prefix) {
    return new SiteSettings(kept.view).list(prefix).stream().map(ByteString::toStringUtf8).toList();
  }

  private void transferProject(History history, long ownerId) {
    history.executeText("update_project {id: %d owner_id: %d}", projectId, ownerId);
  }

  private long getKeptOwnerId() {
    return kept.catalog.requireProject(projectId).getOwnerId();
  }

  private void putGrant(History history, long granteeId, Role role) {
    history.executeText(
        "put_grant {project_id: %d grantee_id: %d role: %s}", projectId, granteeId, role);
  }

  private Role getKeptRole(long id) {
    return new Authorizations(kept.catalog)
        .getProjectRole(id, kept.catalog.requireProject(projectId));
  }

  private void rescueCatalog() {
    kept.executeCommand(TestRescues.buildRescue(lost.view, kept.view));
  }

  /** A trimmed log has no hashes with which to find the fork of one stream. */
  private Command.Builder buildRescueFromFork() {
    Fork fork = new Fork(common.view.log().getApplied(), kept.view.log().getApplied());
    Command.Builder command = Command.newBuilder();
    new Orphans(lost.view, fork, _ -> true)
        .forEachOrphan(command.getRescueOrphansBuilder()::addOrphans);
    return command;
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

    void writeSetting(String key, String value) {
      executeCommand(
          Command.newBuilder()
              .setWriteSetting(LocalEntries.putValue(key, ByteString.copyFromUtf8(value))));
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

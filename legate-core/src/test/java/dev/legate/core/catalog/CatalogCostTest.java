package dev.legate.core.catalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.CommandCosts;
import dev.legate.core.FormatVersion;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.CatalogCommand.KindCase;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.JoinSites;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What one catalog command reads does not depend on the other users, teams and projects. */
class CatalogCostTest {
  private final MemoryStore store = new MemoryStore();
  private final ShardStateMachine machine = new ShardStateMachine("frankfurt", 0);
  private CommandCosts costs = new CommandCosts();

  @Test
  void costDoesNotGrowWithTheCatalog() {
    measure(Command.newBuilder().setJoinSites(JoinSites.newBuilder().addSites("frankfurt")));
    CommandCosts first = measureCommands("name100");
    for (int index = 101; index < 110; index++) {
      measureCommands("name" + index).assertNoGreaterThan(first);
    }

    first.assertCovers(
        KindCase.values(), Set.of(KindCase.KIND_NOT_SET, KindCase.CREATE_FIRST_ADMIN));
  }

  private CommandCosts measureCommands(String name) {
    costs = new CommandCosts();
    long userId = measure(command -> command.getCreateUserBuilder().setLogin(name));
    long ownerId =
        measure(command ->
            command
                .getCreateOrganizationBuilder()
                .setAdminId(userId)
                .getOrganizationBuilder()
                .setLogin(name + "-org"));
    measure(command -> command.getUpdateAccountBuilder().setId(userId).setDisplayName(name));
    long tokenId =
        measure(command -> command.getCreateTokenBuilder().setUserId(userId).setHash(name));
    long keyId =
        measure(command -> command.getAddSshKeyBuilder().setUserId(userId).setFingerprint(name));
    measure(command -> command.getDeleteTokenBuilder().setUserId(userId).setId(tokenId));
    measure(command -> command.getDeleteSshKeyBuilder().setUserId(userId).setId(keyId));
    measure(command -> command.getCreateTokenBuilder().setUserId(userId).setHash(name));
    measure(command -> command.setDeleteAllTokens(userId));
    measure(command -> command.setAdoptCredentials(true));
    long teamId =
        measure(command -> command.getCreateTeamBuilder().setOrganizationId(ownerId).setName(name));
    measure(command -> command.getUpdateTeamBuilder().setId(teamId).setDescription(name));
    measure(command ->
        command
            .getPutMembershipBuilder()
            .setUserId(userId)
            .setOrganizationId(ownerId)
            .setTeamId(teamId));
    measure(command ->
        command
            .getDeleteMembershipBuilder()
            .setUserId(userId)
            .setOrganizationId(ownerId)
            .setTeamId(teamId));
    measure(command ->
        command
            .getSyncTeamBuilder()
            .setTeamId(teamId)
            .setOrganizationId(ownerId)
            .addAddedUserIds(userId));
    measure(command -> command.setDeleteTeam(teamId));
    long rulesetId =
        measure(command ->
            command
                .getPutRulesetBuilder()
                .setOrganizationId(ownerId)
                .getDefinitionBuilder()
                .setName(name));
    measure(
        command -> command.getDeleteRulesetBuilder().setOrganizationId(ownerId).setId(rulesetId));
    long projectId =
        measure(command -> command.getCreateProjectBuilder().setOwnerId(ownerId).setName(name));
    measure(command ->
        command
            .getPutGrantBuilder()
            .setProjectId(projectId)
            .setGranteeId(userId)
            .setRole(Grant.Role.WRITE));
    measure(command -> command.getUpdateProjectBuilder().setId(projectId).setDescription(name));
    measure(command -> command.getUpdateProjectBuilder().setId(projectId).setName(name + "-new"));
    measure(command ->
        command
            .getReleaseFormerNameBuilder()
            .setProjectId(projectId)
            .setOwnerLogin(name + "-org")
            .setName(name));
    measure(command -> command.getPutRescueNoticeBuilder().setUserId(userId));
    measure(command -> command.setDismissRescueNotices(userId));
    return costs;
  }

  @CanIgnoreReturnValue
  private long measure(Consumer<CatalogCommand.Builder> setKind) {
    Command.Builder command = Command.newBuilder();
    setKind.accept(command.getCatalogBuilder());
    return measure(command);
  }

  @CanIgnoreReturnValue
  private long measure(Command.Builder command) {
    return costs
        .measure(machine, store, command.setFormatVersion(FormatVersion.CURRENT).build())
        .getCatalog()
        .getId();
  }
}

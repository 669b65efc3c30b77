package dev.legate.core.rescue;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.FormatVersion;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Grant.Role;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Orphan;
import dev.legate.testsupport.ExpectedFailure;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class OrphanAuthorityTest {
  private static final String SITE = "frankfurt";

  /** Two competing promotions take one incarnation, so both histories count the same versions. */
  @Test
  @ExpectedFailure(
      journal = "bugs/competing-promotion-hides-revocation.md",
      message = "role after the revocation.*but was: ADMIN")
  void revocationCountsWhateverTheCatalogVersionOfTheOtherHistory() {
    WriteBuffer common = new WriteBuffer(new MemoryStore());
    applyCommand(common, Command.newBuilder().setJoinSites(JoinSites.newBuilder().addSites(SITE)));
    long userId = executeCommand(common, command -> command.getCreateUserBuilder().setLogin("ben"));
    long projectId =
        executeCommand(
            common,
            command -> command.getCreateProjectBuilder().setOwnerId(userId).setName("ledger"));
    long tokenId =
        executeCommand(
            common, command -> command.getCreateTokenBuilder().setUserId(userId).setHash("a"));
    WriteBuffer kept = new WriteBuffer(common);
    WriteBuffer lost = new WriteBuffer(common);
    executeCommand(
        kept, command -> command.getDeleteTokenBuilder().setUserId(userId).setId(tokenId));
    OrphanAuthority beforeEdit = new OrphanAuthority(openView(kept), buildOrphan(lost, userId));
    assertThat(beforeEdit.getRole(projectId)).isEqualTo(Role.NONE);

    executeCommand(
        lost,
        command -> command.getUpdateProjectBuilder().setId(projectId).setDescription("Edited"));

    assertThat(new OrphanAuthority(openView(kept), buildOrphan(lost, userId)).getRole(projectId))
        .as("role after the revocation")
        .isEqualTo(Role.NONE);
  }

  private static Orphan buildOrphan(WriteBuffer store, long userId) {
    return Orphan.newBuilder()
        .setSite(SITE)
        .setActor(Actor.newBuilder().setUserId(userId).setLogin("ben"))
        .setCatalogVersion(new CatalogView(openView(store)).getVersion())
        .build();
  }

  private static ProjectView openView(WriteBuffer store) {
    return new ProjectView(store, SITE, CATALOG_ID);
  }

  @CanIgnoreReturnValue
  private static long executeCommand(WriteBuffer store, Consumer<CatalogCommand.Builder> editor) {
    Command.Builder command = Command.newBuilder();
    editor.accept(command.getCatalogBuilder());
    return applyCommand(store, command);
  }

  /** Returns the ID that a catalog command created, or 0. */
  @CanIgnoreReturnValue
  private static long applyCommand(WriteBuffer store, Command.Builder command) {
    command.setFormatVersion(FormatVersion.CURRENT).setTimeMillis(1000);
    return requireAccepted(new ShardStateMachine(SITE, 0).apply(store, command.build()).result())
        .getCatalog()
        .getId();
  }
}

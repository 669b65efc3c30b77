package dev.legate.server.webhook;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.core.FormatVersion;
import dev.legate.core.LocalEntries;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.Authorization;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.server.webhook.proto.Webhook;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HookEditorsTest {
  private final Site frankfurt = new Site("frankfurt", new WriteBuffer(new MemoryStore()));
  private final Site bangalore = new Site("bangalore", new WriteBuffer(new MemoryStore()));
  private long userId;
  private long hookTokenId;
  private long unrelatedTokenId;

  @BeforeEach
  void createUser() {
    frankfurt.apply(
        Command.newBuilder()
            .setJoinSites(JoinSites.newBuilder().addSites("frankfurt").addSites("bangalore")));
    userId = executeAtPrimary(command -> command.getCreateUserBuilder().setLogin("asha"));
    hookTokenId = createToken(userId, "hook");
    unrelatedTokenId = createToken(userId, "unrelated");
    frankfurt.deliverTo(bangalore);
  }

  @Test
  void hookStaysActiveIfItsTokenIsRotatedAfterTheCut() {
    Webhook hook = editHookAtReplica(hookTokenId);
    deleteToken(userId, unrelatedTokenId);
    assertThat(findRevokedEditorAfterCut(hook)).isEmpty();

    deleteToken(userId, hookTokenId);

    assertThat(findRevokedEditorAfterCut(hook)).as("revoked editor after the rotation").isEmpty();
  }

  @Test
  void hookStaysActiveIfItsEditorIsSuspendedAfterTheCut() {
    Webhook hook = editHookAtReplica(hookTokenId);
    deleteToken(userId, unrelatedTokenId);
    assertThat(findRevokedEditorAfterCut(hook)).isEmpty();

    suspendUser();

    assertThat(findRevokedEditorAfterCut(hook)).isEmpty();
  }

  @Test
  void revocationOfItsTokenDuringTheCutDeactivatesTheHook() {
    Webhook hook = editHookAtReplica(hookTokenId);
    deleteToken(userId, hookTokenId);

    assertThat(findRevokedEditorAfterCut(hook)).contains("asha");
  }

  @Test
  void suspensionDuringTheCutDeactivatesTheHook() {
    Webhook hook = editHookAtReplica(hookTokenId);
    suspendUser();

    assertThat(findRevokedEditorAfterCut(hook)).contains("asha");
  }

  @Test
  void revocationOfTheIssuerOfItsProvisionalTokenDeactivatesTheHook() {
    Command.Builder command = Command.newBuilder().setActor(createActor(hookTokenId));
    command
        .getCatalogBuilder()
        .setProvisional(true)
        .getCreateTokenBuilder()
        .setUserId(userId)
        .setHash("provisional")
        .setIssuerId(hookTokenId);
    Webhook hook = editHookAtReplica(bangalore.apply(command));
    deleteToken(userId, hookTokenId);

    assertThat(findRevokedEditorAfterCut(hook)).contains("asha");
  }

  private Actor createActor(long tokenId) {
    return Actor.newBuilder()
        .setUserId(userId)
        .setLogin("asha")
        .setAuthorization(Authorization.newBuilder().setHolderId(userId).setCredentialId(tokenId))
        .build();
  }

  private Webhook editHookAtReplica(long tokenId) {
    Webhook hook =
        HookEditors.addEdit(Webhook.getDefaultInstance(), createActor(tokenId), bangalore.view());
    bangalore.apply(
        Command.newBuilder()
            .setWriteSetting(LocalEntries.putValue("hook", ByteString.copyFromUtf8("edited"))));
    return hook;
  }

  private Optional<String> findRevokedEditorAfterCut(Webhook hook) {
    bangalore.deliverTo(frankfurt);
    frankfurt.deliverTo(bangalore);
    return HookEditors.findRevokedEditor(hook, new CatalogView(bangalore.view()));
  }

  private void suspendUser() {
    executeAtPrimary(command -> command.getUpdateAccountBuilder().setId(userId).setSuspended(true));
  }

  private long createToken(long userId, String hash) {
    return executeAtPrimary(
        command -> command.getCreateTokenBuilder().setUserId(userId).setHash(hash));
  }

  private void deleteToken(long userId, long tokenId) {
    executeAtPrimary(command -> command.getDeleteTokenBuilder().setUserId(userId).setId(tokenId));
  }

  @CanIgnoreReturnValue
  private long executeAtPrimary(Consumer<CatalogCommand.Builder> editor) {
    Command.Builder command = Command.newBuilder();
    editor.accept(command.getCatalogBuilder());
    return frankfurt.apply(command);
  }

  private record Site(String name, WriteBuffer store) {
    ProjectView view() {
      return new ProjectView(store, name, CATALOG_ID);
    }

    /** Returns the ID that a catalog command created, or 0. */
    @CanIgnoreReturnValue
    long apply(Command.Builder command) {
      command.setFormatVersion(FormatVersion.CURRENT).setTimeMillis(1000);
      return requireAccepted(new ShardStateMachine(name, 0).apply(store, command.build()).result())
          .getCatalog()
          .getId();
    }

    void deliverTo(Site receiver) {
      List<ApplyRecord.Builder> deliveries = new ArrayList<>();
      view()
          .log()
          .scanMissing(
              receiver.view().log().getApplied(),
              logged ->
                  deliveries.add(
                      ApplyRecord.newBuilder().setSender(name).setEncodedRecord(logged.encoded())));
      deliveries.forEach(delivery -> receiver.apply(Command.newBuilder().setApplyRecord(delivery)));
    }
  }
}

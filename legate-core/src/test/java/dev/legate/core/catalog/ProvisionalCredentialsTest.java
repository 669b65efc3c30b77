package dev.legate.core.catalog;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.FormatVersion;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.LimitedReader;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.Authorization;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.SshKey;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.core.rescue.TestRescues;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProvisionalCredentialsTest {
  private static final long NOW_MILLIS = 1000;
  private static final long EXPIRY_MILLIS = Duration.ofDays(365).toMillis();

  private final Site frankfurt = new Site("frankfurt", new WriteBuffer(new MemoryStore()));
  private final Site bangalore = new Site("bangalore", new WriteBuffer(new MemoryStore()));
  private long userId;
  private long issuerId;

  @BeforeEach
  void createUser() {
    frankfurt.apply(
        Command.newBuilder()
            .setJoinSites(JoinSites.newBuilder().addSites("frankfurt").addSites("bangalore")));
    userId = execute(frankfurt, 0, it -> it.setCreateUser(Account.newBuilder().setLogin("asha")));
    issuerId = createToken(frankfurt, 0, "issuer");
    frankfurt.deliverTo(bangalore);
  }

  @Test
  void tokenLastsSevenDaysUntilItsAdoption() {
    createToken(bangalore, issuerId, "new");
    assertThat(bangalore.catalog().findToken("new").orElseThrow().getExpiresAtMillis())
        .isEqualTo(NOW_MILLIS + Duration.ofDays(7).toMillis());

    converge();

    assertThat(bangalore.catalog().findToken("new").orElseThrow().getExpiresAtMillis())
        .isEqualTo(EXPIRY_MILLIS);
  }

  @Test
  void chainOfTokensLastsSevenDaysUntilItsAdoption() {
    Authorization.Builder authorization =
        Authorization.newBuilder()
            .setHolderId(userId)
            .setCredentialId(createToken(bangalore, issuerId, "first"));
    Command.Builder command = Command.newBuilder();
    command.getActorBuilder().setUserId(userId).setAuthorization(authorization);
    command
        .getCatalogBuilder()
        .setProvisional(true)
        .getCreateTokenBuilder()
        .setUserId(userId)
        .setHash("second")
        .setExpiresAtMillis(EXPIRY_MILLIS);
    command.setFormatVersion(FormatVersion.CURRENT).setTimeMillis(Duration.ofDays(6).toMillis());
    requireAccepted(
        new ShardStateMachine("bangalore", 0).apply(bangalore.store(), command.build()).result());
    assertThat(bangalore.catalog().findToken("second").orElseThrow().getExpiresAtMillis())
        .isEqualTo(NOW_MILLIS + Duration.ofDays(7).toMillis());

    converge();

    assertThat(bangalore.catalog().findToken("second").orElseThrow().getExpiresAtMillis())
        .isEqualTo(EXPIRY_MILLIS);
  }

  @Test
  void revocationOfTheIssuerEndsTheWholeChainBeforeTheAdoption() {
    addKey(bangalore, createToken(bangalore, issuerId, "new"), "key");
    deleteToken(frankfurt, issuerId);

    frankfurt.deliverTo(bangalore);
    assertThat(bangalore.catalog().findToken("new")).isEmpty();
    assertThat(bangalore.catalog().findSshKey("key")).isEmpty();

    converge();
    assertThat(frankfurt.catalog().listTokens(userId)).isEmpty();
    assertThat(frankfurt.catalog().listSshKeys(userId)).isEmpty();
  }

  @Test
  void rescueRepeatsAWithdrawalAndIssuesNothing() {
    long tokenId = createToken(bangalore, issuerId, "withdrawn");
    bangalore.deliverTo(frankfurt);
    deleteToken(bangalore, tokenId);
    createToken(bangalore, issuerId, "orphaned");

    frankfurt.apply(TestRescues.buildRescue(bangalore.view(), frankfurt.view()));

    assertThat(frankfurt.catalog().listTokens(userId))
        .map(AccessToken::getHash)
        .containsExactly("issuer");
  }

  @Test
  void suspendedUsersTokenIsNotAdopted() {
    createToken(bangalore, issuerId, "new");
    UpdateAccount.Builder suspension = UpdateAccount.newBuilder().setId(userId).setSuspended(true);
    execute(frankfurt, 0, it -> it.setUpdateAccount(suspension));

    converge();

    assertThat(frankfurt.catalog().findToken("new")).isEmpty();
  }

  @Test
  void tokenFromASuspensionThatHasEndedIsNotAdopted() {
    UpdateAccount.Builder update = UpdateAccount.newBuilder().setId(userId);
    execute(frankfurt, 0, it -> it.setUpdateAccount(update.setSuspended(true)));
    createToken(bangalore, issuerId, "new");
    execute(frankfurt, 0, it -> it.setUpdateAccount(update.setSuspended(false)));

    converge();

    assertThat(frankfurt.catalog().findToken("new")).isEmpty();
  }

  @Test
  void keyThatThePrimaryHasDeletedMeanwhileIsNotAdopted() {
    addKey(bangalore, issuerId, "key");
    long id = addKey(frankfurt, issuerId, "key");
    execute(frankfurt, 0, it -> it.setDeleteSshKey(ProvisionalView.createId(userId, id)));

    converge();

    assertThat(frankfurt.catalog().findSshKey("key")).isEmpty();
  }

  @Test
  void withdrawalOutlastsAConcurrentAdoption() {
    long id = createToken(bangalore, issuerId, "new");
    bangalore.deliverTo(frankfurt);
    createToken(frankfurt, id, "child");
    deleteToken(bangalore, id);

    frankfurt.deliverTo(bangalore);
    assertThat(bangalore.catalog().findToken("new")).isEmpty();

    converge();
    assertThat(frankfurt.catalog().listTokens(userId))
        .map(AccessToken::getHash)
        .containsExactly("issuer");
  }

  @Test
  void keyThatBothSitesAddStaysThePrimarysAndEndsWhatTheOtherIssued() {
    createToken(bangalore, addKey(bangalore, issuerId, "key"), "child");
    long keptId = addKey(frankfurt, issuerId, "key");

    converge();

    assertThat(bangalore.catalog().listSshKeys(userId)).map(SshKey::getId).containsExactly(keptId);
    assertThat(bangalore.catalog().findToken("child")).isEmpty();
  }

  @Test
  void replicaCannotDeleteAnAdoptedToken() {
    assertThatThrownBy(() -> deleteToken(bangalore, issuerId)).hasMessageContaining("frankfurt");
  }

  @Test
  void backlogOfWithdrawalsBlocksNoRevocationAndIsAdoptedInStepsOfBoundedCost() {
    long otherId =
        execute(frankfurt, 0, it -> it.setCreateUser(Account.newBuilder().setLogin("ben")));
    long adoptedId = createToken(frankfurt, issuerId, "adopted");
    frankfurt.deliverTo(bangalore);
    for (int round = 0; round < 3; round++) {
      long runnerId = createToken(bangalore, issuerId, "runner" + round);
      for (int index = 0; index < 700; index++) {
        createToken(bangalore, runnerId, "job" + round + "/" + index);
      }
      deleteToken(bangalore, runnerId);
    }
    long leakedId = createToken(bangalore, issuerId, "leaked");
    createToken(bangalore, leakedId, "child");
    createToken(bangalore, issuerId, "kept");
    bangalore.deliverTo(frankfurt);

    execute(frankfurt, 0, it -> it.getCreateTokenBuilder().setUserId(otherId).setHash("other"));
    assertThatThrownBy(() -> createToken(frankfurt, leakedId, "early"))
        .hasMessageContaining("still adopting");
    deleteToken(frankfurt, leakedId);
    assertThat(frankfurt.catalog().findToken("child")).isEmpty();
    LimitedReader reader = new LimitedReader(frankfurt.store());
    execute(new Site("frankfurt", new WriteBuffer(reader)), 0, it -> it.setAdoptCredentials(true));
    assertThat(reader.getRowCount()).isLessThan(10_000);
    deleteToken(frankfurt, adoptedId);

    converge();
    assertThat(frankfurt.catalog().listTokens(userId))
        .map(AccessToken::getHash)
        .containsExactly("issuer", "kept");
    assertThat(frankfurt.catalog().findToken("other")).isPresent();
  }

  @Test
  void withdrawnKeyOfAnotherUserCanBeAddedAtOnce() {
    long otherId =
        execute(frankfurt, 0, it -> it.setCreateUser(Account.newBuilder().setLogin("ben")));
    long keyId = addKey(bangalore, issuerId, "key");
    bangalore.deliverTo(frankfurt);
    execute(frankfurt, 0, it -> it.setAdoptCredentials(true));
    execute(bangalore, 0, it -> it.setDeleteSshKey(ProvisionalView.createId(userId, keyId)));
    bangalore.deliverTo(frankfurt);

    execute(frankfurt, 0, it -> it.getAddSshKeyBuilder().setUserId(otherId).setFingerprint("key"));

    converge();
    assertThat(frankfurt.catalog().findSshKey("key")).map(SshKey::getUserId).contains(otherId);
  }

  private void converge() {
    bangalore.deliverTo(frankfurt);
    for (int step = 0; step < 3; step++) {
      execute(frankfurt, 0, it -> it.setAdoptCredentials(true));
    }
    frankfurt.deliverTo(bangalore);
    assertThat(List.of(frankfurt, bangalore))
        .noneMatch(site -> site.catalog().hasProvisionalCredentials());
    assertThat(bangalore.catalog().listTokens(userId))
        .isEqualTo(frankfurt.catalog().listTokens(userId));
    assertThat(bangalore.catalog().listSshKeys(userId))
        .isEqualTo(frankfurt.catalog().listSshKeys(userId));
  }

  @CanIgnoreReturnValue
  private long createToken(Site site, long credentialId, String hash) {
    AccessToken.Builder token =
        AccessToken.newBuilder()
            .setUserId(userId)
            .setHash(hash)
            .setIssuerId(credentialId)
            .setExpiresAtMillis(EXPIRY_MILLIS);
    return execute(site, credentialId, it -> it.setCreateToken(token));
  }

  @CanIgnoreReturnValue
  private long addKey(Site site, long credentialId, String fingerprint) {
    SshKey.Builder key =
        SshKey.newBuilder().setUserId(userId).setFingerprint(fingerprint).setIssuerId(credentialId);
    return execute(site, credentialId, it -> it.setAddSshKey(key));
  }

  private void deleteToken(Site site, long id) {
    execute(site, 0, it -> it.setDeleteToken(ProvisionalView.createId(userId, id)));
  }

  /** Runs a command as the user with {@code credentialId}, or without an actor if that is 0. */
  @CanIgnoreReturnValue
  private long execute(Site site, long credentialId, Consumer<CatalogCommand.Builder> editor) {
    Command.Builder command = Command.newBuilder();
    editor.accept(command.getCatalogBuilder().setProvisional(site.equals(bangalore)));
    if (credentialId != 0) {
      command.setActor(
          Actor.newBuilder()
              .setUserId(userId)
              .setAuthorization(
                  Authorization.newBuilder().setHolderId(userId).setCredentialId(credentialId)));
    }
    return site.apply(command);
  }

  private record Site(String name, WriteBuffer store) {
    ProjectView view() {
      return new ProjectView(store, name, CATALOG_ID);
    }

    CatalogView catalog() {
      return new CatalogView(view());
    }

    @CanIgnoreReturnValue
    long apply(Command.Builder command) {
      command.setFormatVersion(FormatVersion.CURRENT).setTimeMillis(NOW_MILLIS);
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

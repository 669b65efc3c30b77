package dev.legate.server.audit;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.LocalEntries;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Revocation;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.core.stream.ArrivalStamp;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RevokedWritesTest {
  private static final long SUSPENSION_MILLIS = 1_000_000;

  private final WriteBuffer store = new WriteBuffer(new MemoryStore());
  private final ShardStateMachine machine = new ShardStateMachine("frankfurt", 0);
  private final ProjectView catalogProject = new ProjectView(store, "frankfurt", CATALOG_ID);
  private final CatalogView catalog = new CatalogView(catalogProject);

  @Test
  void flagsWriteAfterSuspension() {
    assertThat(listFlagsOfWrite(Duration.ZERO, /* versionsBeforeArrival= */ 1))
        .containsExactly("user_suspended");
  }

  @Test
  void flagsWriteAfterSuspensionThatAFastClockStamped() {
    assertThat(listFlagsOfWrite(Duration.ofMinutes(10), /* versionsBeforeArrival= */ 1))
        .containsExactly("user_suspended");
  }

  @Test
  void omitsWriteThatThePrimaryHadReceived() {
    assertThat(listFlagsOfWrite(Duration.ofMinutes(10), /* versionsBeforeArrival= */ 0)).isEmpty();
  }

  @Test
  void oneSettingPublishesAllRevocationsThatAWriteMissed() {
    executeCommand(
        Command.newBuilder()
            .setJoinSites(JoinSites.newBuilder().addSites("frankfurt").addSites("bangalore")));
    List<Revocation> revocations =
        LongStream.of(8, 9, 10, 11, 12)
            .mapToObj(version -> Revocation.newBuilder().setCatalogVersion(version).build())
            .toList();
    ProjectRecord write =
        ProjectRecord.newBuilder().setProjectId(5).setOrigin("bangalore").setSequence(20).build();
    LocalMutation bound =
        new ConcurrentWrites(catalogProject)
            .planPublication(write, new ArrivalStamp(0, 11), revocations.subList(1, 5))
            .orElseThrow();

    executeCommand(Command.newBuilder().setWriteSetting(bound));

    assertThat(listPublishedVersions(write, revocations)).containsExactly(9L, 10L, 11L);
    assertThat(listPublishedVersions(write.toBuilder().setSequence(19).build(), revocations))
        .isEmpty();

    // Format 6 published each revocation by itself.
    executeCommand(
        Command.newBuilder()
            .setWriteSetting(
                LocalEntries.putValue(
                    "revocation-bound/5/8/bangalore/", LocalEntries.encodeCounter(20))));

    assertThat(listPublishedVersions(write, revocations)).containsExactly(8L, 9L, 10L, 11L);
  }

  private List<Long> listPublishedVersions(ProjectRecord write, List<Revocation> revocations) {
    ConcurrentWrites writes = new ConcurrentWrites(catalogProject);
    return revocations.stream()
        .filter(revocation -> writes.isUnknownAtRevocation(write, ArrivalStamp.NONE, revocation))
        .map(Revocation::getCatalogVersion)
        .toList();
  }

  /** Returns the flags of a replica's write whose time is a minute after a suspension. */
  private List<String> listFlagsOfWrite(Duration primaryClockOffset, int versionsBeforeArrival) {
    executeCommand(
        Command.newBuilder()
            .setJoinSites(JoinSites.newBuilder().addSites("frankfurt").addSites("bangalore")));
    long userId =
        executeCommand(
            toCommand(
                CatalogCommand.newBuilder().setCreateUser(Account.newBuilder().setLogin("ben"))));
    Project.Builder project = Project.newBuilder().setOwnerId(userId).setName("ledger");
    long projectId =
        executeCommand(toCommand(CatalogCommand.newBuilder().setCreateProject(project)));
    ProjectRecord write =
        ProjectRecord.newBuilder()
            .setProjectId(projectId)
            .setActor(Actor.newBuilder().setUserId(userId))
            .setCatalogVersion(catalog.getVersion())
            .setTimeMillis(SUSPENSION_MILLIS + 60_000)
            .build();
    UpdateAccount.Builder suspension = UpdateAccount.newBuilder().setId(userId).setSuspended(true);
    executeCommand(
        toCommand(CatalogCommand.newBuilder().setUpdateAccount(suspension))
            .setTimeMillis(SUSPENSION_MILLIS + primaryClockOffset.toMillis()));
    ArrivalStamp arrival = new ArrivalStamp(0, write.getCatalogVersion() + versionsBeforeArrival);
    return new RevokedWrites(catalog, new ConcurrentWrites(catalogProject))
        .listMissedRevocations(write, arrival).stream().map(Revocation::getReason).toList();
  }

  private static Command.Builder toCommand(CatalogCommand.Builder command) {
    return Command.newBuilder().setCatalog(command);
  }

  /** Returns the ID of the created entity, or 0. */
  @CanIgnoreReturnValue
  private long executeCommand(Command.Builder command) {
    return requireAccepted(machine.apply(store, command.build()).result()).getCatalog().getId();
  }
}

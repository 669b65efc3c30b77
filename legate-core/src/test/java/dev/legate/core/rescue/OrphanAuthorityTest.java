package dev.legate.core.rescue;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Grant.Role;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Orphan;
import dev.legate.core.site.Incarnations;
import dev.legate.core.stream.Streams;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two replicas are promoted without each other, and {@code lost} later rejoins {@code kept}. */
class OrphanAuthorityTest {
  private final TestSite founder = createCatalog("frankfurt");
  private final TestSite kept = createCatalog("bangalore");
  private final TestSite lost = createCatalog("austin");
  private final TestSite follower = createCatalog("sydney");
  private long userId;
  private long projectId;

  @BeforeEach
  void createProject() {
    founder.accept(
        Command.newBuilder()
            .setJoinSites(
                JoinSites.newBuilder()
                    .addAllSites(List.of(founder.name, kept.name, lost.name, follower.name))));
    userId = executeCommand(founder, command -> command.getCreateUserBuilder().setLogin("ben"));
    projectId =
        executeCommand(
            founder,
            command -> command.getCreateProjectBuilder().setOwnerId(userId).setName("ledger"));
    rotateToken(founder);
    List.of(kept, lost, follower).forEach(founder::deliverTo);
    promoteSite(kept, Incarnations.FIRST);
  }

  @ParameterizedTest
  @ValueSource(ints = {Incarnations.FIRST, Incarnations.FIRST + 1})
  void revocationCountsWhateverTheCatalogVersionOfTheOtherHistory(int lostIncarnation) {
    promoteSite(lost, lostIncarnation, follower);
    rotateToken(kept);
    long commonVersion = getVersion(founder);
    for (int index = 0; index < 5; index++) {
      String description = "Edit " + index;
      executeCommand(
          lost,
          command ->
              command.getUpdateProjectBuilder().setId(projectId).setDescription(description));
    }
    long revocationVersion = getVersion(kept);
    assertThat(revocationVersion).isStrictlyBetween(commonVersion, getVersion(lost));

    TestRescues.rescueSite(lost, kept);

    for (TestSite origin : List.of(lost, follower)) {
      assertThat(createAuthority(origin, commonVersion).getRole(projectId))
          .as("%s before the promotion", origin.name)
          .isEqualTo(Role.NONE);
      OrphanAuthority authority = createAuthority(origin, getVersion(lost));
      assertThat(authority.getRole(projectId)).as(origin.name).isEqualTo(Role.NONE);
      assertThat(authority.getMissedRevocationVersion(projectId)).isEqualTo(revocationVersion);
    }
    assertThat(createAuthority(kept, getVersion(kept)).getRole(projectId)).isEqualTo(Role.ADMIN);
  }

  @Test
  void revocationBeforeBothPromotionsDoesNotCount() {
    promoteSite(lost, Incarnations.FIRST);

    TestRescues.rescueSite(lost, kept);

    OrphanAuthority authority = createAuthority(lost, getVersion(lost));
    assertThat(authority.getRole(projectId)).isEqualTo(Role.ADMIN);
    assertThat(authority.getMissedRevocationVersion(projectId)).isZero();
  }

  private OrphanAuthority createAuthority(TestSite origin, long catalogVersion) {
    String stream = Streams.getNameOfIncarnation(origin.name, origin.incarnation);
    return new OrphanAuthority(
        kept.view(),
        Orphan.newBuilder()
            .setSite(origin.name)
            .setSequence(Streams.getBase(stream) + 2)
            .setActor(Actor.newBuilder().setUserId(userId).setLogin("ben"))
            .setCatalogVersion(catalogVersion)
            .build());
  }

  private void rotateToken(TestSite site) {
    long tokenId =
        executeCommand(
            site, command -> command.getCreateTokenBuilder().setUserId(userId).setHash(site.name));
    executeCommand(
        site, command -> command.getDeleteTokenBuilder().setUserId(userId).setId(tokenId));
  }

  private static void promoteSite(TestSite candidate, int incarnation, TestSite... survivors) {
    var term = TestFailovers.createTerm(candidate, incarnation);
    candidate.incarnation = incarnation;
    candidate.accept(TestFailovers.buildFence(term, survivors));
    candidate.accept(
        TestFailovers.buildPromotion(candidate, term, survivors)
            .setCatalogVersion(getVersion(candidate)));
  }

  private static TestSite createCatalog(String name) {
    TestSite site = new TestSite(name);
    site.projectId = CATALOG_ID;
    return site;
  }

  private static long getVersion(TestSite site) {
    return new CatalogView(site.view()).getVersion();
  }

  /** Returns the ID that the command created, or 0. */
  @CanIgnoreReturnValue
  private static long executeCommand(TestSite site, Consumer<CatalogCommand.Builder> editor) {
    Command.Builder command = Command.newBuilder();
    editor.accept(command.getCatalogBuilder());
    return site.accept(command).getCatalog().getId();
  }
}

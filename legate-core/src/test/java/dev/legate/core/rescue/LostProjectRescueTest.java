package dev.legate.core.rescue;

import static dev.legate.core.TestSite.formatId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.ProjectSpec;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.SiteState;
import dev.legate.core.site.Incarnations;
import dev.legate.core.site.SavedCopies;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the former primary {@code frankfurt} has the project, which {@code bangalore} recreates. */
class LostProjectRescueTest {
  private static final int SPEC_VERSION = 10;

  private final TestSite frankfurt = new TestSite("frankfurt");
  private final TestSite bangalore = new TestSite("bangalore");

  LostProjectRescueTest() {
    frankfurt.accept(
        Command.newBuilder()
            .setJoinSites(JoinSites.newBuilder().addSites("frankfurt").addSites("bangalore")));
    frankfurt.accept(frankfurt.buildPush("main", 1));
    frankfurt.accept(frankfurt.buildPush("main", 2));
    frankfurt.accept(frankfurt.buildPush("frankfurt/work", 3));
    bangalore.incarnation = Incarnations.FIRST;
    frankfurt.incarnation = Incarnations.FIRST + 1;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysAllBranches(boolean closed) {
    recreateProject(closed, SPEC_VERSION + 1);

    TestFailovers.admitSite(frankfurt, bangalore);

    assertThat(frankfurt.view().refs().list("refs/"))
        .extracting(RefState::getName, RefState::getObjectId, RefState::getVersion)
        .containsExactly(
            tuple("refs/heads/frankfurt/work", formatId(3), 1L),
            tuple("refs/heads/main", formatId(2), 2L));
    assertThat(frankfurt.view().isProtected("refs/heads/main")).isTrue();
    assertThat(frankfurt.view().isAdmitted(frankfurt.incarnation)).isTrue();
  }

  @Test
  void keepsTheDefaultBranchThatWasPushedAtTheNewPrimary() {
    recreateProject(/* closed= */ false, SPEC_VERSION + 1);
    bangalore.accept(bangalore.buildPush("main", 4));

    TestRescues.rescueSite(frankfurt, bangalore);

    assertThat(bangalore.view().refs().getObjectId("refs/heads/main")).isEqualTo(formatId(4));
    assertThat(bangalore.view().refs().getObjectId("refs/rescue/frankfurt/heads/main"))
        .isEqualTo(formatId(2));
  }

  @Test
  void recreatedProjectDoesNotMoveTheDefaultBranchOfTheOriginal() {
    recreateProject(/* closed= */ false, SPEC_VERSION + 1);
    TestRescues.rescueSite(frankfurt, bangalore);
    bangalore.accept(bangalore.buildPush("main", 4));
    frankfurt.incarnation = 0;

    TestRescues.rescueSite(bangalore, frankfurt);

    assertThat(frankfurt.view().refs().getObjectId("refs/heads/main")).isEqualTo(formatId(2));
    assertThat(frankfurt.view().refs().getObjectId("refs/rescue/bangalore/heads/main"))
        .isEqualTo(formatId(4));
  }

  @Test
  void keepsTheSavedCopyUntilTheRescueHasArrived() {
    recreateProject(/* closed= */ false, SPEC_VERSION + 1);
    TestRescues.rescueSite(frankfurt, bangalore);
    Command.Builder discard =
        Command.newBuilder().setDiscardHistory(frankfurt.view().log().getApplied());
    while (!frankfurt.apply(discard).hasRefusal()) {}

    frankfurt.accept(bangalore.buildDeliveries(frankfurt).getFirst());
    TestFailovers.settleSavedCopy(frankfurt);

    assertThat(SavedCopies.exists(frankfurt.view())).isTrue();
    assertThat(frankfurt.view().isAdmitted(frankfurt.incarnation)).isFalse();
  }

  @Test
  void projectThatFollowsTheAdmissionNamesTheSiteFromItsStart() {
    recreateProject(/* closed= */ false, SPEC_VERSION - 1);

    assertThat(bangalore.getOwner("frankfurt/work")).isEqualTo("frankfurt");
  }

  /** Writes the project's first record after the catalog has admitted {@code frankfurt}. */
  private void recreateProject(boolean closed, long admissionVersion) {
    ProjectSpec.Builder spec = ProjectSpec.newBuilder().setVersion(SPEC_VERSION).setClosed(closed);
    spec.getSitesBuilder()
        .setPrimary("bangalore")
        .addMembers(
            SiteState.newBuilder()
                .setName("frankfurt")
                .setAdmissionSequence(admissionVersion)
                .setIncarnation(frankfurt.incarnation))
        .addMembers(
            SiteState.newBuilder()
                .setName("bangalore")
                .setIndex(1)
                .setIncarnation(bangalore.incarnation));
    bangalore.accept(Command.newBuilder().setApplySpec(spec));
  }
}

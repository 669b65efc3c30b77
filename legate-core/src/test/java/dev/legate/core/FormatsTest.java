package dev.legate.core;

import static dev.legate.core.Formats.computeNextLevels;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.FormatLevels;
import java.util.List;
import org.junit.jupiter.api.Test;

class FormatsTest {
  private static final FormatLevels OLD = createLevels(6, 6, 6);
  private static final FormatLevels SUPPORTING = createLevels(7, 6, 6);
  private static final FormatLevels ACCEPTING = createLevels(7, 7, 6);
  private static final FormatLevels ACTIVE = createLevels(7, 7, 7);
  private static final FormatLevels UNKNOWN = FormatLevels.getDefaultInstance();

  @Test
  void primaryAcceptsAVersionOnlyOnceEverySiteSupportsIt() {
    assertThat(advancePrimary(OLD, 7, SUPPORTING, OLD)).isEqualTo(SUPPORTING);
    assertThat(advancePrimary(OLD, 7, SUPPORTING, UNKNOWN)).isEqualTo(SUPPORTING);
    assertThat(advancePrimary(OLD, 6, SUPPORTING, SUPPORTING)).isEqualTo(OLD);
    assertThat(advancePrimary(OLD, 7, SUPPORTING, SUPPORTING)).isEqualTo(ACCEPTING);
  }

  @Test
  void primaryWritesAVersionOnlyOnceEverySiteAcceptsIt() {
    assertThat(advancePrimary(ACCEPTING, 7, ACCEPTING, SUPPORTING)).isEqualTo(ACCEPTING);
    assertThat(advancePrimary(ACCEPTING, 7, ACCEPTING, ACCEPTING)).isEqualTo(ACTIVE);
    assertThat(advancePrimary(ACCEPTING, 7)).isEqualTo(ACTIVE);
  }

  @Test
  void replicaFollowsThePrimaryAsFarAsItsOwnNodesPermit() {
    assertThat(advanceReplica(OLD, 7, SUPPORTING)).isEqualTo(SUPPORTING);
    assertThat(advanceReplica(SUPPORTING, 6, ACCEPTING)).isEqualTo(OLD);
    assertThat(advanceReplica(SUPPORTING, 7, ACCEPTING)).isEqualTo(ACCEPTING);
    assertThat(advanceReplica(ACCEPTING, 7, ACCEPTING)).isEqualTo(ACCEPTING);
    assertThat(advanceReplica(OLD, 7, ACTIVE)).isEqualTo(ACTIVE);
  }

  @Test
  void restoredPrimaryFollowsAnySiteThatIsAhead() {
    assertThat(advancePrimary(OLD, 7, ACTIVE, UNKNOWN)).isEqualTo(ACTIVE);
  }

  @Test
  void reportOfARestoredSiteLowersNothing() {
    assertThat(advancePrimary(ACTIVE, 7, OLD)).isEqualTo(ACTIVE);
    assertThat(advanceReplica(ACTIVE, 7, OLD)).isEqualTo(ACTIVE);
  }

  private static FormatLevels advancePrimary(
      FormatLevels own, int supported, FormatLevels... peers) {
    return computeNextLevels(own, supported, /* isPrimary= */ true, List.of(peers));
  }

  private static FormatLevels advanceReplica(
      FormatLevels own, int supported, FormatLevels primary) {
    return computeNextLevels(own, supported, /* isPrimary= */ false, List.of(primary));
  }

  private static FormatLevels createLevels(int supported, int accepted, int active) {
    return FormatLevels.newBuilder()
        .setSupported(supported)
        .setAccepted(accepted)
        .setActive(active)
        .build();
  }
}

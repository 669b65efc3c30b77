package dev.legate.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ProjectState;
import dev.legate.core.proto.Refusal.Code;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Format 3 read these patterns literally, so their rules reserved no name for the primary. */
class UpgradedProtectionTest extends TwoSiteFixture {
  @ParameterizedTest
  @ValueSource(strings = {"release/v?", "release/v[0-9]", "release/**/v1"})
  void primaryTakesOverTheBranchesOfAStoredPattern(String pattern) {
    Command.Builder grant = Command.newBuilder();
    grant.getGrantLeaseBuilder().setScope("refs/heads/release").setSite(bangalore.name);
    frankfurt.accept(grant);
    frankfurt.deliverTo(bangalore);
    bangalore.accept(bangalore.buildPush("release/v1", 2));
    bangalore.deliverTo(frankfurt);
    List.of(frankfurt, bangalore).forEach(site -> storeRule(site, pattern));

    frankfurt.reconcileLeases(bangalore);

    assertThat(List.of("release/v1", "release/v2"))
        .map(bangalore::getOwner)
        .containsOnly(frankfurt.name);
    bangalore.expectRefusal(bangalore.buildPush("release/v1", 3), Code.NOT_OWNER);
  }

  private static void storeRule(TestSite site, String pattern) {
    ProjectState.Builder state = site.view().state().toBuilder();
    state.addProtectionRulesBuilder().setPattern(pattern);
    WriteBuffer buffer = new WriteBuffer(site.store);
    new MutableTables(buffer, TestSite.PROJECT_ID).put(ProjectView.STATE, Key.EMPTY, state.build());
    buffer.writeTo(site.store);
  }
}

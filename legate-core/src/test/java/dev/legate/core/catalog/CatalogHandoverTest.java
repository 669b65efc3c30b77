package dev.legate.core.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.FormatVersion;
import dev.legate.core.Outcome;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.HandOver;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Term;
import dev.legate.core.site.Terms;
import dev.legate.core.stream.LoggedRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatalogHandoverTest {
  private final Map<String, MemoryStore> stores =
      Map.of("frankfurt", new MemoryStore(), "bangalore", new MemoryStore());

  @Test
  void versionGrowsAndBothSitesAgreeOnWhoSendsTheEmailOfEachVersion() {
    execute(
        "frankfurt",
        Command.newBuilder()
            .setJoinSites(JoinSites.newBuilder().addSites("frankfurt").addSites("bangalore")));
    Map<Long, String> primariesByVersion = new LinkedHashMap<>();
    long userId = 0;
    String primary = "frankfurt";
    for (int round = 0; round < 4; round++) {
      String target = primary.equals("frankfurt") ? "bangalore" : "frankfurt";
      Command.Builder creation = Command.newBuilder();
      creation.getCatalogBuilder().getCreateUserBuilder().setLogin("user" + round);
      userId = execute(primary, creation).getCatalog().getId();
      deliverRecords(primary, target);
      primariesByVersion.put(getCatalog(primary).getVersion(), primary);
      ProjectView view = getView(primary);
      Term term = Terms.createNext(view.getTerm(), view.findSite(target).orElseThrow());
      execute(
          primary,
          Command.newBuilder()
              .setHandOver(
                  HandOver.newBuilder().setTerm(term).addAllMembers(view.state().getSitesList())));
      // This record is concurrent with the handover.
      execute(
          target,
          Command.newBuilder()
              .setWriteSetting(LocalMutation.newBuilder().setKey("test/0/" + round)));
      deliverRecords(primary, target);
      execute(target, Command.newBuilder().setFinishSwitchover(term));
      deliverRecords(target, primary);
      assertThat(getCatalog(primary).getVersion()).isEqualTo(getCatalog(target).getVersion());
      primary = target;
    }

    assertThat(List.copyOf(primariesByVersion.keySet())).hasSize(4).isSorted();
    for (String site : stores.keySet()) {
      for (Map.Entry<Long, String> entry : primariesByVersion.entrySet()) {
        assertThat(getCatalog(site).getHomeSite(userId, entry.getKey()))
            .isEqualTo(entry.getValue());
      }
    }
  }

  private void deliverRecords(String sender, String receiver) {
    List<LoggedRecord> records = new ArrayList<>();
    getView(sender).log().scanMissing(getView(receiver).log().getApplied(), records::add);
    for (LoggedRecord logged : records) {
      execute(
          receiver,
          Command.newBuilder()
              .setApplyRecord(
                  ApplyRecord.newBuilder().setSender(sender).setEncodedRecord(logged.encoded())));
    }
  }

  @CanIgnoreReturnValue
  private CommandResult execute(String site, Command.Builder command) {
    MemoryStore store = requireNonNull(stores.get(site));
    WriteBuffer buffer = new WriteBuffer(store);
    Outcome outcome =
        new ShardStateMachine(site, 0)
            .apply(buffer, command.setFormatVersion(FormatVersion.CURRENT).build());
    buffer.writeTo(store);
    return RefusedException.requireAccepted(outcome.result());
  }

  private ProjectView getView(String site) {
    return new ProjectView(requireNonNull(stores.get(site)), site, ProjectView.CATALOG_ID);
  }

  private CatalogView getCatalog(String site) {
    return new CatalogView(getView(site));
  }
}

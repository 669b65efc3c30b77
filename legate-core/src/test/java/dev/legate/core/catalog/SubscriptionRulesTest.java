package dev.legate.core.catalog;

import static dev.legate.core.proto.SubscriptionMode.READ_ONLY;
import static dev.legate.core.proto.SubscriptionMode.READ_WRITE;
import static dev.legate.core.proto.SubscriptionMode.UNSUBSCRIBED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.FormatVersion;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.EditSubscription;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.core.proto.SubscriptionRule;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubscriptionRulesTest {
  private final MemoryStore store = new MemoryStore();
  private final SubscriptionView view =
      new SubscriptionView(new ProjectView(store, "frankfurt", ProjectView.CATALOG_ID));

  @BeforeEach
  void createCatalog() {
    apply(
        Command.newBuilder()
            .setJoinSites(JoinSites.newBuilder().addSites("frankfurt").addSites("austin")));
  }

  @Test
  void mostSpecificPatternDecidesWhateverItsLetterCase() {
    edit(READ_ONLY, "ACME/*");
    edit(READ_WRITE, "acme/Web");
    edit(UNSUBSCRIBED, "*", "acme/secret");

    assertThat(getMode("Acme", "web")).isEqualTo(READ_WRITE);
    assertThat(getMode("Acme", "api")).isEqualTo(READ_ONLY);
    assertThat(getMode("Acme", "secret")).isEqualTo(UNSUBSCRIBED);
    assertThat(getMode("acme-labs", "web")).isEqualTo(UNSUBSCRIBED);
  }

  @Test
  void exclusionEndsWithTheSubscriptionThatCoversIt() {
    edit(READ_WRITE, "acme");
    edit(UNSUBSCRIBED, "acme/secret", "*");

    edit(UNSUBSCRIBED, "acme");

    assertThat(view.listRules("austin")).map(SubscriptionRule::getPattern).containsExactly("*");
  }

  @Test
  void rulesFollowARenamedUser() {
    Command.Builder command = Command.newBuilder();
    command.getCatalogBuilder().getCreateUserBuilder().setLogin("Asha");
    long userId = apply(command).getCatalog().getId();
    edit(READ_ONLY, "asha", "asha/notes", "ashar");

    command.getCatalogBuilder().getUpdateAccountBuilder().setId(userId).setLogin("Rao");
    apply(command);

    assertThat(view.listRules("austin"))
        .map(SubscriptionRule::getPattern)
        .containsExactly("*", "ashar", "rao", "rao/notes");
  }

  @Test
  void repeatWritesNoRecord() {
    assertThat(edit(READ_WRITE, "*").getSequence()).isZero();
    assertThat(view.hasRules("austin")).isFalse();
    assertThat(edit(UNSUBSCRIBED, "*", "acme").getSequence()).isPositive();

    assertThat(edit(UNSUBSCRIBED, "*", "acme").getSequence()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a*", "*/web", "acme/", "acme/web.git", "a/b/c", "acme web", "Äcme"})
  void invalidPatternChangesNothing(String pattern) {
    assertThat(edit(UNSUBSCRIBED, "*", pattern).getRefusal().getCode()).isEqualTo(Code.INVALID);
    assertThat(view.hasRules("austin")).isFalse();
  }

  private SubscriptionMode getMode(String owner, String name) {
    return view.getMode("austin", Project.newBuilder().setOwnerLogin(owner).setName(name).build());
  }

  @CanIgnoreReturnValue
  private CommandResult edit(SubscriptionMode mode, String... patterns) {
    return apply(
        Command.newBuilder()
            .setEditSubscription(
                EditSubscription.newBuilder()
                    .setSite("austin")
                    .addAllPatterns(List.of(patterns))
                    .setMode(mode)));
  }

  @CanIgnoreReturnValue
  private CommandResult apply(Command.Builder command) {
    WriteBuffer buffer = new WriteBuffer(store);
    CommandResult result =
        new ShardStateMachine("frankfurt", 0)
            .apply(buffer, command.setFormatVersion(FormatVersion.CURRENT).build())
            .result();
    buffer.writeTo(store);
    return result;
  }
}

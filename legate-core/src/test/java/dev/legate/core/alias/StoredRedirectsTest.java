package dev.legate.core.alias;

import static dev.legate.core.TestSite.formatId;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.legate.core.LocalEntries;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Refusal.Code;
import org.junit.jupiter.api.Test;

/** Redirects that formats 4 and 5 stored in a site's settings. */
class StoredRedirectsTest extends AliasFixture {
  @Test
  void redirectToAReusedNameStartsWithItsUsersCreation() {
    bangalore.accept(bangalore.buildPush("bangalore/fix", 2));
    bangalore.accept(bangalore.buildPush("bangalore/fix", 0));
    storeRedirect("refs/heads/bangalore/fix");
    assertThat(new AliasView(bangalore.view(), ASHA.getUserId()).listAliases())
        .as("before its push")
        .isEmpty();

    push(bangalore, ASHA, "bangalore/fix", 3);

    assertThat(getVisibleId(bangalore, ASHA, "fix")).isEqualTo(formatId(3));
  }

  @Test
  void redirectKeepsGuardingItsNameUntilItIsDismissed() {
    storeRedirect("refs/heads/bangalore/fix 1");
    push(bangalore, ASHA, "bangalore/fix", 2);
    push(frankfurt, BEN, "fix", 3);
    finishClaims();

    push(bangalore, ASHA, "fix", 4);
    assertThat(listBranches(bangalore)).containsEntry("bangalore/fix", 4).containsEntry("fix", 3);

    push(bangalore, ASHA, "fix", 0);
    bangalore.expectRefusal(buildPush(bangalore, ASHA, "fix", 5), Code.CONFLICT);

    bangalore.accept(Command.newBuilder().setActor(ASHA).setDismissAlias("refs/heads/fix"));
    assertThat(getVisibleId(bangalore, ASHA, "fix")).isEqualTo(formatId(3));
  }

  @Test
  void redirectYieldsToABranchThatItsUserCreatedSince() {
    storeRedirect("refs/heads/bangalore/fix 1");
    push(bangalore, ASHA, "bangalore/fix", 2);
    push(frankfurt, ASHA, "fix", 3);
    exchangeRecords();

    assertThat(getVisibleId(bangalore, ASHA, "fix")).isEqualTo(formatId(3));
  }

  private void storeRedirect(String value) {
    bangalore.accept(
        Command.newBuilder()
            .setWriteSetting(
                LocalEntries.putValue(
                    "redirect/%d/refs/heads/fix".formatted(ASHA.getUserId()),
                    ByteString.copyFromUtf8(value))));
  }
}

package dev.legate.server.browse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitInfoTest {
  @ParameterizedTest
  @CsvSource({
    "1700000000 +0530, 1700000000",
    "1700000000 +9999, 1700000000",
    "4102444800 +0000, 4102444800",
    "1790000000000 +0000, 0",
    "31556889864403199 +0000, 0",
    "1790000000000000000 +0000, 0",
    "99999999999999999999999 +0000, 0",
    "-1790000000000000000 +0000, 0",
    "yesterday +0000, 0",
    "'', 0"
  })
  void keepsNameAndReplacesTimeOutOfRangeWithEpoch(String date, long expectedSeconds) {
    String text =
        "tree %1$s\nauthor Asha <a@example.com> %2$s\ncommitter Asha <a@example.com> %2$s\n\nFix\n"
            .formatted(ObjectId.zeroId().name(), date);

    CommitInfo commit = CommitInfo.from(RevCommit.parse(text.getBytes(UTF_8)));

    assertThat(List.of(commit.author(), commit.committer()))
        .containsOnly(
            new CommitInfo.Signature(
                "Asha", "a@example.com", Instant.ofEpochSecond(expectedSeconds)));
  }
}

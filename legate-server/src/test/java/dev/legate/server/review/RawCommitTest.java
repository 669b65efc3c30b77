package dev.legate.server.review;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.revwalk.RevCommit;
import org.junit.jupiter.api.Test;

class RawCommitTest {
  private static final ObjectId TREE = ObjectId.fromString("1".repeat(40));
  private static final ObjectId PARENT = ObjectId.fromString("2".repeat(40));
  private static final String START =
      "tree %s\nparent %s\nauthor  Jörg.  <j@example.com> 1 -0000\n"
          .formatted(TREE.name(), PARENT.name());
  private static final String END = "encoding ISO-8859-1\nchange-id xyz\n\nGrüße\r\nno newline ";
  private static final PersonIdent COMMITTER =
      new PersonIdent("Zoë", "z@example.com", Instant.EPOCH, ZoneOffset.UTC);

  private final RawCommit commit =
      new RawCommit(
          RevCommit.parse(
              (START + "committer C <c@example.com> 1 +0000\ngpgsig begin\n \n end\n" + END)
                  .getBytes(ISO_8859_1)));

  @Test
  void copyChangesOnlyTheCommitterAndDropsTheSignature() {
    assertThat(commit.formatCopy(TREE, List.of(PARENT), COMMITTER))
        .asString(ISO_8859_1)
        .isEqualTo(START + "committer Zoë <z@example.com> 0 +0000\n" + END);
  }

  @Test
  void newMessageConvertsTheAuthorToUtf8() {
    assertThat(commit.formatWithMessage(TREE, PARENT, COMMITTER, "二\n"))
        .asString(UTF_8)
        .isEqualTo(START + "committer Zoë <z@example.com> 0 +0000\n\n二\n");
  }
}

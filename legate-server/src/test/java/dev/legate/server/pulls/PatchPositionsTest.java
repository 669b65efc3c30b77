package dev.legate.server.pulls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.CommentAnchor.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PatchPositionsTest {
  private final PatchPositions patch =
      new PatchPositions(
          """
          @@ -1,2 +1,3 @@
           a
          +b
           c
          @@ -9 +10 @@
          -y
          \\ No newline at end of file
          +z
          """);

  @ParameterizedTest
  @CsvSource({"1, NEW, 1", "2, NEW, 2", "3, NEW, 3", "5, OLD, 9", "7, NEW, 10"})
  void positionsCountEveryRowAfterTheFirstHeader(int position, Side side, int line) {
    assertThat(patch.findLine(position))
        .contains(CommentAnchor.newBuilder().setSide(side).setLine(line).build());
    assertThat(patch.findPosition(side, line)).hasValue(position);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 4, 6, 8})
  void headersAndMarkersAreNotLines(int position) {
    assertThat(patch.findLine(position)).isEmpty();
  }

  @Test
  void excerptStartsAtItsOwnHunk() {
    assertThat(patch.formatExcerpt(5)).isEqualTo("@@ -9 +10 @@\n-y");
  }
}

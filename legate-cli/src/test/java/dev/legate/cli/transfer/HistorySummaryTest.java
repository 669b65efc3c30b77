package dev.legate.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistorySummaryTest {
  @ParameterizedTest
  @CsvSource({
    "Fixes #3 and (#41), 41",
    "Closes: #123456, 123456",
    "Use the color #333333 or #0ab or #000, 0",
    "See other/app#900 and &#169;, 0",
    "Fixes #99999999999999, 0"
  })
  void findsHighestMentionedNumber(String message, int expected) {
    assertThat(HistorySummary.findLastMentionedNumber(message)).isEqualTo(expected);
  }
}

package dev.legate.server.git;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefFormatTest {
  @ParameterizedTest
  @ValueSource(strings = {"a.lock", "a.lock/b", "a/.b", "a..b", "a b", "a\tb"})
  void refusesNamesThatGitRefuses(String branch) {
    assertThat(RefFormat.isValidName("refs/heads/" + branch)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.locks/b", "lock/b", "a./b", "é"})
  void acceptsNamesThatGitAccepts(String branch) {
    assertThat(RefFormat.isValidName("refs/heads/" + branch)).isTrue();
  }
}

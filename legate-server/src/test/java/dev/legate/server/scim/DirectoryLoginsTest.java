package dev.legate.server.scim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectoryLoginsTest {
  @ParameterizedTest
  @CsvSource({
    "Asha.Rao@example.com, Asha.Rao",
    "CORP\\asha, asha",
    "josé.o’neil@example.com, jose.o-neil",
    "asha_example.com#EXT#@tenant.example, asha_example.com-EXT",
    "a..b.lock, a-b-lock",
    "_svc., svc",
    "王伟, user",
    "aaaaaaaaaabbbbbbbbbbccccccccccdddddddd.eee, aaaaaaaaaabbbbbbbbbbccccccccccdddddddd"
  })
  void derivesAValidLogin(String userName, String expectedLogin) {
    assertThat(DirectoryLogins.deriveLogin(userName)).isEqualTo(expectedLogin);
  }
}

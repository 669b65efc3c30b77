package dev.legate.cli.transfer.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UserMapTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Zoë Roy asha",
        "\uFEFFzoë roy\t@asha # Left\r\n\r\n",
        "Zoë Roy = asha",
        "\"Zoë Roy\",\"asha\""
      })
  void readsALineAsPeopleWriteIt(String text) throws IOException {
    assertThat(readMap(text).findLogin("", "ZOË ROY")).contains("asha");
  }

  @Test
  void namesTheLineOfAnError() {
    assertThatThrownBy(() -> readMap("octo asha\nocto\n"))
        .hasMessageContaining(":2: expected OLD_ACCOUNT LOGIN");
    assertThatThrownBy(() -> readMap("octo asha\nOcto ben\n"))
        .hasMessageContaining(":2: Octo is mapped to both asha and ben");
  }

  private UserMap readMap(String text) throws IOException {
    return UserMap.read(Files.writeString(directory.resolve("users"), text));
  }
}

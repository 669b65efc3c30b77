package dev.legate.core.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.core.RefusedException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AssetNamesTest {
  @ParameterizedTest
  @CsvSource({
    "My App (1).zip, My.App.1.zip",
    "app_1.0+b@x-y.tar.gz, app_1.0+b@x-y.tar.gz",
    "SHA256SUMS, SHA256SUMS",
    ".env, default.env",
    "(notes), default.notes",
    "説明 書.pdf, 説明 書.pdf"
  })
  void normalizesName(String name, String expected) {
    assertThat(AssetNames.normalizeName(name)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "..", "a/b", "a\\b", "a\nb"})
  void refusesWhatIsNoFileName(String name) {
    assertThatThrownBy(() -> AssetNames.normalizeName(name)).isInstanceOf(RefusedException.class);
  }
}

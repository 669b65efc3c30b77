package dev.legate.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.cli.catalog.ProjectName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportSourcesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "https://example.com/acme/app.git, , acme/app",
    "git@example.com:acme/tools/app.git/, , acme/tools-app",
    "ssh://example.com:29418/platform/app, acme, acme/app"
  })
  void derivesProjectName(String url, String owner, String expected) throws IOException {
    var sources = new ImportSources(owner);
    sources.add(url);

    assertThat(sources.toList())
        .extracting(ImportSources.Source::formatProject)
        .containsExactly(expected);
  }

  @Test
  void readsListAsWindowsSavesIt() throws IOException {
    var sources = new ImportSources(null);
    sources.addList(
        Files.writeString(
            directory.resolve("list"),
            "\uFEFFhttps://example.com/a/b\r\n\r\n# Later\r\n https://example.com/c\tacme/c \r\n"));

    assertThat(sources.toList())
        .extracting(ImportSources.Source::formatProject)
        .containsExactly("a/b", "acme/c");
  }

  @Test
  void ignoresTrailingComments() throws IOException {
    var sources = new ImportSources(null);
    sources.addList(
        Files.writeString(
            directory.resolve("list"),
            "https://example.com/a/b #large\nhttps://example.com/c acme/c # renamed\n"));

    assertThat(sources.toList())
        .extracting(ImportSources.Source::formatProject)
        .containsExactly("a/b", "acme/c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"%s\" acme/app # \"x\"", "%s\tacme/app", "%s acme/app # x"})
  void readsDirectoryWithSpaces(String format) throws IOException {
    Path source = Files.createDirectory(directory.resolve("Billing  Service"));
    var sources = new ImportSources(null);
    sources.addList(
        Files.writeString(directory.resolve("list"), format.replace("%s", source.toString())));

    assertThat(sources.toList())
        .containsExactly(
            new ImportSources.Source(source.toString(), ProjectName.parse("acme/app")));
  }

  @Test
  void refusesLineWithTwoReadings() throws IOException {
    Files.createDirectory(directory.resolve("old"));
    Path source = Files.createDirectories(directory.resolve("old acme/app"));
    Path list = Files.writeString(directory.resolve("list"), source.toString());

    assertThatThrownBy(() -> new ImportSources(null).addList(list))
        .hasMessageContainingAll("list:1", "double quotes");
  }

  @Test
  void refusesCollidingNamesWithoutShowingCredentials() throws IOException {
    Path list =
        Files.writeString(
            directory.resolve("list"),
            "https://ada:secret@example.com/a/b/c\nhttps://example.com/a/B-c\n");

    assertThatThrownBy(() -> new ImportSources(null).addList(list))
        .hasMessageContainingAll("list:2", "would both become")
        .hasMessageNotContaining("secret");
  }
}

package dev.legate.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import dev.legate.cli.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The connection and output options of every REST subcommand. Declare it as {@code @Mixin private
 * final ClientOptions options = new ClientOptions();}.
 */
public final class ClientOptions {
  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec spec;

  @Option(
      names = "--url",
      paramLabel = "URL",
      defaultValue = "${env:LEGATE_URL}",
      description = "URL of the site. Default: LEGATE_URL.")
  private @Nullable URI url;

  // There is no --token, because process arguments are visible to other users.
  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "File that contains the access token. Default: the token in LEGATE_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(names = "--json", description = "Print the response as JSON.")
  private boolean json;

  public RestClient createClient() {
    return new RestClient(getUrl(), readToken());
  }

  public URI getUrl() {
    if (url == null) {
      throw new CommandException("No site URL: set LEGATE_URL or pass --url");
    }
    if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("(?i)https?")) {
      throw new CommandException("The site URL must be http(s)://HOST[:PORT], but is " + url);
    }
    return url;
  }

  public String readToken() {
    String text;
    try {
      text = tokenFile == null ? System.getenv("LEGATE_TOKEN") : Files.readString(tokenFile);
    } catch (IOException e) {
      throw new CommandException("Cannot read --token-file %s: %s".formatted(tokenFile, e), e);
    }
    if (text == null || text.isBlank()) {
      throw new CommandException("No access token: set LEGATE_TOKEN or pass --token-file");
    }
    String token = text.replace("\uFEFF", "").strip();
    if (!CharMatcher.inRange('!', '~').matchesAllOf(token)) {
      throw new CommandException("The access token contains whitespace or non-ASCII characters");
    }
    return token;
  }

  public boolean isJson() {
    return json;
  }

  public PrintWriter getOut() {
    return Objects.requireNonNull(spec).commandLine().getOut();
  }

  /** Returns the writer for progress and warnings, which must not mix with JSON output. */
  public PrintWriter getErr() {
    return Objects.requireNonNull(spec).commandLine().getErr();
  }

  /** Prints {@code response} under {@code --json}, and otherwise {@code summary}. */
  public void printResult(JsonNode response, String summary) {
    if (json) {
      printJson(response);
    } else {
      getOut().println(summary);
      if (response.has("lacking_sites")) {
        getErr().println(response.path("message").asText());
      }
    }
  }

  /** Prints {@code response} under {@code --json}, and otherwise a row for each of its items. */
  public void printTable(JsonNode response, Column... columns) {
    if (json) {
      printJson(response);
      return;
    }
    TextTable table =
        new TextTable(Arrays.stream(columns).map(Column::heading).toArray(String[]::new));
    for (JsonNode item : response.isArray() ? response : List.of(response)) {
      table.addRow(Arrays.stream(columns).map(column -> column.formatter().apply(item)).toArray());
    }
    table.print(getOut());
  }

  private void printJson(JsonNode response) {
    getOut()
        .println(
            response.isMissingNode() ? "{}" : TerminalText.escapeJson(response.toPrettyString()));
  }
}

package dev.legate.cli.catalog;

import static dev.legate.cli.client.RestClient.encode;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.ClientOptions;
import dev.legate.server.config.Units;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate project disconnected-merges} commands. */
@Command(
    name = "disconnected-merges",
    description = {
      "Show or change whether a merge to a protected branch may omit disconnected sites.",
      "Such a merge can miss a failing status, a thread or a veto. A TARGET is OWNER/NAME or an organization."
    })
final class DisconnectedMergesCommand {
  private static final String TARGET_LABEL = "TARGET";

  static final class DurationConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return Units.parseDuration(text);
    }
  }

  @Command(name = "show", description = "Show the setting.")
  void showSetting(
      @Mixin ClientOptions options, @Parameters(paramLabel = TARGET_LABEL) String target) {
    printSetting(options, options.createClient().get(toPath(target)));
  }

  @Command(name = "allow", description = "Allow merges during a cut.")
  void allowMerges(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = TARGET_LABEL) String target,
      @Option(
              names = "--for",
              paramLabel = "TIME",
              converter = DurationConverter.class,
              description = "How long, such as 8h. Default: without expiry.")
          Optional<Duration> lifetime) {
    Map<String, Object> body = new HashMap<>(Map.of("allowed", true));
    lifetime.ifPresent(value -> body.put("expires_at", Instant.now().plus(value).toString()));
    printSetting(options, options.createClient().put(toPath(target), body));
  }

  @Command(name = "refuse", description = "Refuse merges during a cut, which is the default.")
  void refuseMerges(
      @Mixin ClientOptions options, @Parameters(paramLabel = TARGET_LABEL) String target) {
    printSetting(options, options.createClient().put(toPath(target), Map.of("allowed", false)));
  }

  private static void printSetting(ClientOptions options, JsonNode setting) {
    JsonNode organization = setting.path("organization");
    options.printResult(
        setting,
        organization.path("allowed").asBoolean()
            ? "Merges during a cut are %s by the organization, and %s by the project."
                .formatted(describeSetting(organization), describeSetting(setting))
            : "Merges during a cut are %s.".formatted(describeSetting(setting)));
  }

  private static String describeSetting(JsonNode setting) {
    if (!setting.path("allowed").asBoolean()) {
      return "refused";
    }
    return setting.hasNonNull("expires_at")
        ? "allowed until " + setting.path("expires_at").asText()
        : "allowed";
  }

  private static String toPath(String target) {
    if (!target.contains("/")) {
      return "/api/legate/v1/orgs/%s/disconnected-merges".formatted(encode(target));
    }
    ProjectName name = ProjectName.parse(target);
    return "/api/legate/v1/repos/%s/%s/disconnected-merges"
        .formatted(encode(name.owner()), encode(name.name()));
  }
}

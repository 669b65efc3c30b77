package dev.legate.cli.catalog;

import static dev.legate.cli.client.RestClient.encode;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.Column;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.TerminalText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate ruleset} commands. */
@Command(name = "ruleset", description = "Manage the rules that cover an organization's projects.")
public final class RulesetCommand {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Command(name = "list", description = "List an organization's rulesets.")
  void listRulesets(
      @Mixin ClientOptions options, @Parameters(paramLabel = "ORG") String organization) {
    options.printTable(
        options.createClient().getAllPages(getListPath(organization)),
        Column.of("NAME", "/name"),
        Column.of("TARGET", "/target"),
        Column.of("ENFORCEMENT", "/enforcement"),
        new Column(
            "RULES", ruleset -> String.join(",", ruleset.path("rules").findValuesAsText("type"))));
  }

  @Command(name = "show", description = "Print a ruleset as the JSON that `import` reads.")
  void showRuleset(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ORG") String organization,
      @Parameters(paramLabel = "NAME") String name) {
    RestClient client = options.createClient();
    JsonNode ruleset = client.get(requirePath(client, organization, name));
    options.printResult(ruleset, TerminalText.escapeJson(ruleset.toPrettyString()));
  }

  @Command(
      name = "set",
      description = "Create a ruleset, or replace all of the one with this name.",
      sortOptions = false)
  void setRuleset(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ORG") String organization,
      @Parameters(paramLabel = "NAME") String name,
      @Mixin RulesetOptions definition) {
    saveRuleset(
        options,
        organization,
        definition.toJson(options.createClient(), organization).put("name", name));
  }

  @Command(name = "import", description = "Like `set`, from a JSON file in GitHub's format.")
  void importRuleset(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ORG") String organization,
      @Parameters(paramLabel = "FILE") Path file)
      throws IOException {
    if (!(MAPPER.readTree(file.toFile()) instanceof ObjectNode ruleset)) {
      throw new CommandException(file + " must contain one JSON object");
    }
    saveRuleset(options, organization, ruleset);
  }

  @Command(name = "enable", description = "Enforce a disabled ruleset again.")
  void enableRuleset(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ORG") String organization,
      @Parameters(paramLabel = "NAME") String name) {
    setEnforcement(options, organization, name, "active");
  }

  @Command(name = "disable", description = "Stop enforcing a ruleset, and keep it.")
  void disableRuleset(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ORG") String organization,
      @Parameters(paramLabel = "NAME") String name) {
    setEnforcement(options, organization, name, "disabled");
  }

  @Command(name = "delete", description = "Delete a ruleset.")
  void deleteRuleset(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ORG") String organization,
      @Parameters(paramLabel = "NAME") String name) {
    RestClient client = options.createClient();
    options.printResult(
        client.delete(requirePath(client, organization, name)), "Deleted the ruleset " + name);
  }

  @Command(
      name = "status",
      description =
          "Show whether the rulesets of a project, or of every project of an organization, are active or pending.")
  void showStatus(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ORG[/NAME]") String subject,
      @Option(names = "--pending", description = "List only pending rulesets.")
          boolean pendingOnly) {
    RestClient client = options.createClient();
    List<String> projectNames =
        subject.contains("/")
            ? List.of(subject)
            : client
                .getAllPages("/api/v3/orgs/" + encode(subject) + "/repos")
                .findValuesAsText("full_name");
    ArrayNode rows = MAPPER.createArrayNode();
    for (String projectName : projectNames) {
      for (JsonNode ruleset :
          client.getAllPages(ProjectName.parse(projectName).toApiPath() + "/rulesets")) {
        if (!pendingOnly || ruleset.path("pending").asBoolean()) {
          rows.add(((ObjectNode) ruleset).put("project", projectName));
        }
      }
    }
    options.printTable(
        rows,
        Column.of("PROJECT", "/project"),
        Column.of("RULESET", "/name"),
        new Column("STATE", RulesetCommand::formatState));
  }

  private static String formatState(JsonNode ruleset) {
    return ruleset.path("pending").asBoolean()
        ? ruleset
            .path("pending_reasons")
            .valueStream()
            .map(JsonNode::asText)
            .collect(joining("; ", "pending: ", ""))
        : "active";
  }

  private static void saveRuleset(ClientOptions options, String organization, ObjectNode ruleset) {
    RestClient client = options.createClient();
    String name = ruleset.path("name").asText();
    Optional<String> path = findPath(client, organization, name);
    options.printResult(
        path.isPresent()
            ? client.put(path.get(), ruleset)
            : client.post(getListPath(organization), ruleset),
        "%s the ruleset %s".formatted(path.isPresent() ? "Replaced" : "Created", name));
  }

  private static void setEnforcement(
      ClientOptions options, String organization, String name, String enforcement) {
    RestClient client = options.createClient();
    options.printResult(
        client.put(requirePath(client, organization, name), Map.of("enforcement", enforcement)),
        "The ruleset %s is %s".formatted(name, enforcement));
  }

  private static String requirePath(RestClient client, String organization, String name) {
    return findPath(client, organization, name)
        .orElseThrow(
            () -> new CommandException("%s has no ruleset named %s".formatted(organization, name)));
  }

  private static Optional<String> findPath(RestClient client, String organization, String name) {
    return client
        .getAllPages(getListPath(organization))
        .valueStream()
        .filter(ruleset -> ruleset.path("name").asText().equalsIgnoreCase(name))
        .findFirst()
        .map(ruleset -> getListPath(organization) + "/" + ruleset.path("id").asLong());
  }

  private static String getListPath(String organization) {
    return "/api/v3/orgs/" + encode(organization) + "/rulesets";
  }
}

package dev.legate.cli.site;

import static dev.legate.cli.client.RestClient.encode;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.Column;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate lease} commands. */
@Command(
    name = "lease",
    description = {
      "Show and change which site owns a branch.",
      "A SCOPE is a branch name, a prefix such as feature, refs/heads for all new names, or reviews/NUMBER."
    })
public final class LeaseCommand {
  private static final String PROJECT_LABEL = "OWNER/NAME";

  @Command(name = "list", description = "List the leases of a project.")
  void listLeases(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = PROJECT_LABEL) String project,
      @Option(names = "--site", paramLabel = "SITE", description = "Only this site's leases.")
          Optional<String> site) {
    String query = site.map(name -> "?site=" + encode(name)).orElse("");
    options.printTable(
        options.createClient().getAllPages(toLeasesPath(project) + query),
        Column.of("SCOPE", "/scope"),
        Column.of("OWNER", "/site"),
        Column.of("PINNED TO", "/pinnedTo"),
        Column.of("EPOCH", "/epoch"),
        Column.of("SINCE", "/since"));
  }

  @Command(name = "explain", description = "Show which site owns a name, and why.")
  void explainLease(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = PROJECT_LABEL) String project,
      @Parameters(paramLabel = "SCOPE") String scope) {
    printLease(
        options,
        options.createClient().get(toLeasesPath(project) + "/explain?scope=" + encode(scope)));
  }

  @Command(name = "grant", description = "Move a scope to a site. Branches inside it stay.")
  void grantLease(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = PROJECT_LABEL) String project,
      @Parameters(paramLabel = "SCOPE") String scope,
      @Parameters(paramLabel = "SITE") String site) {
    changeLease(options, project, "grant", Map.of("scope", scope, "site", site));
  }

  @Command(name = "recall", description = "Move a scope to the primary.")
  void recallLease(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = PROJECT_LABEL) String project,
      @Parameters(paramLabel = "SCOPE") String scope) {
    changeLease(options, project, "recall", Map.of("scope", scope));
  }

  @Command(
      name = "pin",
      description = "Move a scope to a site, and stop automatic moves from there.")
  void pinLease(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = PROJECT_LABEL) String project,
      @Parameters(paramLabel = "SCOPE") String scope,
      @Parameters(paramLabel = "SITE") String site) {
    changeLease(options, project, "pin", Map.of("scope", scope, "site", site));
  }

  @Command(name = "unpin", description = "Let a scope move automatically again.")
  void unpinLease(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = PROJECT_LABEL) String project,
      @Parameters(paramLabel = "SCOPE") String scope) {
    changeLease(options, project, "unpin", Map.of("scope", scope));
  }

  @Command(name = "list-defaults", description = "List the default owners in an organization.")
  void listDefaults(
      @Mixin ClientOptions options, @Parameters(paramLabel = "ORGANIZATION") String organization) {
    options.printTable(
        options.createClient().get(toDefaultsPath(organization)),
        Column.of("SCOPE", "/scope"),
        Column.of("OWNER", "/site"),
        Column.of("PINNED", "/pinned"));
  }

  @Command(
      name = "set-default",
      description = "Grant a scope in every existing and future project of an organization.")
  void setDefault(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ORGANIZATION") String organization,
      @Parameters(paramLabel = "SCOPE") String scope,
      @Parameters(paramLabel = "SITE") String site,
      @Option(names = "--pin", description = "Also pin the scope.") boolean pinned) {
    JsonNode result =
        options
            .createClient()
            .put(
                toDefaultsPath(organization),
                Map.of("scope", scope, "site", site, "pinned", pinned));
    options.printResult(
        result,
        "%s moves to %s in all projects of %s, in the background."
            .formatted(result.path("scope").asText(), site, organization));
  }

  @Command(name = "remove-default", description = "Stop applying a default to new projects.")
  void removeDefault(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ORGANIZATION") String organization,
      @Parameters(paramLabel = "SCOPE") String scope) {
    options.printResult(
        options.createClient().delete(toDefaultsPath(organization) + "?scope=" + encode(scope)),
        "Removed the default. Existing leases and pins stay.");
  }

  private static void changeLease(
      ClientOptions options, String project, String action, Map<String, String> body) {
    printLease(options, options.createClient().post(toLeasesPath(project) + "/" + action, body));
  }

  private static void printLease(ClientOptions options, JsonNode lease) {
    String pin =
        lease.hasNonNull("pinnedTo")
            ? " It is pinned to %s.".formatted(lease.path("pinnedTo").asText())
            : "";
    String writes =
        lease.path("provisionalHere").asBoolean()
            ? "This site can create the branch provisionally, also during a cut. Other writes"
            : "Writes";
    options.printResult(
        lease,
        "%s is owned by %s: %s.%s%n%s at this site are %s."
            .formatted(
                lease.path("scope").asText(),
                lease.path("site").asText(),
                lease.path("reason").asText(),
                pin,
                writes,
                lease.path("writesHere").asText()));
  }

  static String toProjectPath(String project) {
    ProjectName name = ProjectName.parse(project);
    return "/api/legate/v1/repos/" + encode(name.owner()) + "/" + encode(name.name());
  }

  private static String toLeasesPath(String project) {
    return toProjectPath(project) + "/leases";
  }

  private static String toDefaultsPath(String organization) {
    return "/api/legate/v1/orgs/" + encode(organization) + "/lease-defaults";
  }
}

package dev.legate.cli.catalog;

import static dev.legate.cli.client.RestClient.encode;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code legate ruleset set}, which describe a whole ruleset. */
final class RulesetOptions {
  @Option(
      names = "--branch",
      paramLabel = "PATTERN",
      description =
          "Also ~ALL or ~DEFAULT_BRANCH. Without --branch or --tag, the ruleset covers every push.")
  private List<String> branches = new ArrayList<>();

  @Option(names = "--tag", paramLabel = "PATTERN", description = "Also ~ALL.")
  private List<String> tags = new ArrayList<>();

  @Option(
      names = "--exclude",
      paramLabel = "PATTERN",
      description = "Branches or tags to leave out.")
  private List<String> excludedRefs = new ArrayList<>();

  @Option(names = "--project", paramLabel = "PATTERN", description = "Default: all projects.")
  private List<String> projects = new ArrayList<>();

  @Option(
      names = "--exclude-project",
      paramLabel = "PATTERN",
      description = "Projects to leave out.")
  private List<String> excludedProjects = new ArrayList<>();

  @Option(
      names = "--bypass",
      paramLabel = "ACTOR",
      description = "owners, admins, writers, deploy-keys, team:SLUG or user:LOGIN.")
  private List<String> bypassActors = new ArrayList<>();

  @Option(
      names = "--rule",
      paramLabel = "TYPE",
      split = ",",
      description =
          "A rule without parameters: creation, update, deletion, non_fast_forward, merge_queue, required_linear_history, required_signatures or private_key_restriction.")
  private List<String> plainRules = new ArrayList<>();

  @Option(
      names = "--approvals",
      paramLabel = "N",
      description = "Require a review with N approvals.")
  private @Nullable Integer approvalCount;

  @Option(names = "--code-owners", description = "Require a review that its code owners approve.")
  private boolean requiresCodeOwners;

  @Option(
      names = "--status",
      paramLabel = "CONTEXT",
      description = "Require this status for a merge.")
  private List<String> statuses = new ArrayList<>();

  @Option(
      names = "--name-regex",
      paramLabel = "REGEX",
      description = "For the names of new branches or tags.")
  private @Nullable String nameRegex;

  @Option(names = "--message-regex", paramLabel = "REGEX", description = "For commit messages.")
  private @Nullable String messageRegex;

  @Option(
      names = "--author-regex",
      paramLabel = "REGEX",
      description = "For authors' email addresses.")
  private @Nullable String authorRegex;

  @Option(
      names = "--committer-regex",
      paramLabel = "REGEX",
      description = "For committers' email addresses.")
  private @Nullable String committerRegex;

  @Option(
      names = "--restrict-path",
      paramLabel = "PATTERN",
      description = "Block changes to these files.")
  private List<String> restrictedPaths = new ArrayList<>();

  @Option(
      names = "--restrict-extension",
      paramLabel = "EXTENSION",
      description = "Block such files.")
  private List<String> restrictedExtensions = new ArrayList<>();

  @Option(names = "--max-file-size", paramLabel = "MIB", description = "For files outside Git LFS.")
  private @Nullable Integer maxFileMebibytes;

  @Option(names = "--max-path-length", paramLabel = "N", description = "In characters.")
  private @Nullable Integer maxPathLength;

  /** Returns the ruleset in GitHub's format, without its name. */
  ObjectNode toJson(RestClient client, String organization) {
    if (!branches.isEmpty() && !tags.isEmpty()) {
      throw new CommandException(
          "A ruleset covers branches or tags; pass only --branch or only --tag");
    }
    List<String> refs = tags.isEmpty() ? branches : tags;
    ObjectNode ruleset =
        JsonNodeFactory.instance
            .objectNode()
            .put("target", refs.isEmpty() ? "push" : tags.isEmpty() ? "branch" : "tag")
            .put("enforcement", "active");
    ruleset
        .putObject("conditions")
        .putPOJO("ref_name", Map.of("include", refs, "exclude", excludedRefs))
        .putPOJO(
            "repository_name",
            Map.of(
                "include",
                projects.isEmpty() ? List.of("~ALL") : projects,
                "exclude",
                excludedProjects,
                "protected",
                true));
    return ruleset
        .putPOJO(
            "bypass_actors",
            bypassActors.stream().map(actor -> resolveActor(client, organization, actor)).toList())
        .putPOJO("rules", listRules());
  }

  private List<Map<String, Object>> listRules() {
    Map<String, Map<String, ?>> parametersByType = new LinkedHashMap<>();
    plainRules.forEach(type -> parametersByType.put(type, Map.of()));
    if (approvalCount != null || requiresCodeOwners) {
      parametersByType.put(
          "pull_request",
          Map.of(
              "required_approving_review_count",
              requireNonNullElse(approvalCount, 1),
              "require_code_owner_review",
              requiresCodeOwners));
    }
    if (!statuses.isEmpty()) {
      parametersByType.put(
          "required_status_checks",
          Map.of(
              "required_status_checks",
              statuses.stream().map(context -> Map.of("context", context)).toList()));
    }
    addRegex(
        parametersByType, tags.isEmpty() ? "branch_name_pattern" : "tag_name_pattern", nameRegex);
    addRegex(parametersByType, "commit_message_pattern", messageRegex);
    addRegex(parametersByType, "commit_author_email_pattern", authorRegex);
    addRegex(parametersByType, "committer_email_pattern", committerRegex);
    if (!restrictedPaths.isEmpty()) {
      parametersByType.put(
          "file_path_restriction", Map.of("restricted_file_paths", restrictedPaths));
    }
    if (!restrictedExtensions.isEmpty()) {
      parametersByType.put(
          "file_extension_restriction", Map.of("restricted_file_extensions", restrictedExtensions));
    }
    if (maxFileMebibytes != null) {
      parametersByType.put("max_file_size", Map.of("max_file_size", maxFileMebibytes));
    }
    if (maxPathLength != null) {
      parametersByType.put("max_file_path_length", Map.of("max_file_path_length", maxPathLength));
    }
    if (parametersByType.isEmpty()) {
      throw new CommandException("Pass at least one rule; see legate ruleset set --help");
    }
    return parametersByType.entrySet().stream()
        .map(rule -> Map.of("type", rule.getKey(), "parameters", rule.getValue()))
        .toList();
  }

  private static void addRegex(
      Map<String, Map<String, ?>> parametersByType, String type, @Nullable String regex) {
    if (regex != null) {
      parametersByType.put(type, Map.of("operator", "regex", "pattern", regex));
    }
  }

  private static Map<String, Object> resolveActor(
      RestClient client, String organization, String actor) {
    int separatorIndex = actor.indexOf(':');
    String name = encode(actor.substring(separatorIndex + 1));
    return switch (separatorIndex < 0 ? actor : actor.substring(0, separatorIndex + 1)) {
      case "owners" -> Map.of("actor_type", "OrganizationAdmin");
      case "admins" -> Map.of("actor_type", "RepositoryRole", "actor_id", 5);
      case "writers" -> Map.of("actor_type", "RepositoryRole", "actor_id", 4);
      case "deploy-keys" -> Map.of("actor_type", "DeployKey");
      case "team:" ->
          Map.of(
              "actor_type",
              "Team",
              "actor_id",
              client.get("/api/v3/orgs/" + encode(organization) + "/teams/" + name).path("id"));
      case "user:" ->
          Map.of("actor_type", "User", "actor_id", client.get("/api/v3/users/" + name).path("id"));
      default ->
          throw new CommandException(
              "--bypass %s is not owners, admins, writers, deploy-keys, team:SLUG or user:LOGIN"
                  .formatted(actor));
    };
  }
}

package dev.legate.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.transfer.host.AccessPlan;
import dev.legate.cli.transfer.host.AccessPlan.Group;
import dev.legate.cli.transfer.host.AccessPlan.Principals;
import dev.legate.cli.transfer.host.AccessPlan.Role;
import dev.legate.cli.transfer.host.AccessPlan.Rule;
import dev.legate.server.transfer.SourceReview.User;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies an {@link AccessPlan} to one project. Protection goes first, so a failure grants nothing.
 */
final class AccessWriter {
  private static final int MAX_LISTED_NAME_COUNT = 10;

  private final RestClient api;
  private final AccountDirectory accounts;
  private final ProjectName name;
  private final JsonNode project;
  private final AccessPlan plan;
  private final SortedSet<String> unknownNames = new TreeSet<>();

  AccessWriter(
      RestClient api,
      AccountDirectory accounts,
      ProjectName name,
      JsonNode project,
      AccessPlan plan) {
    this.api = api;
    this.accounts = accounts;
    this.name = name;
    this.project = project;
    this.plan = plan;
  }

  /** Returns whether the project has changed. Adds what it could not apply to the plan's gaps. */
  boolean applyPlan() {
    Map<String, Object> settings = new LinkedHashMap<>();
    plan.getRulesByPattern()
        .forEach((pattern, rule) -> settings.put(formatRulePath(pattern), renderRule(rule)));
    addGrants(settings);
    if (plan.isReadableByAll()) {
      settings.put(name.toApiPath(), Map.of("visibility", "internal"));
    }
    if (!unknownNames.isEmpty()) {
      plan.addGap(
          "%d users with access have no account, such as %s; create or map them"
              .formatted(
                  unknownNames.size(),
                  String.join(", ", Iterables.limit(unknownNames, MAX_LISTED_NAME_COUNT))));
    }
    AppliedSettings applied =
        new AppliedSettings(
            api,
            ImportApi.formatPath(name) + "/applied-access",
            name.toApiPath().substring("/api/v3".length()));
    Supplier<Set<String>> editedPaths = Suppliers.memoize(this::listEditedRulePaths);
    for (String pattern : plan.getRulesByPattern().keySet()) {
      String path = formatRulePath(pattern);
      if (!applied.contains(path) && editedPaths.get().contains(path)) {
        plan.addGap("kept the rule that the project already has for " + pattern);
        settings.remove(path);
      }
    }
    return applied.applySettings(
        settings,
        (path, body) ->
            api.send(path.equals(name.toApiPath()) ? "PATCH" : "PUT", path, body).requireSuccess(),
        this::removeSetting);
  }

  /** Returns false for a rule, which stays. */
  private boolean removeSetting(String path) {
    if (isRulePath(path)) {
      plan.addGap("kept the rule at %s, which the source no longer has".formatted(path));
    } else if (path.equals(name.toApiPath())) {
      api.patch(path, Map.of("visibility", "private"));
    } else {
      AccountDirectory.deleteIfPresent(api, path);
    }
    return !isRulePath(path);
  }

  private void addGrants(Map<String, Object> settings) {
    Map<String, Role> rolesByLogin = new TreeMap<>();
    plan.getRolesByUser()
        .forEach((user, role) ->
            findLogin(user).forEach(login -> rolesByLogin.merge(login, role, Comparators::max)));
    plan.getRolesByGroup()
        .forEach((group, role) -> {
          List<String> logins = listLogins(group);
          if (hasTeams()) {
            String path =
                "/api/v3/orgs/%1$s/teams/%2$s/repos/%1$s/%3$s"
                    .formatted(name.owner(), getSlug(group), RestClient.encode(name.name()));
            settings.put(path, renderGrant(role));
          } else {
            logins.forEach(login -> rolesByLogin.merge(login, role, Comparators::max));
          }
        });
    rolesByLogin.keySet().removeIf(name.owner()::equalsIgnoreCase);
    rolesByLogin.forEach((login, role) ->
        settings.put(name.toApiPath() + "/collaborators/" + login, renderGrant(role)));
  }

  private Map<String, Object> renderRule(Rule rule) {
    Map<String, Object> body = new TreeMap<>();
    Stream.of(
            "enforce_admins",
            "merge_queue",
            "required_linear_history",
            "required_conversation_resolution")
        .forEach(flag -> body.put(flag, rule.isEnabled(flag)));
    List<Map<String, Object>> checks = new ArrayList<>();
    rule.getStatuses()
        .forEach((context, reporters) ->
            checks.add(Map.of("context", context, "reporters", listReporters(context, reporters))));
    body.put(
        "required_status_checks", Map.of("strict", rule.isEnabled("strict"), "checks", checks));
    body.put(
        "required_pull_request_reviews",
        Map.of(
            "required_approving_review_count",
            rule.getApprovalCount(),
            "require_code_owner_reviews",
            rule.isEnabled("require_code_owner_reviews")));
    rule.getMergers()
        .ifPresent(mergers ->
            body.put(
                "restrictions",
                hasTeams()
                    ? Map.of(
                        "users", listLogins(mergers.users()),
                        "teams", mergers.groups().stream().map(this::getSlug).sorted().toList())
                    : Map.of("users", listLogins(mergers))));
    return body;
  }

  /** An empty list would let every writer report the status, so the importing user stands in. */
  private List<String> listReporters(String context, Optional<Principals> reporters) {
    List<String> logins = reporters.map(this::listLogins).orElse(List.of());
    if (reporters.isEmpty() || !logins.isEmpty()) {
      return logins;
    }
    plan.addGap(
        "whoever reported the status %s has no account, so only the importing user can; name the CI's account in the rule"
            .formatted(context));
    return List.of(accounts.getOwnLogin());
  }

  /** Returns the paths of the rules that are not a default branch's initial one. */
  private Set<String> listEditedRulePaths() {
    return api.getAllPages(ImportApi.formatPath(name) + "/protection-rules")
        .valueStream()
        .filter(rule ->
            rule.has("restrictions")
                || !rule.at("/required_status_checks/contexts").isEmpty()
                || rule.at("/required_pull_request_reviews/required_approving_review_count").asInt()
                    != 1
                || rule.at("/required_pull_request_reviews/require_code_owner_reviews").asBoolean()
                || rule.valueStream().anyMatch(option -> option.path("enabled").asBoolean()))
        .map(rule -> formatRulePath(rule.path("pattern").asText()))
        .collect(Collectors.toSet());
  }

  private String getSlug(Group group) {
    AccountDirectory.Team team = accounts.importTeam(name, group);
    if (!team.imported()) {
      plan.addGap("the team %s existed before, and keeps its own members".formatted(team.slug()));
    }
    return team.slug();
  }

  private List<String> listLogins(Principals principals) {
    return listLogins(
        Stream.concat(
                principals.users().stream(),
                principals.groups().stream().flatMap(group -> group.members().stream()))
            .toList());
  }

  private List<String> listLogins(Group group) {
    return listLogins(group.members());
  }

  private List<String> listLogins(Collection<User> users) {
    return users.stream().flatMap(this::findLogin).distinct().sorted().toList();
  }

  private Stream<String> findLogin(User user) {
    Optional<String> login = accounts.findLogin(user);
    if (login.isEmpty()) {
      unknownNames.add(user.name());
    }
    return login.stream();
  }

  /** A user's project gets the members of each group as collaborators. */
  private boolean hasTeams() {
    return project.at("/owner/type").asText().equals("Organization");
  }

  private String formatRulePath(String pattern) {
    return "%s/branches/%s/protection".formatted(name.toApiPath(), RestClient.encode(pattern));
  }

  private boolean isRulePath(String path) {
    return path.startsWith(name.toApiPath() + "/branches/");
  }

  private static Map<String, String> renderGrant(Role role) {
    return Map.of("permission", Ascii.toLowerCase(role.name()));
  }
}

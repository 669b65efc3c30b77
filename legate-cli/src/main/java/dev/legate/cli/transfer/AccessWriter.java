package dev.legate.cli.transfer;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.legate.cli.CommandException;
import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.transfer.RuleSetting.Mergers;
import dev.legate.cli.transfer.host.AccessPlan;
import dev.legate.cli.transfer.host.AccessPlan.Group;
import dev.legate.cli.transfer.host.AccessPlan.Principals;
import dev.legate.cli.transfer.host.AccessPlan.Role;
import dev.legate.cli.transfer.host.AccessPlan.Rule;
import dev.legate.server.transfer.SourceReview.User;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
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
  private final Supplier<Map<String, RuleSetting>> currentRules =
      Suppliers.memoize(this::fetchRules);

  /** The keys are paths in lower case. */
  private final Supplier<Map<String, Role>> currentRoles = Suppliers.memoize(this::fetchRoles);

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
    AppliedSettings applied =
        new AppliedSettings(
            api,
            ImportApi.formatPath(name) + "/applied-access",
            name.toApiPath().substring("/api/v3".length()));
    List<String> lostParts = plan.getDeniedParts().stream().filter(applied::wasRead).toList();
    if (!lostParts.isEmpty()) {
      throw new CommandException(
          "changed nothing, because only an earlier import could read the %s; restore that permission, or pass --skip-access"
              .formatted(String.join(", ", Iterables.limit(lostParts, MAX_LISTED_NAME_COUNT))));
    }
    Map<String, RuleSetting> rulesByPath = new LinkedHashMap<>();
    plan.getRulesByPattern()
        .forEach((pattern, rule) -> rulesByPath.put(formatRulePath(pattern), toSetting(rule)));
    Map<String, Object> settings = new LinkedHashMap<>();
    rulesByPath.forEach((path, rule) -> settings.put(path, rule.toBody()));
    Map<String, Role> rolesByPath = listGrants();
    rolesByPath.forEach((path, role) -> settings.put(path, renderGrant(role)));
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
    for (String pattern : plan.getRulesByPattern().keySet()) {
      String path = formatRulePath(pattern);
      if (!applied.contains(path)
          && !currentRules
              .get()
              .getOrDefault(path, RuleSetting.INITIAL)
              .equals(RuleSetting.INITIAL)) {
        plan.addGap("kept the rule that the project already has for " + pattern);
        settings.remove(path);
      }
    }
    return applied.applySettings(
        settings,
        plan.getReadParts(),
        (path, body) -> {
          if (rulesByPath.containsKey(path)) {
            writeRule(applied, path, requireNonNull(rulesByPath.get(path)));
          } else if (rolesByPath.containsKey(path)) {
            writeGrant(applied, path, requireNonNull(rolesByPath.get(path)));
          } else {
            api.patch(path, body);
          }
        },
        this::removeSetting);
  }

  /** A rule that was edited in Legate only gains conditions. */
  private void writeRule(AppliedSettings applied, String path, RuleSetting source) {
    RuleSetting current = currentRules.get().get(path);
    boolean isEdited =
        current != null
            && applied.contains(path)
            && !applied.matchesApplied(path, current.toBody());
    RuleSetting rule = isEdited ? requireNonNull(current).addConditions(source) : source;
    if (!rule.equals(source)) {
      plan.addGap("kept the conditions in Legate at %s, and added the source's".formatted(path));
    }
    api.put(path, rule.toBody());
  }

  /** A grant that was lowered or removed in Legate is not raised. */
  private void writeGrant(AppliedSettings applied, String path, Role source) {
    if (!applied.contains(path)) {
      api.put(path, renderGrant(source));
      return;
    }
    Role current = currentRoles.get().get(Ascii.toLowerCase(path));
    if (current == null) {
      plan.addGap("kept the removal of the grant at " + path);
      // The list may omit a grant that has no effect at the moment.
      AccountDirectory.deleteIfPresent(api, path);
      return;
    }
    boolean isLowered =
        Stream.of(Role.values())
            .anyMatch(role ->
                role.compareTo(current) > 0 && applied.matchesApplied(path, renderGrant(role)));
    Role role = isLowered ? Comparators.min(current, source) : source;
    if (role != source) {
      plan.addGap("kept the lower permission of the grant at " + path);
    }
    api.put(path, renderGrant(role));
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

  private Map<String, Role> listGrants() {
    Map<String, Role> rolesByPath = new LinkedHashMap<>();
    Map<String, Role> rolesByLogin = new TreeMap<>();
    plan.getRolesByUser()
        .forEach((user, role) ->
            findLogin(user).forEach(login -> rolesByLogin.merge(login, role, Comparators::max)));
    plan.getRolesByGroup()
        .forEach((group, role) -> {
          List<String> logins = listLogins(group);
          if (hasTeams()) {
            rolesByPath.put(formatTeamGrantPath(getSlug(group)), role);
          } else {
            logins.forEach(login -> rolesByLogin.merge(login, role, Comparators::max));
          }
        });
    rolesByLogin.keySet().removeIf(name.owner()::equalsIgnoreCase);
    rolesByLogin.forEach((login, role) -> rolesByPath.put(formatCollaboratorPath(login), role));
    return rolesByPath;
  }

  private RuleSetting toSetting(Rule rule) {
    SortedMap<String, List<String>> reportersByContext = new TreeMap<>();
    rule.getStatuses()
        .forEach((context, reporters) ->
            reportersByContext.put(context, listReporters(context, reporters)));
    return new RuleSetting(
        RuleSetting.FLAGS.stream().filter(rule::isEnabled).collect(Collectors.toSet()),
        rule.getApprovalCount(),
        reportersByContext,
        rule.getMergers()
            .map(mergers ->
                hasTeams()
                    ? new Mergers(
                        listLogins(mergers.users()),
                        mergers.groups().stream().map(this::getSlug).distinct().sorted().toList())
                    : new Mergers(listLogins(mergers), List.of())));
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

  private Map<String, RuleSetting> fetchRules() {
    Map<String, RuleSetting> rulesByPath = new TreeMap<>();
    api.getAllPages(ImportApi.formatPath(name) + "/protection-rules")
        .forEach(rule ->
            rulesByPath.put(
                formatRulePath(rule.path("pattern").asText()), RuleSetting.parse(rule)));
    return rulesByPath;
  }

  private Map<String, Role> fetchRoles() {
    Map<String, Role> rolesByPath = new TreeMap<>();
    for (JsonNode team : api.getAllPages(name.toApiPath() + "/teams")) {
      rolesByPath.put(
          Ascii.toLowerCase(formatTeamGrantPath(team.path("slug").asText())),
          parseRole(team.path("permission").asText()));
    }
    for (JsonNode user : api.getAllPages(name.toApiPath() + "/collaborators?affiliation=direct")) {
      rolesByPath.put(
          Ascii.toLowerCase(formatCollaboratorPath(user.path("login").asText())),
          parseRole(user.path("role_name").asText()));
    }
    return rolesByPath;
  }

  private static Role parseRole(String permission) {
    return switch (permission) {
      case "admin" -> Role.ADMIN;
      case "push", "write" -> Role.WRITE;
      default -> Role.READ;
    };
  }

  private String formatTeamGrantPath(String slug) {
    return "/api/v3/orgs/%1$s/teams/%2$s/repos/%1$s/%3$s"
        .formatted(name.owner(), slug, RestClient.encode(name.name()));
  }

  private String formatCollaboratorPath(String login) {
    return name.toApiPath() + "/collaborators/" + login;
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

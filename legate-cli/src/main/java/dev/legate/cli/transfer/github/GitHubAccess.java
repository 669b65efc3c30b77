package dev.legate.cli.transfer.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.cli.transfer.host.AccessPlan;
import dev.legate.cli.transfer.host.AccessPlan.Group;
import dev.legate.cli.transfer.host.AccessPlan.Principals;
import dev.legate.cli.transfer.host.AccessPlan.Role;
import dev.legate.cli.transfer.host.AccessPlan.Rule;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads the teams, collaborators and protection of one GitHub repository. */
public final class GitHubAccess {
  private final GitHubRepository repository;
  private final GitHubUsers users;
  private final AccessPlan plan = new AccessPlan();

  private GitHubAccess(GitHubRepository repository, GitHubUsers users) {
    this.repository = repository;
    this.users = users;
  }

  public static AccessPlan readPlan(GitHubRepository repository, GitHubUsers users) {
    GitHubAccess access = new GitHubAccess(repository, users);
    access.readGrants();
    access.readProtection();
    return access.plan;
  }

  private void readGrants() {
    for (JsonNode team : listItems("/teams?per_page=100", "teams")) {
      plan.addGrants(new Principals(Set.of(getGroup(team)), Set.of()), toRole(team));
    }
    for (JsonNode user :
        listItems("/collaborators?affiliation=direct&per_page=100", "collaborators")) {
      plan.addGrants(new Principals(Set.of(), Set.of(users.getUser(user))), toRole(user));
    }
    users
        .findBasePermission(repository.getName().owner())
        .ifPresent(permission ->
            plan.addGap(
                "the organization's base permission %s is not imported; set default_repository_permission"
                    .formatted(permission)));
  }

  private void readProtection() {
    JsonNode settings = findObject("", "settings").orElse(MissingNode.getInstance());
    plan.setReadableByAll(
        Set.of("public", "internal").contains(settings.path("visibility").asText()));
    List<String> branches =
        listItems("/branches?protected=true&per_page=100", "protected branches").stream()
            .filter(branch -> branch.path("protected").asBoolean(true))
            .map(branch -> branch.required("name").asText())
            .toList();
    Rulesets rulesets =
        new Rulesets(plan, settings.path("default_branch").asText("main"), branches);
    for (JsonNode ruleset : listItems("/rulesets?includes_parents=true&per_page=100", "rulesets")) {
      if (ruleset.path("enforcement").asText().equals("active")) {
        findObject(
                "/rulesets/" + ruleset.required("id").asLong(),
                "ruleset " + ruleset.path("name").asText())
            .ifPresent(rulesets::addRuleset);
      }
    }
    for (String branch : branches) {
      RestResponse response =
          repository.send("/branches/%s/protection".formatted(RestClient.encode(branch)));
      boolean hasOnlyRulesets = response.status() == 404 && rulesets.protectsBranch(branch);
      // Only the message tells a branch without a protection from a token without the permission.
      if (!hasOnlyRulesets || !response.body().contains("Branch not protected")) {
        plan.recordRead("protection of " + branch, !isDenied(response));
      }
      if (!isDenied(response)) {
        addProtection(branch, response.requireSuccess().json());
      } else if (!hasOnlyRulesets) {
        plan.protectPattern(branch).requireApprovals(1);
        plan.addGap(
            "the protection of %s cannot be read, so it got the default rule".formatted(branch));
      }
    }
  }

  private void addProtection(String branch, JsonNode protection) {
    Rule rule = plan.protectPattern(branch);
    Predicate<String> isEnabled = option -> protection.path(option).path("enabled").asBoolean();
    Stream.of("enforce_admins", "required_linear_history", "required_conversation_resolution")
        .forEach(option -> rule.enableIf(isEnabled.test(option), option));
    JsonNode statuses = protection.path("required_status_checks");
    rule.enableIf(statuses.path("strict").asBoolean(), "strict");
    statuses
        .path("contexts")
        .forEach(context -> rule.requireStatus(context.asText(), Optional.empty()));
    for (JsonNode check : statuses.path("checks")) {
      rule.requireStatus(
          check.required("context").asText(),
          Optional.of(Principals.create()).filter(_ -> check.path("app_id").asLong() > 0));
    }
    JsonNode reviews = protection.path("required_pull_request_reviews");
    rule.requireApprovals(
        reviews.path("required_approving_review_count").asInt(reviews.isObject() ? 1 : 0));
    rule.enableIf(
        reviews.path("require_code_owner_reviews").asBoolean(), "require_code_owner_reviews");
    JsonNode restrictions = protection.path("restrictions");
    if (restrictions.isObject()) {
      Principals mergers = Principals.create();
      restrictions.path("teams").forEach(team -> mergers.groups().add(getGroup(team)));
      restrictions.path("users").forEach(user -> mergers.users().add(users.getUser(user)));
      rule.restrictMergers(mergers);
    }
    if (isEnabled.test("lock_branch")) {
      rule.restrictMergers(Principals.create());
    }
    Stream.of(
            Stream.of("allow_force_pushes", "allow_deletions", "lock_branch", "required_signatures")
                .filter(isEnabled),
            Stream.of("dismissal_restrictions", "bypass_pull_request_allowances")
                .filter(option ->
                    reviews
                        .path(option)
                        .valueStream()
                        .anyMatch(list -> list.isArray() && !list.isEmpty())),
            Stream.of("a restriction to apps").filter(_ -> !restrictions.path("apps").isEmpty()),
            Stream.of("direct pushes by writers").filter(_ -> !reviews.isObject()))
        .flatMap(Function.identity())
        .forEach(option ->
            plan.addGap(
                "%s: no equivalent of %s; the branch is protected".formatted(branch, option)));
  }

  private Group getGroup(JsonNode team) {
    return users.getGroup(repository.getName().owner(), team);
  }

  /** A custom role has the flags of the role that it extends. */
  private static Role toRole(JsonNode grantee) {
    Predicate<String> has =
        name ->
            grantee.path("permissions").path(name).asBoolean()
                || grantee.path("permission").asText().equals(name);
    return has.test("admin")
        ? Role.ADMIN
        : has.test("push") || has.test("maintain") ? Role.WRITE : Role.READ;
  }

  private List<JsonNode> listItems(String path, String description) {
    return findResponse(path, description).map(repository.getApi()::listItems).orElse(List.of());
  }

  private Optional<JsonNode> findObject(String path, String description) {
    return findResponse(path, description).map(RestResponse::json);
  }

  private Optional<RestResponse> findResponse(String path, String description) {
    RestResponse response = repository.send(path);
    plan.recordRead(description, !isDenied(response));
    if (isDenied(response)) {
      plan.addGap("the %s cannot be read (HTTP %d)".formatted(description, response.status()));
      return Optional.empty();
    }
    return Optional.of(response.requireSuccess());
  }

  static boolean isDenied(RestResponse response) {
    return response.status() == 404
        || (response.status() == 403 && GitHubApi.findRateLimitDelay(response).isEmpty());
  }
}

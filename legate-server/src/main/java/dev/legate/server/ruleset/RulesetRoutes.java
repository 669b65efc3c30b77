package dev.legate.server.ruleset;

import static dev.legate.server.http.AccessRule.AUTHENTICATED;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Rule;
import dev.legate.core.proto.Ruleset;
import dev.legate.core.proto.RulesetDefinition;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ruleset.Rulesets;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.ruleset.RulesetService.ProjectRuleset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** GitHub's REST routes for the rulesets of an organization, and for their effect in a project. */
public record RulesetRoutes(Catalog catalog, RulesetService rulesets) {
  private static final String PATH = "/api/v3/orgs/{org}/rulesets";
  private static final String PROJECT_PATH = "/api/v3/repos/{owner}/{repo}";

  public void register(Routes routes) {
    routes.get(PATH, AUTHENTICATED, this::listRulesets);
    routes.post(PATH, AUTHENTICATED, this::createRuleset);
    routes.get(
        PATH + "/{ruleset_id}",
        AUTHENTICATED,
        request -> request.respond(renderRuleset(request, getRuleset(request))));
    routes.put(PATH + "/{ruleset_id}", AUTHENTICATED, this::updateRuleset);
    routes.delete(PATH + "/{ruleset_id}", AUTHENTICATED, this::deleteRuleset);
    AccessRule reader = AccessRule.project(Permission.READ);
    routes.get(PROJECT_PATH + "/rulesets", reader, this::listProjectRulesets);
    routes.get(PROJECT_PATH + "/rulesets/{ruleset_id}", reader, this::getProjectRuleset);
    routes.get(PROJECT_PATH + "/rules/branches/<branch>", reader, this::listBranchRules);
  }

  private void listRulesets(RequestContext request) {
    request.respondPage(
        rulesets.listRulesets(request.principal(), getOrganizationId(request)).stream()
            .filter(readTargetFilter(request))
            .toList(),
        ruleset -> renderRuleset(request, ruleset));
  }

  private void createRuleset(RequestContext request) {
    long organizationId = getOrganizationId(request);
    ObjectNode body = request.readBody(ObjectNode.class);
    Ruleset ruleset =
        Ruleset.newBuilder()
            .setOrganizationId(organizationId)
            .setDefinition(
                RulesetJson.mergeDefinition(RulesetDefinition.getDefaultInstance(), body))
            .build();
    request.respond(
        201,
        renderRuleset(
            request, rulesets.putRuleset(request.principal(), ruleset, request.requestId())));
  }

  private void updateRuleset(RequestContext request) {
    Ruleset stored = getRuleset(request);
    ObjectNode body = request.readBody(ObjectNode.class);
    Ruleset ruleset =
        stored.toBuilder()
            .setDefinition(RulesetJson.mergeDefinition(stored.getDefinition(), body))
            .build();
    request.respond(
        renderRuleset(
            request, rulesets.putRuleset(request.principal(), ruleset, request.requestId())));
  }

  private void deleteRuleset(RequestContext request) {
    rulesets.deleteRuleset(request.principal(), getRuleset(request), request.requestId());
    request.respondNoContent();
  }

  /** A project has no rulesets of its own. */
  private void listProjectRulesets(RequestContext request) {
    boolean includesParents = !request.queryParam("includes_parents").equals(Optional.of("false"));
    Predicate<Ruleset> filter = readTargetFilter(request);
    request.respondPage(
        rulesets.listProjectRulesets(request.access()).stream()
            .filter(entry -> includesParents && filter.test(entry.ruleset()))
            .toList(),
        entry -> renderProjectRuleset(request, entry));
  }

  private void getProjectRuleset(RequestContext request) {
    long id = request.pathParamAsLong("ruleset_id");
    request.respond(
        rulesets.listProjectRulesets(request.access()).stream()
            .filter(entry -> entry.ruleset().getId() == id)
            .findFirst()
            .map(entry -> renderProjectRuleset(request, entry))
            .orElseThrow(
                () -> HttpError.notFound("No active ruleset of the project has the ID " + id)));
  }

  private void listBranchRules(RequestContext request) {
    Project project = request.access().project();
    String refName = RefNames.BRANCH_PREFIX + request.pathParam("branch");
    List<ObjectNode> rules = new ArrayList<>();
    for (ProjectRuleset entry : rulesets.listProjectRulesets(request.access())) {
      RulesetDefinition definition = entry.ruleset().getDefinition();
      if (Rulesets.selectsRef(definition, project.getDefaultBranch(), refName)) {
        for (Rule rule : definition.getRulesList()) {
          rules.add(
              RulesetJson.renderMessage(rule)
                  .put("ruleset_source_type", "Organization")
                  .put("ruleset_source", project.getOwnerLogin())
                  .put("ruleset_id", entry.ruleset().getId())
                  .put("pending", !entry.pendingReasons().isEmpty()));
        }
      }
    }
    request.respondPage(rules, rule -> rule);
  }

  private ObjectNode renderProjectRuleset(RequestContext request, ProjectRuleset entry) {
    boolean bypasses =
        BypassActors.includes(catalog.view(), entry.ruleset(), request.access().toActor());
    ObjectNode json =
        renderRuleset(request, entry.ruleset())
            .put("current_user_can_bypass", bypasses ? "always" : "never")
            .put("pending", !entry.pendingReasons().isEmpty());
    entry.pendingReasons().forEach(json.putArray("pending_reasons")::add);
    // These name teams and other projects, which the project's reader may not see.
    json.remove("bypass_actors");
    json.withObjectProperty("conditions").retain("ref_name");
    return json;
  }

  private ObjectNode renderRuleset(RequestContext request, Ruleset ruleset) {
    String login = catalog.view().requireAccount(ruleset.getOrganizationId()).getLogin();
    ObjectNode json =
        Json.object()
            .put("id", ruleset.getId())
            .put(
                "node_id",
                GitHubJson.formatNodeId("RepositoryRuleset", Long.toString(ruleset.getId())))
            .put("source_type", "Organization")
            .put("source", login)
            .put("created_at", GitHubJson.formatTime(ruleset.getCreatedAtMillis()))
            .put("updated_at", GitHubJson.formatTime(ruleset.getUpdatedAtMillis()));
    json.setAll(RulesetJson.renderMessage(ruleset.getDefinition()));
    ObjectNode links = json.putObject("_links");
    links
        .putObject("self")
        .put(
            "href",
            "%s/api/v3/orgs/%s/rulesets/%d".formatted(request.baseUrl(), login, ruleset.getId()));
    links
        .putObject("html")
        .put(
            "href",
            "%s/organizations/%s/settings/rules/%d"
                .formatted(request.baseUrl(), login, ruleset.getId()));
    return json;
  }

  private static Predicate<Ruleset> readTargetFilter(RequestContext request) {
    Optional<List<String>> targets =
        request.queryParam("targets").map(Splitter.on(',').trimResults()::splitToList);
    return ruleset ->
        targets.isEmpty()
            || targets
                .get()
                .contains(Ascii.toLowerCase(ruleset.getDefinition().getTarget().name()));
  }

  private Ruleset getRuleset(RequestContext request) {
    return rulesets.getRuleset(
        request.principal(),
        getOrganizationId(request),
        request.pathParamAsLong("ruleset_id"),
        request.requestId());
  }

  private long getOrganizationId(RequestContext request) {
    return rulesets.requireOwnedOrganization(request.principal(), request.pathParam("org")).getId();
  }
}

package dev.legate.server.web.ruleset;

import static dev.legate.server.http.AccessRule.AUTHENTICATED;

import dev.legate.core.proto.Account;
import dev.legate.core.proto.Ruleset;
import dev.legate.core.proto.RulesetConditions;
import dev.legate.core.ruleset.Rulesets;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.ruleset.RulesetService;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Lists and edits an organization's rulesets, and shows those that bind a project. */
public record RulesetPages(Catalog catalog, RulesetService rulesets, PageRenderer pages) {
  private static final String PATH = "/organizations/{org}/settings/rules";

  public static String toListUrl(String organizationLogin) {
    return PATH.replace("{org}", organizationLogin);
  }

  public void registerRoutes(Routes routes) {
    routes.get(PATH, AUTHENTICATED, this::showList);
    routes.get(PATH + "/new", AUTHENTICATED, request -> showForm(request, createRuleset(request)));
    routes.post(PATH, AUTHENTICATED, request -> saveRuleset(request, createRuleset(request)));
    routes.get(
        PATH + "/{ruleset_id}", AUTHENTICATED, request -> showForm(request, getRuleset(request)));
    routes.post(
        PATH + "/{ruleset_id}",
        AUTHENTICATED,
        request -> saveRuleset(request, getRuleset(request)));
    routes.post(PATH + "/{ruleset_id}/delete", AUTHENTICATED, this::deleteRuleset);
    routes.get(
        "/{owner}/{repo}/rules", AccessRule.project(Permission.READ), this::showProjectRules);
  }

  private void showList(RequestContext request) {
    Account organization = getOrganization(request);
    Map<Ruleset, List<String>> lackingSites = new LinkedHashMap<>();
    rulesets
        .listRulesets(request.principal(), organization.getId())
        .forEach(ruleset -> lackingSites.put(ruleset, rulesets.listLackingSites(ruleset)));
    pages.render(
        request,
        "ruleset/list",
        Map.of("organization", organization, "lackingSites", lackingSites));
  }

  private void showForm(RequestContext request, Ruleset ruleset) {
    pages.render(
        request,
        "ruleset/edit",
        Map.of(
            "organization",
            getOrganization(request),
            "form",
            new RulesetForm(catalog.view(), ruleset)));
  }

  private void saveRuleset(RequestContext request, Ruleset stored) {
    Form form = Form.fromBody(request);
    Ruleset edited =
        stored.toBuilder()
            .setCatalogVersion(form.getLong("version"))
            .setDefinition(new RulesetForm(catalog.view(), stored).readDefinition(form))
            .build();
    rulesets.putRuleset(request.principal(), edited, request.requestId());
    pages.redirect(request, toListUrl(getOrganization(request).getLogin()));
  }

  private void deleteRuleset(RequestContext request) {
    rulesets.deleteRuleset(request.principal(), getRuleset(request), request.requestId());
    pages.redirect(request, toListUrl(getOrganization(request).getLogin()));
  }

  private void showProjectRules(RequestContext request) {
    pages.render(
        request,
        "ruleset/project",
        Map.of("entries", rulesets.listProjectRulesets(request.access())));
  }

  private Ruleset createRuleset(RequestContext request) {
    Ruleset.Builder ruleset =
        Ruleset.newBuilder().setOrganizationId(getOrganization(request).getId());
    RulesetConditions.Builder conditions = ruleset.getDefinitionBuilder().getConditionsBuilder();
    conditions.getRepositoryNameBuilder().addInclude(Rulesets.ALL).setProtected(true);
    conditions.getRefNameBuilder().addInclude(Rulesets.DEFAULT_BRANCH);
    return ruleset.build();
  }

  private Ruleset getRuleset(RequestContext request) {
    return rulesets.getRuleset(
        request.principal(),
        getOrganization(request).getId(),
        request.pathParamAsLong("ruleset_id"),
        request.requestId());
  }

  private Account getOrganization(RequestContext request) {
    return rulesets.requireOwnedOrganization(request.principal(), request.pathParam("org"));
  }
}

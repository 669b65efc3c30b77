package dev.legate.server.repository;

import static dev.legate.server.repository.RepositoryRequest.ADMIN;
import static dev.legate.server.repository.RepositoryRequest.PATH;
import static dev.legate.server.repository.RepositoryRequest.READ;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.RefState;
import dev.legate.core.ref.Protection;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.merge.MergeRules;
import dev.legate.core.status.RequiredStatuses;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.catalog.AccountJson;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.catalog.ProtectionService;
import dev.legate.server.catalog.ProtectionService.Matches;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.review.ReviewUsers;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** REST routes for branches and their protection. In a protection route, a name is a pattern. */
final class BranchRoutes {
  private final ProtectionService protection;
  private final Catalog catalog;
  private final BranchService branches;

  private record RenameBody(@Nullable String newName) {}

  BranchRoutes(ProtectionService protection, Catalog catalog, BranchService branches) {
    this.protection = protection;
    this.catalog = catalog;
    this.branches = branches;
  }

  void register(Routes routes, RepositoryRequest.Opener opener) {
    String branch = PATH + "/branches/<branch>";
    routes.get(PATH + "/branches", READ, opener.wrap(this::listBranches));
    routes.get(
        branch,
        READ,
        opener.wrap(request -> getBranch(request, request.context().pathParam("branch"))));
    routes.post(
        branch + "/rename", AccessRule.project(Permission.WRITE), opener.wrap(this::renameBranch));
    routes.get(branch + "/protection", READ, opener.wrap(this::getProtection));
    routes.put(branch + "/protection", ADMIN, this::putProtection);
    routes.delete(branch + "/protection", ADMIN, this::deleteProtection);
    routes.get("/api/legate/v1/repos/{owner}/{repo}/protection-rules", READ, this::listRules);
    String aliases = "/api/legate/v1/repos/{owner}/{repo}/aliases";
    routes.get(aliases, READ, opener.wrap(BranchRoutes::listAliases));
    routes.delete(aliases, AccessRule.project(Permission.WRITE), this::dismissAlias);
  }

  private void listBranches(RepositoryRequest request) {
    Optional<Boolean> protectedFilter = Parameters.readBoolean(request.context(), "protected");
    Stream<RefState> branches =
        request.refs().stream(RefNames.BRANCH_PREFIX)
            .filter(ref ->
                protectedFilter.isEmpty()
                    || protectedFilter.get() == request.view().isProtected(ref.getName()));
    request.context().respondCountedPage(branches, ref -> renderBranch(request, ref));
  }

  private void getBranch(RepositoryRequest request, String name) throws IOException {

    RefState ref =
        request
            .refs()
            .find(RefNames.BRANCH_PREFIX + name)
            .orElseThrow(() -> HttpError.notFound("Branch not found"));
    request.context().respond(renderBranchWithCommit(request, ref));
  }

  private ObjectNode renderBranchWithCommit(RepositoryRequest request, RefState ref)
      throws IOException {
    String name = RefNames.shortenBranch(ref.getName());
    ObjectNode json = renderBranch(request, ref);
    json.set(
        "commit",
        request.createCommitJson().renderCommit(request.resolveCommit(ref.getObjectId())));
    json.putObject("_links")
        .put("self", getBranchUrl(request.context(), name))
        .put("html", request.getHtmlUrl() + "/tree/" + CommitJson.escapePath(name));
    return json;
  }

  private void renameBranch(RepositoryRequest request) throws IOException {
    RequestContext context = request.context();
    String newName = requireNonNullElse(context.readBody(RenameBody.class).newName(), "");
    RefState ref =
        branches.renameBranch(
            context.access(), context.pathParam("branch"), newName, context.requestId());
    context.respond(201, renderBranchWithCommit(request, ref));
  }

  private static void listAliases(RepositoryRequest request) {
    request
        .context()
        .respondPage(
            List.copyOf(request.getAliases().listAllAliases().values()),
            alias ->
                Json.object()
                    .put("name", RefNames.shortenBranch(alias.getName()))
                    .put("storedName", AliasNotices.getStoredName(alias))
                    .put("state", Ascii.toLowerCase(alias.getState().name()))
                    .put("site", alias.getSite())
                    .put("message", AliasNotices.describeAlias(request.getAliases(), alias)));
  }

  private void dismissAlias(RequestContext request) {
    String name =
        request
            .queryParam("name")
            .orElseThrow(() -> HttpError.invalid("the name parameter is required"));
    branches.dismissAlias(request.access(), name, request.requestId());
    request.respondNoContent();
  }

  private void getProtection(RepositoryRequest request) throws IOException {
    String name = request.context().pathParam("branch");
    // This is also the path of the branch x/protection, which cannot coexist with x.
    if (request.refs().find(RefNames.BRANCH_PREFIX + name + "/protection").isPresent()) {
      getBranch(request, name + "/protection");
      return;
    }
    List<ProtectionRule> rules = request.view().listProtectionRules(RefNames.BRANCH_PREFIX + name);
    if (rules.isEmpty()) {
      // A pattern of tags, or one with a set, does not match its own text as a branch name.
      rules =
          Protection.listOwnRules(request.view()).stream()
              .filter(rule -> rule.getPattern().equals(RefNames.shortenBranch(name)))
              .toList();
    }
    if (rules.isEmpty()) {
      throw HttpError.notFound("Branch not protected");
    }
    request.context().respond(renderProtection(request.context(), name, rules));
  }

  private void putProtection(RequestContext request) {
    ProtectionRule rule =
        request
            .readBody(ProtectionInput.class)
            .toRule(request.pathParam("branch"), request.access().project(), catalog.syncView());
    protection.putRule(request.access(), rule, Optional.empty(), request.requestId());
    request.respond(renderProtection(request, rule.getPattern(), List.of(rule)));
  }

  private void deleteProtection(RequestContext request) {
    protection.deleteRule(request.access(), request.pathParam("branch"), request.requestId());
    request.respondNoContent();
  }

  private void listRules(RequestContext request) {
    request.respondPage(
        protection.listRules(request.access()),
        rule -> {
          Matches matches = protection.listMatches(request.access(), rule);
          ObjectNode json =
              renderProtection(request, rule.getPattern(), List.of(rule))
                  .put("pattern", rule.getPattern())
                  .put("matches_truncated", matches.truncated());
          matches.names().forEach(json.putArray("matches")::add);
          return json;
        });
  }

  private ObjectNode renderBranch(RepositoryRequest request, RefState ref) {
    String name = RefNames.shortenBranch(ref.getName());
    List<ProtectionRule> rules = request.view().listProtectionRules(ref.getName());
    ObjectNode json =
        Json.object()
            .put("name", name)
            .put(
                "site",
                request
                    .view()
                    .leases()
                    .getOwner(RefNames.BRANCH_PREFIX + request.getAliases().resolveBranch(name)))
            .put("protected", !rules.isEmpty())
            .put("protection_url", getBranchUrl(request.context(), name) + "/protection");
    json.putObject("commit")
        .put("sha", ref.getObjectId())
        .put("url", request.getApiUrl() + "/commits/" + ref.getObjectId());
    return json.set("protection", renderProtection(request.context(), name, rules));
  }

  /** Renders the combined effect of {@code rules}, all of which a merge must satisfy. */
  private ObjectNode renderProtection(
      RequestContext request, String name, List<ProtectionRule> rules) {
    String url = getBranchUrl(request, name) + "/protection";
    ObjectNode json = Json.object().put("url", url).put("enabled", !rules.isEmpty());
    ProtectionRule combined = MergeRules.combineRules(rules);
    ObjectNode statuses =
        json.putObject("required_status_checks")
            .put("url", url + "/required_status_checks")
            .put("contexts_url", url + "/required_status_checks/contexts")
            .put("strict", combined.getRequireUpToDate());
    ArrayNode contexts = statuses.putArray("contexts");
    ArrayNode checks = statuses.putArray("checks");
    for (String context : combined.getRequiredStatusesList()) {
      contexts.add(context);
      ArrayNode reporters =
          checks.addObject().put("context", context).putNull("app_id").putArray("reporters");
      rules.stream()
          .flatMap(rule -> RequiredStatuses.listReporters(rule, context).stream())
          .distinct()
          .forEach(reporters::add);
    }
    json.putObject("required_pull_request_reviews")
        .put("url", url + "/required_pull_request_reviews")
        .put("dismiss_stale_reviews", true)
        .put("allow_contributor_approvals", combined.getAllowContributorApprovals())
        .put("require_code_owner_reviews", combined.getRequireCodeOwners())
        .put("required_approving_review_count", combined.getRequiredApprovals());
    json.putObject("enforce_admins")
        .put("url", url + "/enforce_admins")
        .put("enabled", combined.getEnforceAdmins());
    json.putObject("merge_queue").put("enabled", combined.getMergeQueue());
    json.putObject("required_linear_history").put("enabled", combined.getRequireLinearHistory());
    json.putObject("required_conversation_resolution")
        .put("enabled", combined.getRequireResolvedThreads());
    if (rules.stream().anyMatch(ProtectionRule::getRestrictMergers)) {
      json.set("restrictions", renderRestrictions(request, url + "/restrictions", rules));
    }
    json.putObject("allow_force_pushes").put("enabled", rules.isEmpty());
    json.putObject("allow_deletions").put("enabled", rules.isEmpty());
    return json;
  }

  private ObjectNode renderRestrictions(
      RequestContext request, String url, List<ProtectionRule> rules) {
    ObjectNode json = Json.object().put("url", url);
    List.of("users", "teams", "apps")
        .forEach(kind -> json.put(kind + "_url", url + "/" + kind).putArray(kind));
    CatalogView view = catalog.view();
    for (long id : listMergerIds(view, request.access().project(), rules)) {
      view.findAccount(id)
          .map(GitHubJson.from(request)::renderUser)
          .ifPresent(json.withArrayProperty("users")::add);
      view.findTeam(id)
          .map(team ->
              new AccountJson(request)
                  .renderTeam(view.requireAccount(team.getOrganizationId()), team))
          .ifPresent(json.withArrayProperty("teams")::add);
    }
    return json;
  }

  /**
   * A merge needs every rule, so a team that only some allow is replaced by its allowed members.
   */
  private static List<Long> listMergerIds(
      CatalogView view, Project project, List<ProtectionRule> rules) {
    Predicate<Long> isAllowed =
        id -> rules.stream().allMatch(rule -> ReviewUsers.allowsMerger(view, project, rule, id));
    return rules.stream()
        .flatMap(rule -> rule.getMergerIdsList().stream())
        .flatMap(id ->
            isAllowed.test(id)
                ? Stream.of(id)
                : view.streamMembers(project.getOwnerId(), id)
                    .map(Membership::getUserId)
                    .filter(isAllowed))
        .distinct()
        .toList();
  }

  private static String getBranchUrl(RequestContext request, String name) {
    return GitHubJson.from(request).getApiUrl(request.access().project())
        + "/branches/"
        + CommitJson.escapePath(name);
  }
}

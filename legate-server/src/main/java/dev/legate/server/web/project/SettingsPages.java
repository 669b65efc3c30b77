package dev.legate.server.web.project;

import com.google.common.collect.Maps;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.StatusReporter;
import dev.legate.core.proto.UpdateProject;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectPermissions;
import dev.legate.server.catalog.DisconnectedMergeService;
import dev.legate.server.catalog.ProjectService;
import dev.legate.server.catalog.ProtectionService;
import dev.legate.server.catalog.ProtectionService.Matches;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.FormValues;
import dev.legate.server.web.page.Formats;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import dev.legate.server.web.page.Urls;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** A project's general settings, members and branch protection. */
public final class SettingsPages {
  static final String PATH = "/{owner}/{repo}/settings";
  static final AccessRule RULE = AccessRule.project(Permission.ADMIN);

  private final Catalog catalog;
  private final ProjectService projects;
  private final ProtectionService protection;
  private final DisconnectedMergeService disconnectedMerges;
  private final PageRenderer pages;

  public SettingsPages(
      Catalog catalog,
      ProjectService projects,
      ProtectionService protection,
      DisconnectedMergeService disconnectedMerges,
      PageRenderer pages) {
    this.catalog = catalog;
    this.projects = projects;
    this.protection = protection;
    this.disconnectedMerges = disconnectedMerges;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    routes.get(PATH, RULE, this::showSettings);
    routes.post(PATH, RULE, this::updateProject);
    routes.post(PATH + "/archive", RULE, request -> setArchived(request, true));
    routes.post(PATH + "/unarchive", RULE, request -> setArchived(request, false));
    routes.post(PATH + "/former-names/release", RULE, this::releaseFormerName);
    routes.post(PATH + "/delete", RULE, this::deleteProject);
    routes.get(PATH + "/members", RULE, this::showMembers);
    routes.post(PATH + "/members", RULE, this::setPermission);
    routes.get(PATH + "/protection", RULE, this::showRules);
    routes.post(PATH + "/protection", RULE, this::addRule);
    routes.post(PATH + "/protection/update", RULE, this::updateRule);
    routes.post(PATH + "/protection/delete", RULE, this::deleteRule);
  }

  static String getSettingsUrl(RequestContext request, String suffix) {
    return Urls.toProject(request.access().project()) + "/settings" + suffix;
  }

  public static FormValues toFormValues(Project project) {
    return new FormValues()
        .add("name", project.getName())
        .add("description", project.getDescription())
        .add("default_branch", project.getDefaultBranch())
        .add("visibility", Formats.formatConstant(project.getVisibility()));
  }

  public static FormValues toFormValues(Permission permission) {
    return new FormValues().add("permission", permission);
  }

  public static FormValues toFormValues(ProtectionRule rule) {
    return new FormValues()
        .add("required_approvals", rule.getRequiredApprovals())
        .addCheckbox("require_code_owners", rule.getRequireCodeOwners())
        .addCheckbox("allow_contributor_approvals", rule.getAllowContributorApprovals())
        .addCheckbox("merge_queue", rule.getMergeQueue())
        .addCheckbox("require_up_to_date", rule.getRequireUpToDate())
        .addCheckbox("require_resolved_threads", rule.getRequireResolvedThreads())
        .addCheckbox("require_linear_history", rule.getRequireLinearHistory())
        .addCheckbox("enforce_admins", rule.getEnforceAdmins())
        .add("required_statuses", String.join("\n", rule.getRequiredStatusesList()))
        .add("status_reporters", formatReporters(rule));
  }

  private void showSettings(RequestContext request) {
    pages.render(
        request,
        "project/general",
        Map.of(
            "formerNames",
            projects.listFormerNames(request.access()),
            "disconnectedMerges",
            disconnectedMerges.getProjectSetting(request.access())));
  }

  private void releaseFormerName(RequestContext request) {
    Form form = Form.fromBody(request);
    projects.releaseFormerName(
        request.access(), form.get("former_owner"), form.get("former_name"), request.requestId());
    pages.redirect(request, getSettingsUrl(request, ""));
  }

  private void updateProject(RequestContext request) {
    Project stored = request.access().project();
    Form form = toFormValues(stored).readChanges(request);
    UpdateProject.Builder update = UpdateProject.newBuilder();
    form.findChange("name", form::getTrimmed).ifPresent(update::setName);
    form.findChange("description", form::getTrimmed).ifPresent(update::setDescription);
    form.findChange("default_branch", form::getTrimmed).ifPresent(update::setDefaultBranch);
    form.findChange("visibility", name -> form.getChoice(name, ProjectPages.VISIBILITIES))
        .ifPresent(update::setVisibility);
    Project updated = projects.editProject(request.access(), stored, update, request.requestId());
    pages.redirect(request, Urls.toProject(updated) + "/settings");
  }

  private void setArchived(RequestContext request, boolean archived) {
    request.markCompoundWrite();
    projects.setArchived(
        request.access(), archived, UpdateProject.newBuilder(), request.requestId());
    pages.redirect(request, getSettingsUrl(request, ""));
  }

  private void deleteProject(RequestContext request) {
    String fullName = request.access().fullName();
    if (!Form.fromBody(request).getTrimmed("confirmation").equalsIgnoreCase(fullName)) {
      throw HttpError.invalid("Type " + fullName + " to confirm the deletion.");
    }
    projects.deleteProject(request.access(), request.requestId());
    pages.redirect(request, "/projects");
  }

  private void showMembers(RequestContext request) {
    Account owner = catalog.view().requireAccount(request.access().project().getOwnerId());
    pages.render(
        request,
        "project/members",
        Map.of(
            "owner",
            owner,
            "members",
            Slice.of(
                request,
                projects.listMembers(request.access()).stream()
                    .filter(member -> member.team() || member.id() != owner.getId()))));
  }

  private void setPermission(RequestContext request) {
    Form form = Form.fromBody(request);
    String name = form.getTrimmed("name");
    CatalogView view = catalog.syncView();
    long granteeId =
        form.get("kind").equals("team")
            ? view.requireTeam(request.access().project().getOwnerId(), name).getId()
            : view.requireUser(name).getId();
    if (granteeId == request.access().project().getOwnerId()) {
      throw HttpError.invalid(name + " owns this project, and is always an administrator.");
    }
    Permission permission =
        form.has("remove")
            ? Permission.NONE
            : form.getChoice(
                "permission", List.of(Permission.READ, Permission.WRITE, Permission.ADMIN));
    Permission stored =
        projects.listMembers(request.access()).stream()
            .filter(member -> member.id() == granteeId)
            .map(ProjectService.Member::permission)
            .findFirst()
            .orElse(Permission.NONE);
    if (form.has("add") && stored != Permission.NONE && stored != permission) {
      throw HttpError.invalid(
          "%s already has the permission %s. Change it in the list.".formatted(name, stored));
    }
    if (form.has("remove") || toFormValues(stored).readChanges(request).isChanged("permission")) {
      projects.replacePermission(
          request.access(), granteeId, stored, permission, request.requestId());
    }
    boolean keepsAccess =
        new ProjectPermissions(catalog.syncView())
                .getPermission(request.principal().user(), request.access().project())
            == Permission.ADMIN;
    pages.redirect(request, keepsAccess ? getSettingsUrl(request, "/members") : "/projects");
  }

  private void showRules(RequestContext request) {
    Map<ProtectionRule, Matches> rules =
        Maps.toMap(
            protection.listRules(request.access()),
            rule -> protection.listMatches(request.access(), rule));
    pages.render(request, "project/protection", Map.of("rules", rules));
  }

  private void addRule(RequestContext request) {
    Form form = Form.fromBody(request);
    Optional<ProtectionRule> stored = protection.findRule(request.access(), form.get("pattern"));
    String pattern = stored.map(ProtectionRule::getPattern).orElse(form.get("pattern"));
    ProtectionRule rule = applyChanges(form, ProtectionRule.newBuilder().setPattern(pattern));
    if (stored.isPresent() && !stored.get().equals(rule)) {
      throw HttpError.invalid("The pattern " + pattern + " already has a rule. Edit that one.");
    }
    putRule(request, rule, ProtectionRule.getDefaultInstance());
  }

  private void updateRule(RequestContext request) {
    ProtectionRule stored =
        protection
            .findRule(request.access(), Form.fromBody(request).get("pattern"))
            .orElseThrow(() -> HttpError.notFound("This rule has been deleted."));
    putRule(
        request,
        applyChanges(toFormValues(stored).readChanges(request), stored.toBuilder()),
        stored);
  }

  private static ProtectionRule applyChanges(Form form, ProtectionRule.Builder rule) {
    form.findChange("required_approvals", form::getInt).ifPresent(rule::setRequiredApprovals);
    form.findChange("require_code_owners", form::has).ifPresent(rule::setRequireCodeOwners);
    form.findChange("allow_contributor_approvals", form::has)
        .ifPresent(rule::setAllowContributorApprovals);
    form.findChange("merge_queue", form::has).ifPresent(rule::setMergeQueue);
    form.findChange("require_up_to_date", form::has).ifPresent(rule::setRequireUpToDate);
    form.findChange("require_resolved_threads", form::has)
        .ifPresent(rule::setRequireResolvedThreads);
    form.findChange("require_linear_history", form::has).ifPresent(rule::setRequireLinearHistory);
    form.findChange("enforce_admins", form::has).ifPresent(rule::setEnforceAdmins);
    form.findChange("required_statuses", form::getLines)
        .ifPresent(contexts -> rule.clearRequiredStatuses().addAllRequiredStatuses(contexts));
    form.findChange("status_reporters", form::getLines)
        .ifPresent(lines ->
            rule.clearStatusReporters()
                .addAllStatusReporters(lines.stream().map(SettingsPages::parseReporter).toList()));
    return rule.build();
  }

  public static String formatReporters(ProtectionRule rule) {
    return rule.getStatusReportersList().stream()
        .map(reporter -> reporter.getContext() + " @" + reporter.getLogin())
        .collect(Collectors.joining("\n"));
  }

  private static StatusReporter parseReporter(String line) {
    int separatorIndex = line.lastIndexOf('@');
    if (separatorIndex < 0) {
      throw HttpError.invalid("Write a reporter as CONTEXT @USER: " + line);
    }
    return StatusReporter.newBuilder()
        .setContext(line.substring(0, separatorIndex).strip())
        .setLogin(line.substring(separatorIndex + 1))
        .build();
  }

  private void putRule(RequestContext request, ProtectionRule rule, ProtectionRule expectedRule) {
    protection.putRule(request.access(), rule, Optional.of(expectedRule), request.requestId());
    pages.redirect(request, getSettingsUrl(request, "/protection"));
  }

  private void deleteRule(RequestContext request) {
    protection.deleteRule(
        request.access(), Form.fromBody(request).get("pattern"), request.requestId());
    pages.redirect(request, getSettingsUrl(request, "/protection"));
  }
}

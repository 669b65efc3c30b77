package dev.legate.server.ruleset;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.SiteLog;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Ruleset;
import dev.legate.core.proto.RulesetConditions;
import dev.legate.core.proto.RulesetDefinition;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.UpdateProject;
import dev.legate.core.ruleset.RulesetProtection;
import dev.legate.core.ruleset.Rulesets;
import dev.legate.core.stream.VersionVectors;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.catalog.OrganizationService;
import java.util.ArrayList;
import java.util.List;

/**
 * The rulesets of organizations. Owners edit them, and a project's readers see those that bind it.
 */
public final class RulesetService {
  private final Catalog catalog;
  private final SiteLog cluster;

  /** A ruleset in one project. It is pending there for each of {@code pendingReasons}. */
  public record ProjectRuleset(Ruleset ruleset, List<String> pendingReasons) {}

  public RulesetService(Catalog catalog, SiteLog cluster) {
    this.catalog = catalog;
    this.cluster = cluster;
  }

  public Account requireOwnedOrganization(Principal caller, String login) {
    CatalogView view = catalog.syncView();
    Account organization = view.requireOrganization(login);
    OrganizationService.requireOwner(view, caller, organization.getId());
    return organization;
  }

  public List<Ruleset> listRulesets(Principal caller, long organizationId) {
    return readAsOwner(caller, organizationId).getRulesets(organizationId).getRulesetsList();
  }

  /** A repeated deletion finds the ruleset in its first attempt's record. */
  public Ruleset getRuleset(Principal caller, long organizationId, long id, String requestId) {
    CatalogView view = readAsOwner(caller, organizationId);
    return catalog
        .findEarlierChange(requestId, CatalogChange.EntityCase.RULESET)
        .map(CatalogChange::getRuleset)
        .filter(earlier -> earlier.getOrganizationId() == organizationId)
        .orElseGet(() -> view.requireRuleset(organizationId, id));
  }

  /** Creates {@code ruleset} if its ID is 0, and otherwise replaces its {@code catalog_version}. */
  @CanIgnoreReturnValue
  public Ruleset putRuleset(Principal caller, Ruleset ruleset, String requestId) {
    long organizationId = ruleset.getOrganizationId();
    List<String> siteNames =
        cluster.catalog().state().getSitesList().stream().map(SiteState::getName).toList();
    RulesetDefinition definition =
        new RulesetValidator(readAsOwner(caller, organizationId), organizationId, siteNames)
            .normalizeDefinition(ruleset.getDefinition());
    long createdId =
        catalog.execute(
            caller.toOwnerActor(organizationId),
            CatalogCommand.newBuilder()
                .setPutRuleset(ruleset.toBuilder().setDefinition(definition)),
            requestId);
    // No request looks for a ruleset that its node lacks, so every node must have it now.
    catalog.expireOlderCopies();
    return getRuleset(
        caller, organizationId, createdId == 0 ? ruleset.getId() : createdId, requestId);
  }

  public void deleteRuleset(Principal caller, Ruleset ruleset, String requestId) {
    long organizationId = ruleset.getOrganizationId();
    OrganizationService.requireOwner(catalog.syncView(), caller, organizationId);
    catalog.execute(
        caller.toOwnerActor(organizationId),
        CatalogCommand.newBuilder().setDeleteRuleset(ruleset),
        requestId);
  }

  /** Returns the active rulesets that select the project. Must run on a node that holds it. */
  public List<ProjectRuleset> listProjectRulesets(ProjectAccess access) {
    CatalogView view = catalog.syncView();
    Project project = view.requireProject(access.projectId());
    return cluster.read(
        project.getId(),
        state ->
            Rulesets.listActive(view, project).stream()
                .map(ruleset ->
                    new ProjectRuleset(ruleset, listPendingReasons(state, project, ruleset)))
                .toList());
  }

  /** Returns the sites that have not confirmed {@code ruleset}. Only the primary knows them. */
  public List<String> listLackingSites(Ruleset ruleset) {
    ProjectView view = cluster.catalog();
    long sequence = ruleset.getCatalogVersion() - view.state().getHandover().getVersionOffset();
    return view.state().getSitesList().stream()
        .filter(
            site -> view.isPrimary() && !site.getRetired() && !site.getName().equals(view.site()))
        .map(SiteState::getName)
        .filter(site ->
            VersionVectors.getHead(
                        view.log().getOutbox(site).getAcknowledged(), view.getOwnStream())
                    .getSequence()
                < sequence)
        .toList();
  }

  /**
   * Refuses an update by which a project's administrator would leave a ruleset, unless the caller
   * owns the organization.
   */
  public static void requireUpdateAllowed(
      CatalogView catalog, ProjectAccess access, UpdateProject update) {
    Project project = access.project();
    for (Ruleset ruleset : Rulesets.listActive(catalog, project)) {
      RulesetConditions conditions = ruleset.getDefinition().getConditions();
      boolean transfers = update.hasOwnerId() && update.getOwnerId() != project.getOwnerId();
      boolean renames =
          update.hasName()
              && conditions.getRepositoryName().getProtected()
              && !Rulesets.selectsProject(ruleset, project.toBuilder().setName(update.getName()));
      boolean movesDefault =
          update.hasDefaultBranch()
              && !update.getDefaultBranch().equals(project.getDefaultBranch())
              && Iterables.contains(
                  Iterables.concat(
                      conditions.getRefName().getIncludeList(),
                      conditions.getRefName().getExcludeList()),
                  Rulesets.DEFAULT_BRANCH);
      if ((transfers || renames || movesDefault) && !isOwner(catalog, access)) {
        throw new RefusedException(
            Code.FORBIDDEN,
            "only an owner of %s can change the project's %s, on which the ruleset %s depends"
                .formatted(
                    project.getOwnerLogin(),
                    transfers ? "owner" : renames ? "name" : "default branch",
                    Violation.quote(ruleset.getDefinition().getName())));
      }
    }
  }

  private static boolean isOwner(CatalogView catalog, ProjectAccess access) {
    return access.principal().isSiteAdmin()
        || catalog
            .findMembership(access.principal().id(), access.project().getOwnerId(), 0)
            .filter(Membership::getAdmin)
            .isPresent();
  }

  private List<String> listPendingReasons(ProjectView view, Project project, Ruleset ruleset) {
    List<String> reasons = new ArrayList<>();
    listLackingSites(ruleset).forEach(site -> reasons.add(site + " has not received the ruleset"));
    // A closed project takes no writes, and gets its rules when it is reopened.
    if (project.getLifecycle() != Project.Lifecycle.ACTIVE) {
      return reasons;
    }
    if (!RulesetProtection.isApplied(view, ruleset, project.getDefaultBranch())) {
      reasons.add("the project does not have the merge conditions yet");
    }
    for (String scope :
        RulesetProtection.listAwaitedScopes(view, ruleset, project.getDefaultBranch())) {
      reasons.add("%s still owns %s".formatted(view.leases().getOwner(scope), scope));
    }
    return reasons;
  }

  private CatalogView readAsOwner(Principal caller, long organizationId) {
    CatalogView view = catalog.syncView();
    OrganizationService.requireOwner(view, caller, organizationId);
    return view;
  }
}

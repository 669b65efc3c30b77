package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.catalog.SubscriptionView;
import dev.legate.core.proto.LogState.Erasure;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.site.Identities;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Finds the projects without which a site cannot become the primary. */
public final class MissingProjects {
  private static final int PROJECTS_PER_PAGE = 2048;
  private static final int MAX_NAMED_COUNT = 50;

  private MissingProjects() {}

  /** Returns whether the promotion of the catalog's site would leave {@code project} incomplete. */
  public static boolean blocksPromotion(ProjectView catalog, Project project, ProjectCopy copy) {
    // A finished copy of all projects omits a deleted one only if that has no record.
    boolean hasCopiedAll =
        !Identities.read(catalog).hasRejoin()
            && new SubscriptionView(catalog).getVersion(catalog.site()) == 0;
    return isIncomplete(
        catalog,
        project,
        copy,
        /* skipsDeleted= */ hasCopiedAll && copy.getApplied().getHeadsCount() == 0);
  }

  private static boolean isIncomplete(
      ProjectView catalog, Project project, ProjectCopy copy, boolean skipsDeleted) {
    if (mayBePartialCopyOfFormat6(catalog, copy)) {
      return true;
    }
    if (copy.getComplete()) {
      return false;
    }
    SubscriptionView rules = new SubscriptionView(catalog);
    String site = catalog.site();
    if (copy.getErasure() != Erasure.NOT_ERASED
        || rules.getMode(site, project) == SubscriptionMode.UNSUBSCRIBED) {
      return true;
    }
    // A project that the site has followed since its creation lacks only records in transit.
    // Formats before version 7 stored neither version, so both can be 0.
    long followedSince =
        Math.max(
            rules.getVersion(site),
            catalog.findSite(site).map(SiteState::getAdmissionSequence).orElse(0L));
    return !(skipsDeleted && project.getLifecycle() == Project.Lifecycle.DELETED)
        && (project.getCreationVersion() <= followedSince
            || (!rules.includesAllProjects(site)
                && project.getSpecVersion() != project.getCreationVersion()));
  }

  /** A rejoin of format 6 did not mark the copies that began empty, so they pass for complete. */
  private static boolean mayBePartialCopyOfFormat6(ProjectView catalog, ProjectCopy copy) {
    SiteIdentity identity = Identities.read(catalog);
    return identity.hasRejoin()
        && !identity.hasBeganEmpty()
        && copy.getAdopted()
        && !copy.getAdmitted()
        && !copy.getHasSavedCopy();
  }

  /**
   * The target of a switchover must be a writer too, and must stay one. It awaits deleted projects.
   */
  public static boolean blocksSwitchover(ProjectView catalog, Project project, ProjectCopy copy) {
    return new SubscriptionView(catalog).getMode(catalog.site(), project)
            != SubscriptionMode.READ_WRITE
        || isIncomplete(catalog, project, copy, /* skipsDeleted= */ true);
  }

  /** Refuses while a site that was added lacks a project from before its admission. */
  public static void requireInitialCopy(ProjectView catalog, Copies copies) {
    String site = catalog.site();
    long admissionSequence =
        catalog
            .findSite(site)
            .filter(member -> member.getIncarnation() == 0 && !catalog.isPrimary())
            .map(SiteState::getAdmissionSequence)
            .orElse(0L);
    Predicate<Project> isAwaited =
        project ->
            project.getCreationVersion() < admissionSequence
                && new SubscriptionView(catalog).getMode(site, project)
                    == SubscriptionMode.READ_WRITE;
    if (new CatalogView(catalog).streamProjectsById(CATALOG_ID).noneMatch(isAwaited)) {
      return;
    }
    List<String> names =
        listNames(
            catalog,
            copies,
            (project, copy) -> isAwaited.test(project) && blocksPromotion(catalog, project, copy));
    if (!names.isEmpty()) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s has yet to receive %s; see `legate site status`".formatted(site, formatNames(names)));
    }
  }

  /** Returns the sorted names of the projects whose copies at this site match {@code filter}. */
  static List<String> listNames(
      ProjectView catalog, Copies copies, BiPredicate<Project, ProjectCopy> filter) {
    List<Project> projects =
        new CatalogView(catalog)
            .streamProjectsById(CATALOG_ID)
            .filter(project -> !project.getPurged())
            .toList();
    List<String> names = new ArrayList<>();
    for (List<Project> page : Iterables.partition(projects, PROJECTS_PER_PAGE)) {
      Map<Long, ProjectCopy> copiesById =
          Maps.uniqueIndex(
              copies.readCopies(page.stream().map(Project::getId).toList()),
              ProjectCopy::getProjectId);
      page.stream()
          .filter(project -> filter.test(project, requireNonNull(copiesById.get(project.getId()))))
          .map(CatalogNames::formatFullName)
          .forEach(names::add);
    }
    return names.stream().sorted().toList();
  }

  static String formatNames(List<String> names) {
    String named = String.join(", ", Iterables.limit(names, MAX_NAMED_COUNT));
    return names.size() > MAX_NAMED_COUNT
        ? "%s and %d more projects".formatted(named, names.size() - MAX_NAMED_COUNT)
        : named;
  }
}

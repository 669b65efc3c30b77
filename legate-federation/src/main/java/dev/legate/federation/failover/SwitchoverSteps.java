package dev.legate.federation.failover;

import com.google.common.base.Ascii;
import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Fence;
import dev.legate.core.proto.Term;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.site.Terms;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.proto.SiteReport;
import dev.legate.federation.site.Identities;
import dev.legate.federation.site.Topology;
import java.util.Optional;

/** Decides the steps of a switchover. It does no I/O. */
public final class SwitchoverSteps {
  private SwitchoverSteps() {}

  /** Returns why the site {@code name} keeps the primary of {@code term} from handing over. */
  public static Optional<String> findObstacle(Term term, String name, SiteReport report) {
    if (report.getState() != SiteReport.State.SERVING || !report.getAdmitted()) {
      return Optional.of(
          "%s is %s"
              .formatted(
                  name,
                  report.getAdmitted() || report.getState() != SiteReport.State.SERVING
                      ? Ascii.toLowerCase(report.getState().name())
                      : "still receiving the catalog"));
    }
    return Optional.of("%s follows the primary %s".formatted(name, report.getTerm().getSite()))
        .filter(_ -> !Terms.sharesPromotion(report.getTerm(), term));
  }

  /**
   * Returns whether the new primary writes the project's first record, and so needs no handover.
   * The issuer of the ID does not show that, because this site can have been the primary before.
   */
  static boolean isCreatedAfterHandover(ProjectView catalog, long projectId) {
    return new CatalogView(catalog)
        .findProject(projectId)
        .filter(
            project -> project.getCreationVersion() > catalog.state().getHandover().getVersion())
        .isPresent();
  }

  /** Returns whether the catalog of the new primary says that projects remain to be handed over. */
  public static boolean isInProgress(ProjectView catalog, SiteIdentity identity) {
    return catalog.state().getSwitchoverUnfinished()
        && catalog.isPrimary()
        && !catalog.isFenced()
        && !Identities.hasOperation(identity);
  }

  /**
   * Returns the fence with which a replica redirects its outbox, if {@code copy} lacks a handover.
   * The new primary could otherwise need these records for a snapshot that brings the handover.
   */
  public static Optional<Fence> planRedirection(Topology topology, ProjectView copy) {
    Term term = topology.term();
    if (topology.switchoverUnfinished()) {
      term = topology.getPreviousTerm();
    }
    Term current = copy.getEffectiveTerm();
    if (!Terms.isLaterHandover(term, current)
        || term.getSite().equals(copy.site())
        || !copy.isAdmitted()
        || copy.isPrimary()
        // A fence would resume a stopped project.
        || !copy.log().state().getStreamFault().isEmpty()) {
      return Optional.empty();
    }
    // The former primary's vector can include records that follow its handover, which the new
    // primary may lack. This copy lacks the handover, and so has none of them.
    VersionVector delivered =
        VersionVectors.intersect(
            copy.log().getOutbox(current.getSite()).getAcknowledged(), copy.log().getApplied());
    return Optional.of(
        Fence.newBuilder().setTerm(term).putPositions(term.getSite(), delivered).build());
  }
}

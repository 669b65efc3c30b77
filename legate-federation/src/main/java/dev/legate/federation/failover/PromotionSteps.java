package dev.legate.federation.failover;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.site.Incarnations;
import dev.legate.core.stream.Streams;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.CopyList;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.proto.SiteReport;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Decides what a candidate must collect from the other sites. It does no I/O. */
public final class PromotionSteps {
  private PromotionSteps() {}

  /**
   * Returns whether the fenced site of {@code report} keeps its incarnation through the promotion.
   */
  public static boolean isSurvivor(SiteReport report) {
    return report.getState() == SiteReport.State.SERVING
        || (report.getState() == SiteReport.State.PROMOTING && report.getAdmitted());
  }

  /**
   * Returns whether a site can store a fence and send its records to the candidate. Even when it is
   * detached, a site follows the primary of its rejoin until its catalog admits it.
   */
  public static boolean suppliesRecords(
      SiteReport report, SiteIdentity identity, ProjectView catalog) {
    return report.getState() != SiteReport.State.REJOINING
        && catalog.exists()
        && (!identity.hasRejoin() || catalog.isAdmitted(identity.getFirstIncarnation()));
  }

  /**
   * Returns whether the candidate sends records to the survivor of {@code copy} before the Promote.
   * An empty copy has nothing to collect, and its site may not subscribe to the project.
   */
  public static boolean needsOutbox(ProjectCopy copy) {
    return copy.getProjectId() == ProjectView.CATALOG_ID || !SubscriptionSteps.isEmpty(copy);
  }

  /** Returns whether one of the sites has followed the catalog, and so has its revocations. */
  static boolean includesCurrentCatalog(Stream<SiteReport> reports) {
    return reports.anyMatch(report -> report.getAdmitted() && isSurvivor(report));
  }

  /**
   * Returns the records that {@code own} needs from the fenced copy {@code other}. A site that will
   * be sealed may have another history, which its rejoin rescues instead.
   */
  public static VersionVector selectTarget(ProjectCopy own, ProjectCopy other, SiteReport report) {
    return isSurvivor(report) || !(hasOrphans(own, other) || hasOrphans(other, own))
        ? other.getFencedVector()
        : VersionVector.getDefaultInstance();
  }

  /** Returns the participants whose incarnation a survivor's catalog in {@code answers} seals. */
  static List<String> listSealedSites(Map<String, CopyList> answers) {
    return answers.values().stream()
        .filter(answer -> answer.getReport().getAdmitted() && isSurvivor(answer.getReport()))
        .flatMap(answer -> answer.getCopiesList().stream())
        .flatMap(catalog -> catalog.getMembersList().stream())
        .filter(member -> member.getRetired() && isAtMostIncarnationOf(member, answers))
        .map(SiteState::getName)
        .distinct()
        .toList();
  }

  private static boolean isAtMostIncarnationOf(SiteState member, Map<String, CopyList> answers) {
    CopyList answer = answers.get(member.getName());
    return answer != null
        && !Incarnations.isAfter(answer.getReport().getIncarnation(), member.getIncarnation());
  }

  /** Returns whether {@code own} needs a seal of {@code other} that its own records exceed. */
  static boolean isBlockedBySeal(ProjectCopy own, ProjectCopy other, SiteReport report) {
    return isSurvivor(report)
        && !other.getSnapshotIncomplete()
        && hasOrphans(own, other)
        && !VersionVectors.covers(own.getApplied(), other.getFencedVector());
  }

  /** Returns whether {@code copy} has a record beyond a seal in {@code history}. */
  private static boolean hasOrphans(ProjectCopy copy, ProjectCopy history) {
    return copy.getApplied().getHeadsMap().entrySet().stream()
        .filter(head ->
            head.getValue().getSequence()
                > VersionVectors.getSequence(history.getApplied(), head.getKey()))
        .anyMatch(head ->
            history.getMembersList().stream().anyMatch(member -> hasEnded(member, head.getKey())));
  }

  private static boolean hasEnded(SiteState member, String stream) {
    long latestBase =
        Streams.getBase(Streams.getNameOfIncarnation(member.getName(), member.getIncarnation()));
    return Streams.getSite(stream).equals(member.getName())
        && (Streams.getBase(stream) < latestBase
            || (Streams.getBase(stream) == latestBase && member.getRetired()));
  }
}

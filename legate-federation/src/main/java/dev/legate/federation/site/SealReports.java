package dev.legate.federation.site;

import dev.legate.core.proto.SiteState;
import dev.legate.core.site.Incarnations;
import dev.legate.core.site.Terms;
import dev.legate.federation.proto.SiteReport;

/** Reads from the reports of two sites whether one has sealed the other. It does no I/O. */
public final class SealReports {
  private SealReports() {}

  /** Returns whether the catalog of {@code judge} has ended the incarnation of {@code subject}. */
  public static boolean hasSealed(SiteReport judge, SiteReport subject) {
    if (!judge.getAdmitted()) {
      // The catalog may be outdated, or belong to an abandoned history.
      return false;
    }
    if (!judge.hasReceiver()) {
      // A restored primary was promoted without a site that had joined after its backup.
      return subject.getAdmitted()
          && Terms.PROMOTION_ORDER.compare(judge.getTerm(), subject.getTerm()) > 0;
    }
    return isEnded(judge.getReceiver(), subject);
  }

  /** Returns whether {@code member} describes the end of the incarnation of {@code subject}. */
  public static boolean isEnded(SiteState member, SiteReport subject) {
    return Math.max(member.getIncarnation(), member.getJoiningIncarnation())
            > subject.getIncarnation()
        || (member.getRetired()
            && !Incarnations.isAfter(subject.getFirstIncarnation(), member.getIncarnation()));
  }
}

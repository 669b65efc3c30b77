package dev.legate.federation.site;

import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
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
      return followsEarlierPromotion(subject, judge.getTerm());
    }
    return isEnded(judge.getTerm(), judge.getReceiver(), subject);
  }

  /**
   * Like {@link #isEnded(SiteState, SiteReport)}, for a {@code member} of a catalog with {@code
   * term}. Its seal also ends the incarnations that only an earlier primary has admitted.
   */
  public static boolean isEnded(Term term, SiteState member, SiteReport subject) {
    return isEnded(member, subject)
        || (member.getRetired() && followsEarlierPromotion(subject, term));
  }

  /** Returns whether {@code member} describes the end of the incarnation of {@code subject}. */
  public static boolean isEnded(SiteState member, SiteReport subject) {
    return Math.max(member.getIncarnation(), member.getJoiningIncarnation())
            > subject.getIncarnation()
        || (member.getRetired()
            && !Incarnations.isAfter(subject.getFirstIncarnation(), member.getIncarnation()));
  }

  private static boolean followsEarlierPromotion(SiteReport subject, Term term) {
    return subject.getAdmitted() && Terms.PROMOTION_ORDER.compare(term, subject.getTerm()) > 0;
  }
}

package dev.legate.core.site;

import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
import java.util.Comparator;

/** Orders the terms of primaries: by their promotions, and then by the handovers since. */
public final class Terms {
  /** Terms that compare as equal belong to one history, in which no record was lost. */
  public static final Comparator<Term> PROMOTION_ORDER =
      Comparator.comparing(
          Terms::getPromotion,
          Comparator.comparingInt((Term term) -> Incarnations.toOrdinal(term.getIncarnation()))
              .thenComparing(Term::getSite));

  public static final Comparator<Term> ORDER =
      PROMOTION_ORDER.thenComparingLong(Term::getHandoverCount);

  private Terms() {}

  /** Returns the term of the promoted or founding primary that {@code term} descends from. */
  public static Term getPromotion(Term term) {
    return term.hasPromotion() ? term.getPromotion() : term;
  }

  public static boolean sharesPromotion(Term term, Term other) {
    return PROMOTION_ORDER.compare(term, other) == 0;
  }

  /** Returns whether one or more handovers lead from {@code earlier} to {@code term}. */
  public static boolean isLaterHandover(Term term, Term earlier) {
    return term.getHandoverCount() > earlier.getHandoverCount() && sharesPromotion(term, earlier);
  }

  /** Returns the term in which {@code target} succeeds the primary of {@code term}. */
  public static Term createNext(Term term, SiteState target) {
    return Term.newBuilder()
        .setSite(target.getName())
        .setIncarnation(target.getIncarnation())
        .setHandoverCount(term.getHandoverCount() + 1)
        .setPromotion(getPromotion(term))
        .setFormerSite(term.getSite())
        .build();
  }

  /** Returns the term that the handover of {@code term} has ended, without its own predecessor. */
  public static Term createPrevious(Term term, SiteState formerPrimary) {
    return term.getHandoverCount() == 1
        ? term.getPromotion()
        : term.toBuilder()
            .setSite(formerPrimary.getName())
            .setIncarnation(formerPrimary.getIncarnation())
            .setHandoverCount(term.getHandoverCount() - 1)
            .clearFormerSite()
            .build();
  }
}

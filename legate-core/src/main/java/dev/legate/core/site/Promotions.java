package dev.legate.core.site;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.number.NumberSpan;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Fence;
import dev.legate.core.proto.Promote;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
import dev.legate.core.status.MissedStatuses;
import dev.legate.core.stream.LogWriter;
import dev.legate.core.stream.Streams;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The steps that make another site the primary of a project. Every survivor stores a fence, which
 * stops the former primary's records. The candidate collects what each had at that moment, and only
 * then seals the lost sites, so no survivor has orphans.
 */
public final class Promotions {
  private Promotions() {}

  /** Refuses a term below that of a competing promotion. */
  public static void storeFence(MutableTables tables, String site, Command command) {
    ProjectView view = new ProjectView(tables, site);
    Fence fence = command.getFence();
    if (!Terms.isLaterHandover(fence.getTerm(), view.getEffectiveTerm())) {
      requireUncontested(view, fence.getTerm());
    }
    LogWriter writer = new LogWriter(tables, site);
    if (fence.getTerm().getSite().equals(site)) {
      // A candidate that has unsubscribed from the project collects it again.
      writer.clearErasure();
    }
    if (!view.getEffectiveTerm().equals(fence.getTerm())) {
      if (command.getIncarnation() != Incarnations.NONE) {
        writer.raiseIncarnation(command.getIncarnation());
      }
      writer.replaceFence(Optional.of(fence.getTerm()));
      // A record of a rolled-back primary may have stopped the project.
      writer.resumeStreams();
    }
    new TreeMap<>(fence.getPositionsMap())
        .forEach((peer, applied) -> {
          if (!view.isFenced() || view.log().state().containsOutboxes(peer)) {
            return;
          }
          if (fence.getTerm().getHandoverCount() > 0) {
            writer.redirectOutbox(peer, applied);
          } else {
            writer.openOutbox(peer, applied, /* joiningIncarnation= */ 0);
          }
        });
  }

  /** Does nothing in a project that has the term already, or that no survivor has received. */
  public static void promote(CommandContext context) {
    ProjectView view = context.view();
    Promote request = context.command().getPromote();
    Term term = request.getTerm();
    requireUncontested(view, term);
    view.log().requireComplete();
    if (view.getTerm().equals(term) || view.state().getSitesCount() == 0) {
      return;
    }
    if (!term.getSite().equals(context.site())
        || !view.getEffectiveTerm().equals(term)
        || !view.log().isAdopted(context.command().getIncarnation())) {
      throw new RefusedException(
          Code.CONFLICT, "%s has not fenced the project for its promotion".formatted(view.site()));
    }
    SiteState self =
        request.getMembersList().stream()
            .filter(member -> member.getName().equals(context.site()))
            .findFirst()
            .orElseThrow();
    requirePromotable(self, term.getIncarnation());
    String formerPrimary = view.state().getPrimary();
    context.appendToStream(Streams.getNameOfIncarnation(term.getSite(), term.getIncarnation()));
    SiteChange.Builder promoted =
        SiteChange.newBuilder()
            .setPromoted(term.getIncarnation())
            .setPromotedIndex(self.getIndex())
            .setPromotedContinuously(view.isAdmitted());
    if (request.hasCredentialExpiry()) {
      promoted.setCredentialExpiry(request.getCredentialExpiry());
    }
    Membership.emit(context, context.site(), promoted);
    // The former primary of a switchover can survive with the role in some projects.
    boolean survives =
        request.getMembersList().stream()
            .anyMatch(member -> member.getName().equals(formerPrimary) && !member.getRetired());
    if (!formerPrimary.equals(context.site()) && !survives) {
      Membership.seal(context, formerPrimary, /* joiningIncarnation= */ 0);
    }
    Membership.sealEndedIncarnations(context, request.getMembersList());
    if (view.projectId() != ProjectView.CATALOG_ID && view.isCurrent(formerPrimary)) {
      ReviewNumbers.reserve(context, formerPrimary, ReviewNumbers.MINIMUM_RESERVE);
    }
    Subscribers.answerClosingRecords(context);
    MissedStatuses.flagDeferredMerges(context.tables(), context);
  }

  /** Refuses unless {@code site} has a span of review numbers for {@code incarnation}. */
  public static void requirePromotable(SiteState site, int incarnation) {
    Incarnations.requireUsable(site.getName(), incarnation);
    int last = NumberSpan.getLastIncarnation(site.getIndex());
    if (incarnation > last) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "%s has no review numbers for a promotion as incarnation %d; the last is %d"
              .formatted(site.getName(), incarnation, last));
    }
  }

  /**
   * Returns whether a copy at {@code appliedTerm} can no longer reach {@code term}. Competing
   * candidates can take equal incarnations, but one history needs increasing ones, because they
   * order catalog versions.
   */
  public static boolean isSuperseded(Term term, Term appliedTerm, Term effectiveTerm) {
    return Terms.ORDER.compare(effectiveTerm, term) > 0
        || (!appliedTerm.equals(term)
            && !Incarnations.isAfter(
                term.getIncarnation(), Terms.getPromotion(appliedTerm).getIncarnation()));
  }

  private static void requireUncontested(ProjectView view, Term term) {
    Term current = view.getEffectiveTerm();
    if (isSuperseded(term, view.getTerm(), current)) {
      throw new RefusedException(
          Code.CONFLICT,
          "%s follows incarnation %d of %s, which supersedes the promotion of %s"
              .formatted(view.site(), current.getIncarnation(), current.getSite(), term.getSite()));
    }
  }
}

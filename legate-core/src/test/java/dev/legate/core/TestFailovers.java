package dev.legate.core;

import com.google.common.primitives.Ints;
import dev.legate.core.proto.AdmitSite;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Fence;
import dev.legate.core.proto.OrphanBatch;
import dev.legate.core.proto.Promote;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.rescue.DeferralPlanner;
import dev.legate.core.rescue.DeferredOrphans;
import dev.legate.core.rescue.TestRescues;
import dev.legate.core.site.Incarnations;
import dev.legate.core.site.Rejoins;
import dev.legate.core.site.SavedCopies;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Takes the steps of a rejoin and of a promotion between {@link TestSite}s. */
public final class TestFailovers {
  private TestFailovers() {}

  public static void rejoinSite(TestSite site, TestSite primary) {
    sealSite(site, primary);
    admitSite(site, primary);
  }

  /** Gives {@code site} a new incarnation, in whose favor {@code primary} seals the former one. */
  public static void sealSite(TestSite site, TestSite primary) {
    SiteState member = primary.view().findSite(site.name).orElseThrow();
    site.incarnation =
        1
            + Ints.max(
                Incarnations.FIRST - 1,
                site.incarnation,
                member.getIncarnation(),
                member.getJoiningIncarnation());
    primary.accept(
        Command.newBuilder()
            .setSealSite(
                SiteState.newBuilder().setName(site.name).setJoiningIncarnation(site.incarnation)));
  }

  public static void admitSite(TestSite site, TestSite primary) {
    settleSavedCopy(site);
    VersionVector applied = site.view().log().getApplied();
    if (Rejoins.hasOrphans(primary.view(), applied) || DeferredOrphans.exists(site.view())) {
      TestRescues.rescueSite(site, primary);
      while (!site.apply(Command.newBuilder().setDiscardHistory(applied)).hasRefusal()) {}
    } else {
      site.accept(Command.newBuilder().setAdoptHistory(applied));
    }
    primary.accept(buildAdmission(site));
    primary.deliverTo(site);
    settleSavedCopy(site);
  }

  public static void settleSavedCopy(TestSite site) {
    if (SavedCopies.isSettlementDue(site.view(), site.incarnation)) {
      List<OrphanBatch> batches = new ArrayList<>();
      DeferralPlanner.planDeferral(site.view(), _ -> true, batches::add);
      batches.forEach(batch -> site.accept(Command.newBuilder().setRescueOrphans(batch)));
    }
    while (!site.apply(Command.newBuilder().setSettleSavedCopy(true)).hasRefusal()) {}
  }

  public static Command.Builder buildAdmission(TestSite site) {
    return Command.newBuilder()
        .setAdmitSite(
            AdmitSite.newBuilder()
                .setSite(site.name)
                .setIncarnation(site.incarnation)
                .setApplied(site.view().log().getApplied()));
  }

  /** Makes {@code candidate} the primary, and seals every site but the {@code survivors}. */
  public static void promoteSite(TestSite candidate, int incarnation, TestSite... survivors) {
    Term term = createTerm(candidate, incarnation);
    for (TestSite survivor : survivors) {
      survivor.accept(buildFence(term, candidate));
    }
    candidate.accept(buildFence(term, survivors));
    for (TestSite survivor : survivors) {
      survivor.deliverTo(candidate);
    }
    candidate.accept(buildPromotion(candidate, term, survivors));
  }

  public static Term createTerm(TestSite site, int incarnation) {
    return Term.newBuilder().setSite(site.name).setIncarnation(incarnation).build();
  }

  public static Command.Builder buildFence(Term term, TestSite... peers) {
    Fence.Builder fence = Fence.newBuilder().setTerm(term);
    for (TestSite peer : peers) {
      fence.putPositions(peer.name, peer.view().log().getApplied());
    }
    return Command.newBuilder().setFence(fence);
  }

  public static Command.Builder buildPromotion(
      TestSite candidate, Term term, TestSite... survivors) {
    Promote.Builder promote = Promote.newBuilder().setTerm(term);
    for (SiteState member : candidate.view().state().getSitesList()) {
      promote.addMembers(
          member.toBuilder()
              .setRetired(
                  Arrays.stream(survivors).noneMatch(site -> site.name.equals(member.getName()))));
    }
    return Command.newBuilder().setPromote(promote);
  }
}

package dev.legate.testing.history;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.legate.testing.history.Action.Merge;
import dev.legate.testing.history.Action.MoveLease;
import dev.legate.testing.history.Action.Push;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** During a cut a site never acts on a guess about the other site. */
final class DisconnectionCheck extends Check {
  /** Until then, a tunnel may still be opening. */
  private static final Duration TUNNEL_TIMEOUT = Duration.ofSeconds(10);

  private final ListMultimap<ProjectKey<Integer>, Operation<Merge>> mergeAttempts;

  DisconnectionCheck(History history) {
    super(history);
    mergeAttempts =
        Multimaps.index(
            history.selectAll(Merge.class), merge -> merge.qualify(merge.action().number()));
  }

  @Override
  void run() {
    for (Fault fault : history.faults()) {
      if (fault.kind() == Fault.Kind.CUT_LINK) {
        List<Operation<?>> covered =
            history.operations().stream()
                .filter(fault::covers)
                .filter(this::needsOtherSite)
                .toList();
        History cut =
            new History(
                history.primarySite(), covered, List.of(fault), List.of(), List.of(), List.of());
        checkSingleWriter(cut);
        checkMerges(cut);
        checkLeaseMoves(cut);
      } else if (fault.kind() == Fault.Kind.BREAK_ONE_LINK) {
        checkTunnel(fault);
      }
    }
  }

  /**
   * The recovery from a site's fault has no recorded end, so such a fault excuses the whole run.
   */
  private void checkTunnel(Fault fault) {
    if (history.faults().stream().map(Fault::kind).anyMatch(FaultInjector.SITE_FAULTS::contains)) {
      return;
    }
    history.operations().stream()
        .filter(operation ->
            fault.covers(operation)
                && operation.startNanos() > fault.startNanos() + TUNNEL_TIMEOUT.toNanos()
                && operation.error().contains("disconnected"))
        .forEach(operation ->
            report(Promise.AVAILABILITY, "One broken link counted as a cut", operation, fault));
  }

  /** A primary that has sealed its peer needs no link to it, and leases move with the role. */
  private boolean needsOtherSite(Operation<?> operation) {
    return history.faults().stream()
        .noneMatch(fault -> fault.kind().involvesAllSites() && fault.overlaps(operation));
  }

  private void checkSingleWriter(History cut) {
    Map<ProjectKey<String>, Operation<Push>> firstPushes = new HashMap<>();
    for (Operation<Push> push : cut.selectAcknowledged(Push.class)) {
      for (RefChange change : push.action().changes()) {
        Operation<Push> first = firstPushes.putIfAbsent(push.qualify(change.ref()), push);
        if (first != null && !first.site().equals(push.site())) {
          report(Promise.P2, "Two sites wrote one ref during a cut", first, push, cut.faults());
        }
      }
    }
  }

  private void checkMerges(History cut) {
    for (Operation<Merge> merge : cut.selectAcknowledged(Merge.class)) {
      // An attempt before the cut may have merged the review.
      Operation<Merge> firstAttempt =
          mergeAttempts.get(merge.qualify(merge.action().number())).getFirst();
      if (cut.faults().getFirst().covers(firstAttempt)) {
        report(
            Promise.P5,
            "A merge to the protected branch succeeded during a cut",
            merge,
            cut.faults());
      }
    }
  }

  private void checkLeaseMoves(History cut) {
    for (Operation<MoveLease> move : cut.selectAcknowledged(MoveLease.class)) {
      if (!move.action().previousSite().isEmpty()) {
        report(Promise.P5, "A lease moved during a cut", move, cut.faults());
      }
    }
  }
}

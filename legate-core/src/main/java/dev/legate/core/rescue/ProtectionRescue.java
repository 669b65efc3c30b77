package dev.legate.core.rescue;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StatusReporter;
import dev.legate.core.ref.Protection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Replays the protection that an orphan added, and none of what it removed. */
final class ProtectionRescue {
  private ProtectionRescue() {}

  static void replayRule(RescueContext rescue, ProtectionRule late) {
    Optional<ProtectionRule> current =
        Protection.listOwnRules(rescue.context().view()).stream()
            .filter(rule -> rule.getPattern().equals(late.getPattern()))
            .findFirst();
    ProtectionRule combined = current.map(rule -> combineRules(rule, late)).orElse(late);
    if (!current.equals(Optional.of(combined))) {
      try {
        Protection.protect(rescue.context(), combined);
      } catch (RefusedException e) {
        if (e.getCode() == Code.LEASE_REQUIRED) {
          throw e;
        }
        rescue.listUnappliedEdit(
            "protection of %s: %s".formatted(late.getPattern(), e.getMessage()));
        return;
      }
    }
    if (!combined.equals(late)) {
      rescue.listUnappliedEdit(
          "parts of the rule for %s, which now has the stricter value of each setting"
              .formatted(late.getPattern()));
    }
  }

  /** Returns a rule that permits only what both {@code current} and {@code late} permit. */
  private static ProtectionRule combineRules(ProtectionRule current, ProtectionRule late) {
    // A set field adds a requirement, except for the fields that are assigned below.
    ProtectionRule.Builder combined =
        current.toBuilder()
            .mergeFrom(late)
            .setRequiredApprovals(
                Math.max(current.getRequiredApprovals(), late.getRequiredApprovals()))
            .setAllowContributorApprovals(
                current.getAllowContributorApprovals() && late.getAllowContributorApprovals())
            .clearRequiredStatuses()
            .clearStatusReporters()
            .clearMergerIds();
    Stream.concat(
            current.getRequiredStatusesList().stream(), late.getRequiredStatusesList().stream())
        .distinct()
        .forEach(combined::addRequiredStatuses);
    combined.addAllStatusReporters(combineReporters(current, late));
    (current.getRestrictMergers() ? current : late)
        .getMergerIdsList().stream()
            .filter(id -> !late.getRestrictMergers() || late.getMergerIdsList().contains(id))
            .forEach(combined::addMergerIds);
    return combined.build();
  }

  /** A context without reporters accepts everybody, so disjoint lists keep the current one. */
  private static List<StatusReporter> combineReporters(
      ProtectionRule current, ProtectionRule late) {
    List<StatusReporter> reporters = new ArrayList<>();
    ListMultimap<String, StatusReporter> currentByContext =
        Multimaps.index(current.getStatusReportersList(), StatusReporter::getContext);
    for (String context : currentByContext.keySet()) {
      List<StatusReporter> shared =
          currentByContext.get(context).stream()
              .filter(late.getStatusReportersList()::contains)
              .toList();
      reporters.addAll(shared.isEmpty() ? currentByContext.get(context) : shared);
    }
    late.getStatusReportersList().stream()
        .filter(reporter -> !currentByContext.containsKey(reporter.getContext()))
        .forEach(reporters::add);
    return reporters;
  }
}

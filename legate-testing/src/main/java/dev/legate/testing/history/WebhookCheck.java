package dev.legate.testing.history;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Each hook delivers every update of a ref, in order, and repeats it only under the same ID. */
final class WebhookCheck extends Check {
  WebhookCheck(History history) {
    super(history);
  }

  @Override
  void run() {
    Map<ProjectKey<String>, List<Delivery>> deliveriesByHook =
        history.deliveries().stream()
            .collect(groupingBy(delivery -> new ProjectKey<>(delivery.project(), delivery.site())));
    history
        .hooks()
        .forEach(hook -> checkHook(hook, deliveriesByHook.getOrDefault(hook, List.of())));
    checkUnique(history.deliveries(), Delivery::id, "Two events had the same delivery ID");
  }

  private void checkHook(ProjectKey<String> hook, List<Delivery> deliveries) {
    Map<String, List<RefChange>> deliveredByRef =
        deliveries.stream().map(Delivery::change).distinct().collect(groupingBy(RefChange::ref));
    history
        .getReferenceState(hook.project())
        .histories()
        .forEach((ref, changes) -> {
          // The protected branch was created before the hook.
          List<RefChange> expected =
              changes.stream().skip(ref.equals(Workspace.PROTECTED_REF) ? 1 : 0).toList();
          List<RefChange> delivered = deliveredByRef.getOrDefault(ref, List.of());
          if (!delivered.equals(omitMissedChanges(hook, expected, delivered))) {
            report(
                Promise.WEBHOOKS, "Events differ from a ref's history", hook, expected, delivered);
          }
        });
    Set<RefChange> ambiguousChanges = listAmbiguousChanges(hook.key(), deliveries);
    checkUnique(
        deliveries.stream()
            .filter(delivery -> !ambiguousChanges.contains(delivery.change()))
            .toList(),
        Delivery::change,
        "An event had two delivery IDs");
  }

  /**
   * A site announces no change while it does not store the project. Returns {@code expected}
   * without those that are not {@code delivered}, unless they follow the site's last admission.
   */
  private List<RefChange> omitMissedChanges(
      ProjectKey<String> hook, List<RefChange> expected, List<RefChange> delivered) {
    OptionalLong admissionNanos =
        history.faults().stream()
            .filter(fault -> fault.changesSubscription(hook.key(), hook.project()))
            .mapToLong(Fault::endNanos)
            .max();
    if (admissionNanos.isEmpty()) {
      return expected;
    }
    Set<RefChange> laterChanges =
        history.selectAcknowledged(Action.Push.class).stream()
            .filter(push -> push.startNanos() > admissionNanos.getAsLong())
            .flatMap(push -> push.action().changes().stream())
            .collect(toSet());
    return expected.stream()
        .filter(change -> delivered.contains(change) || laterChanges.contains(change))
        .toList();
  }

  /** Returns the changes that two different events of a site that has rejoined can describe. */
  private Set<RefChange> listAmbiguousChanges(String site, List<Delivery> deliveries) {
    List<Fault> rejoins = history.listRejoins(site);
    if (rejoins.isEmpty()) {
      return Set.of();
    }
    List<RefChange> changes = deliveries.stream().map(Delivery::change).toList();
    // The repeat of a provisional branch's creation can have its claimed name, as the claim did.
    Map<String, Set<String>> refsByNewId =
        changes.stream()
            .filter(change -> NewBranchClient.isOwnRef(change.ref()))
            .filter(change -> !change.isDeletion())
            .collect(groupingBy(RefChange::newId, mapping(RefChange::ref, toSet())));
    Stream<RefChange> claimed =
        changes.stream()
            .filter(change -> refsByNewId.getOrDefault(change.newId(), Set.of()).size() > 1);
    // Both histories can delete one commit's branch.
    Stream<RefChange> deletedTwice =
        history.selectAll(Action.Push.class).stream()
            .filter(push -> !push.wasRefused())
            .filter(push ->
                rejoins.stream()
                    .anyMatch(fault -> !fault.forks().isEmpty() && fault.overlaps(push)))
            .flatMap(push -> push.action().changes().stream())
            .filter(RefChange::isDeletion)
            .collect(groupingBy(Function.identity(), counting()))
            .entrySet()
            .stream()
            .filter(entry -> entry.getValue() > 1)
            .map(Map.Entry::getKey);
    return Stream.concat(claimed, deletedTwice).collect(toSet());
  }

  private void checkUnique(
      List<Delivery> deliveries, Function<Delivery, ?> getKey, String summary) {
    deliveries.stream().collect(groupingBy(getKey, toSet())).values().stream()
        .filter(group -> group.size() > 1)
        .forEach(group -> report(Promise.WEBHOOKS, summary, group));
  }
}

package dev.legate.testing.history;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Map;
import java.util.function.Function;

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
          if (!delivered.equals(expected)) {
            report(
                Promise.WEBHOOKS, "Events differ from a ref's history", hook, expected, delivered);
          }
        });
    // A restored site can repeat the updates of a provisional branch under its claimed name.
    checkUnique(
        deliveries.stream()
            .filter(delivery ->
                !history.hasRejoin() || !NewBranchClient.isOwnRef(delivery.change().ref()))
            .toList(),
        Delivery::change,
        "An event had two delivery IDs");
  }

  private void checkUnique(
      List<Delivery> deliveries, Function<Delivery, ?> getKey, String summary) {
    deliveries.stream().collect(groupingBy(getKey, toSet())).values().stream()
        .filter(group -> group.size() > 1)
        .forEach(group -> report(Promise.WEBHOOKS, summary, group));
  }
}

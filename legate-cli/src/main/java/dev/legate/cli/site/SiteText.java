package dev.legate.cli.site;

import com.fasterxml.jackson.databind.JsonNode;

/** Describes parts of the responses of {@code /status} and {@code /sites}. */
final class SiteText {
  private SiteText() {}

  static boolean isServing(JsonNode site) {
    return site.path("state").asText().equals("serving");
  }

  /** Returns the state of a site, with its progress and what it waits for. */
  static String describeState(JsonNode site) {
    if (!site.hasNonNull("state")) {
      return "unreachable";
    }
    return site.path("state").asText() + (isServing(site) ? "" : describeProgress(site));
  }

  static String describeSwitchover(JsonNode switchover) {
    return "The primary role is moving from %s to %s%s"
        .formatted(
            switchover.path("from").asText(),
            switchover.path("to").asText(),
            describeProgress(switchover));
  }

  private static String describeProgress(JsonNode operation) {
    long totalCount = operation.path("totalProjects").asLong();
    String reason = operation.path("reason").asText("");
    return (totalCount == 0
            ? ""
            : ", %d of %d projects"
                .formatted(operation.path("completedProjects").asLong(), totalCount))
        + (reason.isEmpty() ? "" : ": " + reason);
  }

  static String describeSubscription(JsonNode subscription) {
    long readOnlyCount = subscription.path("readOnlyProjects").asLong();
    return "%s subscribes to %d of %d projects%s."
        .formatted(
            subscription.path("site").asText(),
            subscription.path("subscribedProjects").asLong(),
            subscription.path("totalProjects").asLong(),
            readOnlyCount == 0 ? "" : ", %d of them read-only".formatted(readOnlyCount));
  }

  static String describePendingProjects(JsonNode subscription) {
    String site = subscription.path("site").asText();
    String reason = subscription.path("reason").asText("");
    return subscription.hasNonNull("pendingProjects")
        ? "%s has %d projects to join or leave%s"
            .formatted(
                site,
                subscription.path("pendingProjects").asLong(),
                reason.isEmpty() ? "" : ": " + reason)
        : "Waiting for %s to report on its subscription".formatted(site);
  }

  /** Summarizes the subscription of an element of {@code /sites}. */
  static String describeProjects(JsonNode site) {
    long pendingCount = site.path("pendingSubscriptionProjects").asLong();
    return (site.path("partialSubscription").asBoolean() ? "subscription" : "all")
        + (pendingCount == 0 ? "" : ", %d pending".formatted(pendingCount));
  }

  static String describeStalledStream(JsonNode stream) {
    return "Replication of %s to %s is stalled: %s"
        .formatted(
            stream.path("project").asText(),
            stream.path("peer").asText(),
            stream.path("reason").asText());
  }

  static String describeStoppedStream(JsonNode stream) {
    return "Replication of %s is stopped: %s"
        .formatted(stream.path("project").asText(), stream.path("reason").asText());
  }
}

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
    String state = site.path("state").asText();
    if (!isServing(site) && site.path("totalProjects").asLong() > 0) {
      state +=
          ", %d of %d projects"
              .formatted(
                  site.path("completedProjects").asLong(), site.path("totalProjects").asLong());
    }
    String reason = site.path("reason").asText("");
    return reason.isEmpty() ? state : state + ": " + reason;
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

package dev.legate.cli.review;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.TerminalText;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Formats a review and its conversation for a terminal. */
final class ReviewReport {
  private final StringBuilder text = new StringBuilder();

  private ReviewReport() {}

  /**
   * Formats Legate's review JSON, extended with {@code stack}, {@code comments} and {@code
   * threads}.
   */
  static String formatReview(JsonNode review) {
    ReviewReport report = new ReviewReport();
    report.appendHeader(review);
    review
        .path("comments")
        .forEach(comment ->
            report.appendSection(formatCommentHeading(comment), comment.path("body").asText()));
    review.path("threads").forEach(report::appendThread);
    return TerminalText.removeControlCharacters(report.text).stripTrailing();
  }

  private void appendHeader(JsonNode review) {
    text.append(format("#%s %s\n", review, "/number", "/title"));
    appendField("URL", review.path("html_url").asText());
    appendField(
        "State",
        review.path("state").asText() + (review.path("draft").asBoolean() ? " (draft)" : ""));
    appendField("Author", review.path("author").asText());
    appendField("Source", review.path("source").asText(""));
    appendField("Target", review.path("target").asText());
    appendField("Revision", format("%s (%s)", review, "/revision", "/head_sha"));
    appendField(
        "Site",
        review.path("owner_site").asText()
            + (review.path("final").asBoolean() ? "" : " (not yet at the primary)"));
    appendList("Labels", review.path("labels"), JsonNode::asText);
    appendList("Reviewers", review.path("reviewers"), JsonNode::asText);
    appendList(
        "Votes",
        review.path("votes"),
        vote ->
            format(
                "%s: %s on revision %s (%s)", vote, "/user", "/verdict", "/revision", "/validity"));
    appendList(
        "Waits for",
        review.path("attention"),
        entry -> format("%s (%s)", entry, "/user", "/reason"));
    if (review.path("stack").size() > 1) {
      appendList(
          "Stack",
          review.path("stack"),
          entry -> format("#%s %s (%s)", entry, "/number", "/title", "/state"));
    }
    if (review.path("state").asText().equals("open")) {
      appendList("Blocked", review.path("blockers"), blocker -> blocker.path("message").asText());
    }
    if (!review.path("description").asText().isBlank()) {
      appendSection("Description", review.path("description").asText());
    }
  }

  private void appendThread(JsonNode thread) {
    String heading =
        format("%s:%s, thread %s", thread, "/path", "/line", "/id")
            + (thread.path("outdated").asBoolean() ? ", outdated" : "")
            + (thread.path("resolved").asBoolean() ? ", resolved" : "");
    appendSection(
        heading,
        joinItems(thread.path("comments"), comment -> format("%s: %s", comment, "/user", "/body")));
  }

  private void appendSection(String heading, String body) {
    text.append('\n').append(heading).append('\n').append(body.indent(2));
  }

  private void appendList(String label, JsonNode items, Function<JsonNode, String> formatter) {
    appendField(label, joinItems(items, formatter));
  }

  private void appendField(String label, String value) {
    List<String> lines = value.lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      text.append("%-11s%s\n".formatted(index == 0 ? label + ":" : "", lines.get(index)));
    }
  }

  private static String formatCommentHeading(JsonNode comment) {
    String action =
        switch (comment.path("state").asText()) {
          case "APPROVED" -> "approved";
          case "CHANGES_REQUESTED" -> "requested changes";
          default -> "commented";
        };
    return format("%s " + action + " at %s", comment, "/user/login", "/created_at");
  }

  private static String joinItems(JsonNode items, Function<JsonNode, String> formatter) {
    return items.valueStream().map(formatter).collect(Collectors.joining("\n"));
  }

  private static String format(String template, JsonNode object, String... jsonPointers) {
    return template.formatted(
        Arrays.stream(jsonPointers).map(pointer -> object.at(pointer).asText()).toArray());
  }
}

package dev.legate.cli.transfer;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A protection rule with Legate's logins and slugs. Its lists are sorted.
 *
 * @param flags those of {@link #FLAGS} that are true
 * @param reportersByContext an empty list lets every writer report the status
 */
record RuleSetting(
    Set<String> flags,
    int approvalCount,
    SortedMap<String, List<String>> reportersByContext,
    Optional<Mergers> mergers) {
  private static final ImmutableList<String> TOP_LEVEL_FLAGS =
      ImmutableList.of(
          "enforce_admins",
          "merge_queue",
          "required_linear_history",
          "required_conversation_resolution");
  private static final String STRICT = "strict";
  private static final String CODE_OWNERS = "require_code_owner_reviews";
  static final ImmutableList<String> FLAGS =
      ImmutableList.<String>builder().addAll(TOP_LEVEL_FLAGS).add(STRICT, CODE_OWNERS).build();

  /** The initial rule of a default branch. */
  static final RuleSetting INITIAL =
      new RuleSetting(Set.of(), 1, new TreeMap<>(), Optional.empty());

  record Mergers(List<String> users, List<String> teams) {
    private Mergers intersect(Mergers other) {
      return new Mergers(listCommon(users, other.users), listCommon(teams, other.teams));
    }
  }

  /** Parses an item of {@code GET /protection-rules}. */
  static RuleSetting parse(JsonNode rule) {
    JsonNode statuses = rule.path("required_status_checks");
    JsonNode reviews = rule.path("required_pull_request_reviews");
    JsonNode restrictions = rule.path("restrictions");
    SortedMap<String, List<String>> reportersByContext = new TreeMap<>();
    for (JsonNode check : statuses.path("checks")) {
      reportersByContext.put(check.path("context").asText(), listNames(check, "reporters", ""));
    }
    return new RuleSetting(
        FLAGS.stream()
            .filter(flag ->
                rule.path(flag).path("enabled").asBoolean()
                    || statuses.path(flag).asBoolean()
                    || reviews.path(flag).asBoolean())
            .collect(toSet()),
        reviews.path("required_approving_review_count").asInt(),
        reportersByContext,
        Optional.of(
                new Mergers(
                    listNames(restrictions, "users", "/login"),
                    listNames(restrictions, "teams", "/slug")))
            .filter(_ -> restrictions.isObject()));
  }

  /**
   * Returns this rule with the conditions of {@code source} too. A status keeps its reporters if
   * the two have none in common, because an empty list would admit every writer.
   */
  RuleSetting addConditions(RuleSetting source) {
    SortedMap<String, List<String>> combined = new TreeMap<>(reportersByContext);
    source.reportersByContext.forEach((context, reporters) ->
        combined.merge(
            context,
            reporters,
            (own, added) -> {
              List<String> common = own.isEmpty() ? added : listCommon(own, added);
              return common.isEmpty() ? own : common;
            }));
    return new RuleSetting(
        Set.copyOf(Sets.union(flags, source.flags)),
        Math.max(approvalCount, source.approvalCount),
        combined,
        mergers.map(own -> source.mergers.map(own::intersect).orElse(own)).or(source::mergers));
  }

  /** Returns the body of {@code PUT /branches/PATTERN/protection}. */
  Map<String, Object> toBody() {
    Map<String, Object> body = new TreeMap<>();
    TOP_LEVEL_FLAGS.forEach(flag -> body.put(flag, flags.contains(flag)));
    List<?> checks =
        reportersByContext.entrySet().stream()
            .map(status -> Map.of("context", status.getKey(), "reporters", status.getValue()))
            .toList();
    body.put("required_status_checks", Map.of(STRICT, flags.contains(STRICT), "checks", checks));
    body.put(
        "required_pull_request_reviews",
        Map.of(
            "required_approving_review_count",
            approvalCount,
            CODE_OWNERS,
            flags.contains(CODE_OWNERS)));
    mergers.ifPresent(
        names -> body.put("restrictions", Map.of("users", names.users(), "teams", names.teams())));
    return body;
  }

  private static List<String> listNames(JsonNode parent, String field, String namePointer) {
    return parent
        .path(field)
        .valueStream()
        .map(item -> item.at(namePointer).asText())
        .sorted()
        .toList();
  }

  private static List<String> listCommon(List<String> first, List<String> second) {
    return first.stream().filter(name -> second.stream().anyMatch(name::equalsIgnoreCase)).toList();
  }
}

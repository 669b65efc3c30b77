package dev.legate.cli.transfer.gerrit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import dev.legate.cli.transfer.host.AccessPlan;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.Config;

/** Finds the labels that a submit needs, apart from Code-Review, which is Legate's approval. */
final class SubmitRules {
  private static final Pattern LABEL_TERM =
      Pattern.compile("(?<![-\\w])label:([\\w-]+)(?:=MAX|[=>]=?\\+?[1-9])");
  private static final Pattern BLOCKING_TERM =
      Pattern.compile("label:([\\w-]+)(?:=MIN|[=<]=?-[1-9]|<0)");
  private static final Pattern STANDARD_EXPRESSION =
      Pattern.compile(
          "(?:\\s*(?:AND\\s+)?(?:label:[\\w-]+=MAX(?:,user=non_uploader)?|-label:[\\w-]+=MIN))+\\s*");

  /** A project's section replaces that of an ancestor with the same name. */
  private final Map<String, Config> labels = new TreeMap<>();

  private final Map<String, Config> requirements = new TreeMap<>();

  SubmitRules(List<ProjectConfig> configs, AccessPlan plan) {
    for (ProjectConfig files : configs) {
      Config config = files.parse();
      config.getSubsections("label").forEach(name -> labels.putIfAbsent(name, config));
      config
          .getSubsections("submit-requirement")
          .forEach(name -> requirements.putIfAbsent(name, config));
      if (files.hasPrologRules()) {
        plan.addGap("no equivalent of the submit rules in rules.pl; a merge needs one approval");
      }
    }
    requirements.forEach((name, _) -> {
      String expression = getRequirement(name, "submittableIf");
      boolean onlyThreads = expression.equals("-has:unresolved");
      if (!getRequirement(name, "applicableIf").isEmpty()
          || !(onlyThreads || STANDARD_EXPRESSION.matcher(expression).matches())) {
        plan.addGap(
            "no equivalent of the submit requirement %s; each label that it names is always required"
                .formatted(name));
      }
    });
  }

  /** Returns the labels that {@code ref} needs. */
  Set<String> listRequiredLabels(String ref) {
    return listLabels(
        ref, (function, values) -> function.startsWith("Max") && !values.isEmpty(), LABEL_TERM);
  }

  /** Returns the labels whose lowest vote blocks a submit to {@code ref}. */
  Set<String> listBlockingLabels(String ref) {
    return listLabels(
        ref,
        (function, values) ->
            function.endsWith("WithBlock")
                && values.stream().anyMatch(value -> value != null && value.startsWith("-")),
        BLOCKING_TERM);
  }

  /** {@code filter} takes the function of a label and its values. */
  private Set<String> listLabels(
      String ref, BiPredicate<String, List<String>> filter, Pattern termPattern) {
    Set<String> names = new TreeSet<>();
    labels.forEach((name, config) -> {
      List<String> branches = List.of(config.getStringList("label", name, "branch"));
      String function =
          requireNonNullElse(config.getString("label", name, "function"), "MaxWithBlock");
      if (filter.test(function, Arrays.asList(config.getStringList("label", name, "value")))
          && (branches.isEmpty()
              || branches.stream().anyMatch(pattern -> AccessRules.matchesRef(pattern, ref)))) {
        names.add(name);
      }
    });
    requirements.keySet().stream()
        .filter(name -> !getRequirement(name, "applicableIf").equals("is:false"))
        .flatMap(name -> termPattern.matcher(getRequirement(name, "submittableIf")).results())
        .forEach(term -> names.add(term.group(1)));
    names.removeIf("Code-Review"::equalsIgnoreCase);
    return names;
  }

  boolean requiresResolvedThreads() {
    return requirements.keySet().stream()
        .anyMatch(name -> getRequirement(name, "submittableIf").contains("-has:unresolved"));
  }

  private String getRequirement(String name, String key) {
    return Strings.nullToEmpty(
        requireNonNull(requirements.get(name)).getString("submit-requirement", name, key));
  }
}

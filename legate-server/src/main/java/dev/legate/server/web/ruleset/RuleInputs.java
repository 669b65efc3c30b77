package dev.legate.server.web.ruleset;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.legate.core.proto.Rule;
import dev.legate.core.proto.Rule.TextPattern.Operator;
import dev.legate.core.proto.RulesetDefinition;
import dev.legate.core.ruleset.Rulesets;
import dev.legate.core.ruleset.Rulesets.Subject;
import dev.legate.server.web.page.Form;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Converts rules to and from form fields: a checkbox {@code TYPE} for each type of rule, and a
 * field {@code TYPE.PARAMETER} for each parameter that has a label. The others keep their values.
 */
public final class RuleInputs {
  public static final ImmutableList<Operator> OPERATORS =
      ImmutableList.of(Operator.REGEX, Operator.STARTS_WITH, Operator.ENDS_WITH, Operator.CONTAINS);

  private static final ImmutableMap<String, String> PARAMETER_LABELS =
      ImmutableMap.<String, String>builder()
          .put("name", "Explanation in a refusal")
          .put("negate", "Must not match")
          .put("operator", "Comparison")
          .put("pattern", "Pattern")
          .put("required_approving_review_count", "Required approvals")
          .put("require_code_owner_review", "Require approval from CODEOWNERS")
          .put("required_review_thread_resolution", "Require all threads to be resolved")
          .put(
              "require_last_push_approval",
              "Require approval from someone who pushed nothing to the review")
          .put(
              "allowed_merge_methods",
              "Allowed methods, one on each line: merge, squash, rebase (all if empty)")
          .put(
              "allow_contributor_approvals",
              "Count approvals from users who pushed code to the review")
          .put(
              "required_status_checks",
              "Contexts, one on each line, each with any reporters: ci/build @jenkins")
          .put(
              "strict_required_status_checks_policy",
              "Require the review to include all changes of the target")
          .put("restricted_file_paths", "Paths, one on each line")
          .put("restricted_file_extensions", "Extensions, one on each line")
          .put("max_file_path_length", "Characters")
          .put("max_file_size", "MiB")
          .put("ignored_file_paths", "Paths that may have keys, one on each line")
          .buildOrThrow();

  /** The control of a parameter. */
  public enum Control {
    CHECKBOX,
    NUMBER,
    TEXT,
    LINES,
    OPERATOR
  }

  /** One parameter, with its value as the control shows it. */
  public record ParameterInput(String name, String label, Control control, String value) {}

  /** One type of rule, whether or not the ruleset has it. */
  public record RuleInput(
      String type, String label, boolean enabled, List<ParameterInput> parameters) {}

  private RuleInputs() {}

  public static List<RuleInput> listInputs(RulesetDefinition definition, Subject subject) {
    return Rule.getDescriptor().getFields().stream()
        .map(type -> getRule(definition, type))
        .filter(rule -> Rulesets.getSubject(rule) == subject)
        .map(rule -> toInput(rule, definition.getRulesList().contains(rule)))
        .toList();
  }

  /** Returns the rule's label and the values of its parameters, as one sentence. */
  public static String describeRule(Rule rule) {
    Message parameters = getParameters(rule);
    String values =
        parameters.getAllFields().entrySet().stream()
            .map(field ->
                "%s: %s"
                    .formatted(
                        field.getKey().getName().replace('_', ' '),
                        formatValue(field.getValue()).replace("\n", ", ")))
            .collect(joining("; "));
    return getLabel(rule) + (values.isEmpty() ? "" : " (%s)".formatted(values));
  }

  static List<Rule> readRules(Form form, RulesetDefinition stored) {
    List<Rule> rules = new ArrayList<>();
    for (FieldDescriptor type : Rule.getDescriptor().getFields()) {
      if (form.has(type.getName())) {
        Message.Builder parameters = getParameters(getRule(stored, type)).toBuilder();
        for (FieldDescriptor field : type.getMessageType().getFields()) {
          if (PARAMETER_LABELS.containsKey(field.getName())) {
            parameters.setField(
                field, readValue(form, type.getName() + "." + field.getName(), field));
          }
        }
        rules.add(Rule.newBuilder().setField(type, parameters.build()).build());
      }
    }
    return rules;
  }

  /** Returns the definition's rule of {@code type}, or one with default parameters. */
  private static Rule getRule(RulesetDefinition definition, FieldDescriptor type) {
    return definition.getRulesList().stream()
        .filter(rule -> rule.hasField(type))
        .findFirst()
        .orElseGet(() ->
            Rule.newBuilder().setField(type, Rule.getDefaultInstance().getField(type)).build());
  }

  private static Message getParameters(Rule rule) {
    return (Message) rule.getAllFields().values().iterator().next();
  }

  private static RuleInput toInput(Rule rule, boolean enabled) {
    String type = Rulesets.getTypeName(rule);
    Message parameters = getParameters(rule);
    List<ParameterInput> inputs = new ArrayList<>();
    for (FieldDescriptor field : parameters.getDescriptorForType().getFields()) {
      String label = PARAMETER_LABELS.get(field.getName());
      if (label != null) {
        inputs.add(
            new ParameterInput(
                type + "." + field.getName(),
                label,
                getControl(field),
                formatValue(parameters.getField(field))));
      }
    }
    return new RuleInput(type, getLabel(rule), enabled, inputs);
  }

  private static Control getControl(FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case BOOLEAN -> Control.CHECKBOX;
      case INT -> Control.NUMBER;
      case ENUM -> Control.OPERATOR;
      default -> field.isRepeated() ? Control.LINES : Control.TEXT;
    };
  }

  private static String formatValue(Object value) {
    return switch (value) {
      case List<?> items -> items.stream().map(RuleInputs::formatValue).collect(joining("\n"));
      case Rule.StatusCheck check ->
          Stream.concat(Stream.of(check.getContext()), check.getReportersList().stream())
              .collect(joining(" @"));
      case EnumValueDescriptor constant -> Ascii.toLowerCase(constant.getName());
      default -> value.toString();
    };
  }

  private static Object readValue(Form form, String name, FieldDescriptor field) {
    return switch (getControl(field)) {
      case CHECKBOX -> form.has(name);
      case NUMBER -> form.getInt(name);
      case TEXT -> form.get(name);
      case OPERATOR -> form.getChoice(name, OPERATORS).getValueDescriptor();
      case LINES ->
          field.getJavaType() == FieldDescriptor.JavaType.STRING
              ? form.getLines(name)
              : form.getLines(name).stream().map(RuleInputs::parseStatusCheck).toList();
    };
  }

  private static Rule.StatusCheck parseStatusCheck(String line) {
    List<String> parts = Splitter.on(" @").trimResults().splitToList(line);
    return Rule.StatusCheck.newBuilder()
        .setContext(parts.getFirst())
        .addAllReporters(parts.subList(1, parts.size()))
        .build();
  }

  private static String getLabel(Rule rule) {
    return switch (rule.getTypeCase()) {
      case CREATION -> "Block creation";
      case UPDATE -> "Block updates and merges";
      case DELETION -> "Block deletion";
      case NON_FAST_FORWARD -> "Block force pushes";
      case BRANCH_NAME_PATTERN -> "Check the names of new branches";
      case TAG_NAME_PATTERN -> "Check the names of new tags";
      case PULL_REQUEST -> "Require a review";
      case REQUIRED_STATUS_CHECKS -> "Require statuses";
      case MERGE_QUEUE -> "Require the merge queue";
      case REQUIRED_LINEAR_HISTORY -> "Block merge commits";
      case REQUIRED_SIGNATURES -> "Require SSH signatures";
      case COMMIT_MESSAGE_PATTERN -> "Check commit messages";
      case COMMIT_AUTHOR_EMAIL_PATTERN -> "Check author addresses";
      case COMMITTER_EMAIL_PATTERN -> "Check committer addresses";
      case FILE_PATH_RESTRICTION -> "Block changes to paths";
      case FILE_EXTENSION_RESTRICTION -> "Block file extensions";
      case MAX_FILE_PATH_LENGTH -> "Limit the length of paths";
      case MAX_FILE_SIZE -> "Limit the size of files";
      case PRIVATE_KEY_RESTRICTION -> "Block private keys";
      case TYPE_NOT_SET -> "A rule of a later release";
    };
  }
}

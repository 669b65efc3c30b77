package dev.legate.server.ruleset;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Ascii;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.legate.core.proto.Rule;
import dev.legate.core.proto.RulesetDefinition;
import dev.legate.core.ruleset.Rulesets;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Converts a {@link RulesetDefinition} to and from GitHub's JSON, whose names its messages have.
 * Unlike the library's own JSON format, GitHub's has numeric IDs and lowercase enum values.
 */
public final class RulesetJson {
  /** A client can send back a response that it has edited. */
  private static final Set<String> RESPONSE_FIELDS =
      Set.of(
          "id",
          "node_id",
          "source",
          "source_type",
          "created_at",
          "updated_at",
          "_links",
          "current_user_can_bypass",
          "pending",
          "pending_reasons",
          "message",
          "lacking_sites");

  private RulesetJson() {}

  /** Returns {@code base} with each top-level field that {@code body} has replaced. */
  public static RulesetDefinition mergeDefinition(RulesetDefinition base, ObjectNode body) {
    RulesetDefinition.Builder definition = base.toBuilder();
    readFields(body.deepCopy().remove(RESPONSE_FIELDS), definition, "");
    return definition.build();
  }

  public static ObjectNode renderMessage(Message message) {
    if (message instanceof Rule rule) {
      ObjectNode json = Json.object().put("type", Rulesets.getTypeName(rule));
      for (Object parameters : rule.getAllFields().values()) {
        if (!(parameters instanceof Rule.NoParameters)) {
          json.set("parameters", renderValue(parameters));
        }
      }
      return json;
    }
    ObjectNode json = Json.object();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (!field.hasPresence() || message.hasField(field)) {
        json.set(field.getName(), renderValue(message.getField(field)));
      }
    }
    return json;
  }

  private static JsonNode renderValue(Object value) {
    return switch (value) {
      case Message message -> renderMessage(message);
      case List<?> items ->
          Json.array().addAll(items.stream().map(RulesetJson::renderValue).toList());
      case EnumValueDescriptor constant -> TextNode.valueOf(Ascii.toLowerCase(constant.getName()));
      default -> Json.MAPPER.valueToTree(value);
    };
  }

  private static void readFields(JsonNode json, Message.Builder message, String prefix) {
    for (Map.Entry<String, JsonNode> entry : json.properties()) {
      FieldDescriptor field = message.getDescriptorForType().findFieldByName(entry.getKey());
      JsonNode value = entry.getValue();
      String path = prefix + entry.getKey();
      if (field == null) {
        // Clients send every option that they know, most of them turned off.
        if (!value.isNull() && !Set.of("false", "0", "[]").contains(value.toString())) {
          throw HttpError.invalid(Violation.quote(path) + " is not supported");
        }
      } else if (field.isRepeated() && !value.isNull()) {
        requireType(value.isArray(), path, "an array");
        message.clearField(field);
        for (int index = 0; index < value.size(); index++) {
          message.addRepeatedField(
              field, readValue(value.get(index), message, field, path + "[" + index + "]"));
        }
      } else if (!value.isNull()) {
        message.setField(field, readValue(value, message, field, path));
      }
    }
  }

  private static Object readValue(
      JsonNode value, Message.Builder parent, FieldDescriptor field, String path) {
    return switch (field.getJavaType()) {
      case BOOLEAN -> {
        requireType(value.isBoolean(), path, "true or false");
        yield value.booleanValue();
      }
      case INT -> {
        requireType(value.isInt(), path, "a 32-bit integer");
        yield value.intValue();
      }
      case LONG -> {
        requireType(value.isInt() || value.isLong(), path, "an integer");
        yield value.longValue();
      }
      case STRING -> {
        requireType(value.isTextual(), path, "a string");
        yield value.textValue();
      }
      case ENUM -> readConstant(value.asText(), field, path);
      default -> readMessage(value, parent.newBuilderForField(field), path);
    };
  }

  private static EnumValueDescriptor readConstant(String text, FieldDescriptor field, String path) {
    EnumValueDescriptor constant = field.getEnumType().findValueByName(Ascii.toUpperCase(text));
    if (constant == null) {
      List<String> choices =
          field.getEnumType().getValues().stream()
              .map(choice -> Ascii.toLowerCase(choice.getName()))
              .filter(name -> !name.equals("unspecified"))
              .toList();
      throw HttpError.invalid(
          "%s %s is not supported; expected one of %s"
              .formatted(path, Violation.quote(text), choices));
    }
    return constant;
  }

  private static Message readMessage(JsonNode json, Message.Builder message, String path) {
    requireType(json.isObject(), path, "an object");
    if (!(message instanceof Rule.Builder)) {
      readFields(json, message, path + ".");
      return message.build();
    }
    String type = json.path("type").asText();
    FieldDescriptor field = Rule.getDescriptor().findFieldByName(type);
    if (field == null) {
      throw HttpError.invalid("the rule %s is not supported".formatted(Violation.quote(type)));
    }
    // A parameter beside `type` would otherwise be lost without a word.
    readFields(
        json.<ObjectNode>deepCopy().remove(List.of("type", "parameters")),
        Rule.NoParameters.newBuilder(),
        path + ".");
    JsonNode parameters = json.hasNonNull("parameters") ? json.get("parameters") : Json.object();
    return message
        .setField(
            field, readMessage(parameters, message.newBuilderForField(field), path + ".parameters"))
        .build();
  }

  private static void requireType(boolean valid, String path, String expected) {
    if (!valid) {
      throw HttpError.invalid("%s must be %s".formatted(path, expected));
    }
  }
}

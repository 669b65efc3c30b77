package dev.legate.server.scim;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.utils.JsonUtils;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reads attributes, and writes SCIM's messages. */
final class ScimJson {
  static final String CORE_SCHEMA_PREFIX = "urn:ietf:params:scim:schemas:core:2.0:";
  static final String ENTERPRISE_SCHEMA =
      "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User";

  private static final String MESSAGE_PREFIX = "urn:ietf:params:scim:api:messages:2.0:";
  private static final Set<String> SCIM_TYPES =
      Set.of(
          "invalidFilter",
          "invalidPath",
          "invalidSyntax",
          "invalidValue",
          "mutability",
          "noTarget",
          "uniqueness");

  private ScimJson() {}

  /** Returns an object whose attribute names compare without letter case. */
  static ObjectNode parseObject(String json) {
    try {
      return (ObjectNode) JsonUtils.getObjectReader().readTree(json);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the empty string for an unassigned attribute. */
  static String readText(JsonNode parent, String name) throws BadRequestException {
    JsonNode value = parent.path(name);
    if (value.isContainerNode()) {
      throw BadRequestException.invalidValue(name + " must be a string");
    }
    return value.asText("");
  }

  static String requireText(JsonNode parent, String name) throws BadRequestException {
    String text = readText(parent, name);
    if (text.isBlank()) {
      throw BadRequestException.invalidValue(name + " is required");
    }
    return text;
  }

  /** Entra ID sends the strings {@code "True"} and {@code "False"}. */
  static Optional<Boolean> readBoolean(JsonNode parent, String name) throws BadRequestException {
    return switch (Ascii.toLowerCase(readText(parent, name))) {
      case "" -> Optional.empty();
      case "true" -> Optional.of(true);
      case "false" -> Optional.of(false);
      default -> throw BadRequestException.invalidValue(name + " must be true or false");
    };
  }

  static List<JsonNode> readValues(JsonNode parent, String name) throws BadRequestException {
    JsonNode values = parent.path(name);
    if (parent.hasNonNull(name)
        && !(values.isArray() && values.valueStream().allMatch(JsonNode::isObject))) {
      throw BadRequestException.invalidValue(name + " must be an array of objects");
    }
    return values.valueStream().toList();
  }

  static ObjectNode createList(
      List<? extends JsonNode> resources, long totalCount, long startIndex) {
    ObjectNode list = createMessage("ListResponse");
    list.put("totalResults", totalCount)
        .put("startIndex", startIndex)
        .put("itemsPerPage", resources.size())
        .putArray("Resources")
        .addAll(resources);
    return list;
  }

  static void respond(RequestContext request, int status, ObjectNode body) {
    request.respond(status, body);
    request.http().contentType(Json.SCIM_CONTENT_TYPE);
  }

  static void renderError(RequestContext request, HttpError error) {
    String scimType =
        switch (error.code()) {
          case "already_exists" -> "uniqueness";
          case "invalid" -> "invalidValue";
          case "bad_request" -> "invalidSyntax";
          default -> error.code();
        };
    int status = scimType.equals("uniqueness") ? 409 : error.status() == 422 ? 400 : error.status();
    ObjectNode body =
        createMessage("Error")
            .put("status", Integer.toString(status))
            .put("detail", error.getMessage());
    if (status == 401) {
      request.http().header("WWW-Authenticate", "Bearer realm=\"Legate\"");
    }
    if (SCIM_TYPES.contains(scimType)) {
      body.put("scimType", scimType);
    } else if (status >= 503) {
      // The RFC has no type for a cut or an unknown outcome.
      body.put("code", error.code());
    }
    respond(request, status, body);
  }

  private static ObjectNode createMessage(String type) {
    ObjectNode message = Json.object();
    message.putArray("schemas").add(MESSAGE_PREFIX + type);
    return message;
  }
}

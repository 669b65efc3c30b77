package dev.legate.server.scim;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.unboundid.scim2.common.Path;
import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.exceptions.ScimException;
import com.unboundid.scim2.common.filters.Filter;
import com.unboundid.scim2.common.filters.FilterType;
import com.unboundid.scim2.common.utils.JsonUtils;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Applies a PATCH request to a copy of a resource, so that a bad operation changes nothing. */
final class ScimPatch {
  private static final int MAX_OPERATION_COUNT = 1000;
  private static final String MEMBERS = "members";

  private ScimPatch() {}

  static ObjectNode applyPatch(ObjectNode resource, ObjectNode request) throws ScimException {
    List<JsonNode> operations = ScimJson.readValues(request, "Operations");
    if (operations.isEmpty() || operations.size() > MAX_OPERATION_COUNT) {
      throw BadRequestException.invalidSyntax(
          "Operations needs 1 to %d entries".formatted(MAX_OPERATION_COUNT));
    }
    ObjectNode patched = resource.deepCopy();
    for (JsonNode operation : operations) {
      Path path = ScimPaths.parsePath(ScimJson.readText(operation, "path"));
      JsonNode value = operation.path("value");
      switch (Ascii.toLowerCase(ScimJson.readText(operation, "op"))) {
        case "add" -> setValue(patched, path, value, /* appends= */ true);
        case "replace" -> setValue(patched, path, value, /* appends= */ false);
        case "remove" -> removeValue(patched, path, value);
        default -> throw BadRequestException.invalidSyntax("op must be add, replace or remove");
      }
    }
    if (!patched.path("id").asText().equals(resource.path("id").asText())) {
      throw BadRequestException.mutability("id cannot be changed");
    }
    return patched;
  }

  private static void setValue(ObjectNode resource, Path path, JsonNode value, boolean appends)
      throws ScimException {
    if (value.isMissingNode() || (path.isRoot() && !value.isObject())) {
      throw BadRequestException.invalidValue(
          "add and replace need a value, which is an object unless there is a path");
    }
    if (path.equals(Path.root())) {
      // Entra ID uses whole paths, such as `name.givenName`, as the keys of this object.
      for (Map.Entry<String, JsonNode> attribute : value.properties()) {
        setValue(resource, ScimPaths.parsePath(attribute.getKey()), attribute.getValue(), appends);
      }
    } else if (path.size() == 2 && path.getElement(0).getValueFilter() != null) {
      // Entra ID sends either operation for `emails[type eq "work"].value`, whether or not it
      // exists.
      if (JsonUtils.pathExists(path.subPath(1), resource)) {
        JsonUtils.replaceValue(path, resource, value);
      } else if (!value.isNull()) {
        addSelectedEntry(resource, path, value);
      }
    } else if (appends && path.toString().equalsIgnoreCase(MEMBERS)) {
      // The library compares each new value with every member. Duplicates are harmless here.
      List<JsonNode> members = toList(resource.path(MEMBERS));
      resource.putArray(MEMBERS).addAll(members).addAll(toList(value));
    } else if (appends) {
      // One value without its array would replace all others.
      boolean lacksArray = value.isObject() && JsonUtils.getValue(path, resource).isArray();
      JsonUtils.addValue(path, resource, lacksArray ? resource.arrayNode().add(value) : value);
    } else {
      JsonUtils.replaceValue(path, resource, value);
    }
  }

  /** Adds the entry that the filter of {@code path} would have selected. */
  private static void addSelectedEntry(ObjectNode resource, Path path, JsonNode value)
      throws ScimException {
    Filter filter = path.getElement(0).getValueFilter();
    if (filter.getFilterType() != FilterType.EQUAL) {
      throw BadRequestException.noTarget("no value matches the path " + path);
    }
    ObjectNode entry =
        resource
            .objectNode()
            .set(filter.getAttributePath().toString(), filter.getComparisonValue());
    entry.set(path.getElement(1).getAttribute(), value);
    JsonUtils.addValue(path.subPath(1).withoutFilters(), resource, resource.arrayNode().add(entry));
  }

  private static void removeValue(ObjectNode resource, Path path, JsonNode value)
      throws ScimException {
    if (path.equals(Path.root())) {
      throw BadRequestException.noTarget("remove needs a path");
    }
    Optional<Set<String>> removedIds = findRemovedMemberIds(path, value);
    if (removedIds.isEmpty()) {
      JsonUtils.removeValues(path, resource);
    } else if (resource.get(MEMBERS) instanceof ArrayNode members) {
      members.removeIf(member -> removedIds.get().contains(member.path("value").asText()));
    }
  }

  /** Returns empty unless the operation removes members by their IDs. */
  private static Optional<Set<String>> findRemovedMemberIds(Path path, JsonNode value)
      throws BadRequestException {
    if (!path.withoutFilters().toString().equalsIgnoreCase(MEMBERS)) {
      return Optional.empty();
    }
    Filter filter = path.getElement(0).getValueFilter();
    if (filter != null) {
      // The library tries to parse a date for each member that it compares.
      return ScimPaths.findRequiredValue(filter, "value")
          .filter(_ -> !filter.isCombiningFilter())
          .map(Set::of);
    }
    if (value.isMissingNode() || value.isNull()) {
      return Optional.empty();
    }
    // Entra ID lists the members to remove in `value`. By the RFC, that would remove all of them.
    Set<String> ids = new HashSet<>();
    for (JsonNode member : toList(value)) {
      ids.add(ScimJson.requireText(member, "value"));
    }
    return Optional.of(ids);
  }

  private static List<JsonNode> toList(JsonNode value) {
    return value.isArray()
        ? value.valueStream().toList()
        : Stream.of(value).filter(one -> !one.isNull() && !one.isMissingNode()).toList();
  }
}

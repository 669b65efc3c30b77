package dev.legate.testing.overload;

import static java.util.Objects.requireNonNullElse;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The values of the variables in one route's case. Resources are created on first use and belong to
 * that route, which may therefore change or delete them.
 */
final class RouteVariables {
  private static final Pattern VARIABLE = Pattern.compile("[$](\\w+)((?:[.]\\w+)*)");

  /** An entry of {@code route-resources.yaml}, which explains the fields. */
  record Resource(String request, Object body, List<String> requires, boolean administrator) {}

  private final Map<String, Supplier<List<String>>> suppliers;
  private final Map<String, Resource> resources;
  private final RestClient caller;
  private final RestClient administrator;
  private final Map<String, List<String>> values = new HashMap<>();
  private final Map<String, JsonNode> responses = new HashMap<>();

  RouteVariables(
      Map<String, Supplier<List<String>>> suppliers,
      Map<String, Resource> resources,
      RestClient caller,
      RestClient administrator) {
    this.suppliers = suppliers;
    this.resources = resources;
    this.caller = caller;
    this.administrator = administrator;
  }

  /** Returns one text for each combination of the values of the variables in {@code template}. */
  List<String> expandText(String template) {
    Matcher variable = VARIABLE.matcher(template);
    if (!variable.find()) {
      return List.of(template);
    }
    String name = variable.group(1);
    String pointer = variable.group(2).replace('.', '/');
    List<String> replacements =
        pointer.isEmpty()
            ? values.computeIfAbsent(name, _ -> suppliers.get(name).get())
            : List.of(getResource(name).requiredAt(pointer).asText());
    return replacements.stream()
        .flatMap(value ->
            expandText(
                template.substring(0, variable.start())
                    + value
                    + template.substring(variable.end()))
                .stream())
        .toList();
  }

  /** Replaces each variable in a JSON value with its first value. */
  Object expandJson(Object template) {
    return switch (template) {
      case String text -> expandText(text).getFirst();
      case List<?> list -> List.copyOf(Lists.transform(list, this::expandJson));
      case Map<?, ?> map -> new HashMap<>(Maps.transformValues(map, this::expandJson));
      case null, default -> template;
    };
  }

  @CanIgnoreReturnValue
  JsonNode getResource(String name) {
    if (!responses.containsKey(name)) {
      responses.put(name, createResource(resources.get(name)));
    }
    return responses.get(name);
  }

  private JsonNode createResource(Resource resource) {
    requireNonNullElse(resource.requires(), List.<String>of()).forEach(this::getResource);
    String[] methodAndPath = expandText(resource.request()).getFirst().split(" ", 2);
    String path = methodAndPath[1];
    RestClient api = resource.administrator() ? administrator : caller;
    return switch (methodAndPath[0]) {
      case "GET" ->
          await(path)
              .atMost(TestCluster.TIMEOUT)
              .until(() -> api.get(path), json -> !json.isEmpty());
      case "PUT" -> api.put(path, expandJson(resource.body()));
      case "PATCH" -> api.patch(path, expandJson(resource.body()));
      case "DELETE" -> api.delete(path);
      default -> api.post(path, expandJson(resource.body()));
    };
  }
}

package dev.legate.testing.overload;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.Resources;
import dev.legate.server.http.Route;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Derives the requests for a route from its path: one for each large value of its parameters. A
 * route with an unknown parameter has no case.
 */
final class RouteCases {
  /** The longest value of each field that a write reads. Handlers ignore the other fields. */
  private static final Map<String, Object> BODY =
      Map.ofEntries(
          Map.entry("body", LargeProject.LONG_TEXT),
          Map.entry("title", "t".repeat(100)),
          Map.entry("path", LargeHistory.PATH),
          Map.entry("line", 1));

  private static final Pattern PARAMETER = Pattern.compile("[{<]\\w+[}>]");

  /** One request. Its body is a map of fields, or a text to send as it is. */
  record Call(Route route, String target, String accept, Object body) {
    @Override
    public String toString() {
      return "%s %s (%s)".formatted(route.method().name(), target, accept);
    }
  }

  /** An entry of {@code route-cases.yaml}, which explains the fields. */
  record Case(
      Pattern routes,
      Map<String, List<String>> parameters,
      String query,
      List<String> accept,
      Map<String, Object> body,
      String rawBody,
      List<String> requires,
      List<String> sites,
      Boolean administrator,
      Integer order,
      String refusal) {}

  private final List<Case> cases;

  RouteCases() throws IOException {
    cases = readYaml("route-cases.yaml", new TypeReference<>() {});
  }

  static <T> T readYaml(String name, TypeReference<T> type) throws IOException {
    return new YAMLMapper()
        .readValue(Resources.toByteArray(Resources.getResource(RouteCases.class, name)), type);
  }

  static String describeRoute(Route route) {
    return route.method().name() + " " + route.path();
  }

  List<Call> listCalls(Route route, RouteVariables variables) {
    findValue(route, Case::requires).orElse(List.of()).forEach(variables::getResource);
    Map<String, Object> fields = new HashMap<>(BODY);
    findValue(route, Case::body).ifPresent(fields::putAll);
    Object body = variables.expandJson(this.<Object>findValue(route, Case::rawBody).orElse(fields));
    String template = route.path() + "?per_page=100&" + findValue(route, Case::query).orElse("");
    List<Call> calls = new ArrayList<>();
    for (String accept : findValue(route, Case::accept).orElse(List.of("json"))) {
      expandParameters(route, template, variables)
          .forEach(target -> calls.add(new Call(route, target, accept, body)));
    }
    return calls;
  }

  <T> Optional<T> findValue(Route route, Function<Case, T> field) {
    return cases.stream()
        .filter(entry -> entry.routes().matcher(describeRoute(route)).find())
        .map(field)
        .filter(Objects::nonNull)
        .findFirst();
  }

  private Stream<String> expandParameters(Route route, String template, RouteVariables variables) {
    Matcher parameter = PARAMETER.matcher(template);
    if (!parameter.find()) {
      return variables.expandText(template).stream();
    }
    String name = template.substring(parameter.start() + 1, parameter.end() - 1);
    return findValue(
            route, entry -> entry.parameters() == null ? null : entry.parameters().get(name))
        .orElse(List.of())
        .stream()
        .flatMap(value ->
            expandParameters(route, template.replace(parameter.group(), value), variables));
  }
}

package dev.legate.testing.overload;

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
  private static final String CASES_FILE = "route-cases.yaml";

  /** One request. */
  record Call(Route route, String target, String accept, Map<String, Object> body) {
    @Override
    public String toString() {
      return "%s %s (%s)".formatted(route.method().name(), target, accept);
    }
  }

  /** An entry of {@link #CASES_FILE}, which explains the fields. */
  record Case(
      String routes,
      Map<String, List<String>> parameters,
      String query,
      List<String> accept,
      Map<String, Object> body,
      Boolean mayFail) {}

  private final List<Case> cases;
  private final Map<String, List<String>> variables;

  /** {@code variables} has the values that a case can name with a dollar sign. */
  RouteCases(Map<String, List<String>> variables) throws IOException {
    this.variables = variables;
    cases =
        List.of(
            new YAMLMapper()
                .readValue(
                    Resources.toByteArray(Resources.getResource(RouteCases.class, CASES_FILE)),
                    Case[].class));
  }

  static String describeRoute(Route route) {
    return route.method().name() + " " + route.path();
  }

  boolean mayFail(Route route) {
    return findValue(route, Case::mayFail).orElse(false);
  }

  List<Call> listCalls(Route route) {
    Map<String, Object> body = new HashMap<>(BODY);
    findValue(route, Case::body).ifPresent(body::putAll);
    body.replaceAll(
        (_, value) -> value instanceof String text ? resolveValue(text).getFirst() : value);
    String template = route.path() + "?per_page=100&" + findValue(route, Case::query).orElse("");
    List<Call> calls = new ArrayList<>();
    for (String accept : findValue(route, Case::accept).orElse(List.of("json"))) {
      expandParameters(route, template)
          .forEach(target -> calls.add(new Call(route, target, accept, body)));
    }
    return calls;
  }

  private Stream<String> expandParameters(Route route, String template) {
    Matcher parameter = PARAMETER.matcher(template);
    if (!parameter.find()) {
      return Stream.of(template);
    }
    String name = template.substring(parameter.start() + 1, parameter.end() - 1);
    return findValue(
            route, entry -> entry.parameters() == null ? null : entry.parameters().get(name))
        .orElse(List.of())
        .stream()
        .flatMap(value -> resolveValue(value).stream())
        .flatMap(value -> expandParameters(route, template.replace(parameter.group(), value)));
  }

  private List<String> resolveValue(String value) {
    Matcher variable = Pattern.compile("[$](\\w+)").matcher(value);
    return variable.find()
        ? variables.get(variable.group(1)).stream()
            .map(text -> value.replace(variable.group(), text))
            .toList()
        : List.of(value);
  }

  private <T> Optional<T> findValue(Route route, Function<Case, T> field) {
    return cases.stream()
        .filter(entry -> Pattern.compile(entry.routes()).matcher(describeRoute(route)).find())
        .map(field)
        .filter(Objects::nonNull)
        .findFirst();
  }
}

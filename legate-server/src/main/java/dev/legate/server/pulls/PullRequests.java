package dev.legate.server.pulls;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The paths, access rules and parameter conventions that all review routes share. */
final class PullRequests {
  static final String REPOSITORY = "/api/v3/repos/{owner}/{repo}";
  static final String PULL = REPOSITORY + "/pulls/{number}";
  static final String ISSUE = REPOSITORY + "/issues/{number}";
  static final String REVIEW = "/api/legate/v1/repos/{owner}/{repo}/reviews/{number}";

  /** Also the rule of writes whose service decides who may make them. */
  static final AccessRule READER = AccessRule.project(Permission.READ);

  static final AccessRule WRITER = AccessRule.project(Permission.WRITE);

  /** Renders one item of a list. */
  interface ItemRenderer<T> {
    JsonNode render(T item) throws IOException;
  }

  private PullRequests() {}

  static int getNumber(RequestContext request) {
    return request.pathParamAsInt("number");
  }

  static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw HttpError.invalid("The field %s is required".formatted(name));
    }
    return value;
  }

  /** Returns the items of an optional JSON array, none of which may be null. */
  static <T> List<T> listItems(String name, @Nullable List<T> items) {
    return items == null
        ? List.of()
        : items.stream().map(item -> requireField(name + "[]", item)).toList();
  }

  static String formatEnum(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  static <T> void respondPage(RequestContext request, List<T> allItems, ItemRenderer<T> renderer) {
    request.respondPage(
        allItems,
        item -> {
          try {
            return renderer.render(item);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  static <T> ArrayNode renderArray(List<T> items, ItemRenderer<T> renderer) throws IOException {
    ArrayNode array = Json.array();
    for (T item : items) {
      array.add(renderer.render(item));
    }
    return array;
  }
}

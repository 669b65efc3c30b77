package dev.legate.server.graphql;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The arguments of a field, or an input object. The schema has validated their types. */
record Arguments(Map<?, ?> values) {
  <T> Optional<T> find(String name, Class<T> type) {
    return Optional.ofNullable(type.cast(values.get(name)));
  }

  Optional<String> findString(String name) {
    return find(name, String.class);
  }

  String getString(String name) {
    return findString(name).orElse("");
  }

  List<String> listStrings(String name) {
    return values.get(name) instanceof List<?> items
        ? items.stream().map(String::valueOf).toList()
        : List.of();
  }

  Arguments getObject(String name) {
    return new Arguments(values.get(name) instanceof Map<?, ?> object ? object : Map.of());
  }
}

package dev.legate.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.Function;

/** A table column that is computed from each item of a JSON response. */
public record Column(String heading, Function<JsonNode, String> formatter) {
  /** Returns a column of the values at {@code jsonPointer}, such as {@code /owner/login}. */
  public static Column of(String heading, String jsonPointer) {
    return new Column(heading, item -> item.at(jsonPointer).asText("-"));
  }
}

package dev.legate.server.git;

import static dev.legate.server.git.PacketLines.createProtocolError;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Longs;
import dev.legate.storage.fetch.ObjectFilter;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/** The checked arguments of the {@code fetch} command of gitprotocol-v2(5). */
final class FetchRequest {
  private static final Set<String> FLAGS =
      Set.of(
          "done",
          "wait-for-done",
          "thin-pack",
          "no-progress",
          "include-tag",
          "ofs-delta",
          "deepen-relative");
  private static final Set<String> KEYS =
      Set.of("want", "have", "shallow", "deepen", "deepen-since", "deepen-not", "filter");

  private final ListMultimap<String, String> valuesByKey = ArrayListMultimap.create();

  FetchRequest(FetchCommand command) {
    for (String argument : command.arguments()) {
      int spaceIndex = argument.indexOf(' ');
      String key = spaceIndex < 0 ? argument : argument.substring(0, spaceIndex);
      if (!(spaceIndex < 0 ? FLAGS : KEYS).contains(key)) {
        throw createProtocolError("unexpected fetch argument: " + argument);
      }
      valuesByKey.put(key, argument.substring(spaceIndex + 1));
    }
    if (hasArgument("deepen") && (hasArgument("deepen-since") || hasArgument("deepen-not"))) {
      throw createProtocolError("deepen cannot be combined with deepen-since or deepen-not");
    }
  }

  boolean hasArgument(String key) {
    return valuesByKey.containsKey(key);
  }

  /** Any other response depends only on the request's object IDs and on the annotated tags. */
  boolean dependsOnPresentState() {
    return hasArgument("deepen-not")
        || hasArgument("deepen-relative")
        || hasArgument("wait-for-done");
  }

  List<String> listValues(String key) {
    return valuesByKey.get(key);
  }

  List<ObjectId> parseIds(String key) {
    return listValues(key).stream().map(value -> parseId(key, value)).toList();
  }

  static ObjectId parseId(String key, String value) {
    if (!RefFormat.isObjectId(value)) {
      throw createProtocolError("%s %s is not an object ID".formatted(key, value));
    }
    return ObjectId.fromString(value);
  }

  /** Returns the positive number that {@code key} has, or 0 without that argument. */
  long parseNumber(String key) {
    if (!hasArgument(key)) {
      return 0;
    }
    String value = listValues(key).getLast();
    Long number = Longs.tryParse(value);
    if (number == null || number <= 0) {
      throw createProtocolError("%s %s is not a positive number".formatted(key, value));
    }
    return number;
  }

  ObjectFilter parseFilter() {
    List<String> filters = listValues("filter");
    if (filters.size() > 1) {
      throw createProtocolError("a fetch can have only one filter");
    }
    return filters.isEmpty() ? ObjectFilter.NONE : ObjectFilter.parse(filters.getFirst());
  }
}

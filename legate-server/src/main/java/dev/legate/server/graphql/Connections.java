package dev.legate.server.graphql;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.legate.server.http.HttpError;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Pages lists. A cursor is the number of items up to and including its own. */
final class Connections {
  private static final int MAX_PAGE_SIZE = 100;

  private Connections() {}

  /** Returns the requested page of {@code allItems}, which are in ascending order. */
  static <T> GraphObject pageList(
      Arguments arguments, List<T> allItems, Function<T, GraphObject> toNode) {
    boolean descending = arguments.getObject("orderBy").getString("direction").equals("DESC");
    List<T> items = descending ? allItems.reversed() : allItems;
    int start = Math.min(getOffset(arguments), items.size());
    if (arguments.find("last", Integer.class).isPresent()) {
      start = Math.max(start, items.size() - getPageSize(arguments));
    }
    List<T> page = items.subList(start, Math.min(start + getPageSize(arguments), items.size()));
    return createPage(start, items.size(), Lists.transform(page, toNode::apply));
  }

  static GraphObject createPage(int offset, int totalCount, List<GraphObject> nodes) {
    int end = offset + nodes.size();
    return new GraphObject()
        .put("totalCount", totalCount)
        .compute("nodes", _ -> List.copyOf(nodes))
        .compute(
            "edges",
            _ ->
                IntStream.range(0, nodes.size())
                    .mapToObj(index ->
                        new GraphObject()
                            .put("node", nodes.get(index))
                            .put("cursor", Integer.toString(offset + index + 1)))
                    .toList())
        .put(
            "pageInfo",
            new GraphObject()
                .put("hasPreviousPage", offset > 0)
                .put("hasNextPage", end < totalCount)
                .put("startCursor", nodes.isEmpty() ? null : Integer.toString(offset + 1))
                .put("endCursor", nodes.isEmpty() ? null : Integer.toString(end)));
  }

  static int getOffset(Arguments arguments) {
    String cursor = arguments.findString("after").orElse("0");
    Integer offset = Ints.tryParse(cursor);
    if (offset == null || offset < 0) {
      throw HttpError.invalid("after is not a cursor: " + cursor);
    }
    return offset;
  }

  static int getPageSize(Arguments arguments) {
    List<Integer> sizes =
        Stream.of("first", "last")
            .flatMap(name -> arguments.find(name, Integer.class).stream())
            .toList();
    if (sizes.size() > 1 || sizes.stream().anyMatch(size -> size < 0 || size > MAX_PAGE_SIZE)) {
      throw HttpError.invalid("Pass either first or last, from 0 to " + MAX_PAGE_SIZE);
    }
    return sizes.isEmpty() ? MAX_PAGE_SIZE : sizes.getFirst();
  }
}

package dev.legate.testing.history;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.legate.testing.history.Action.MoveLease;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** An index of the requests to move leases in a history. */
final class LeaseMoves {
  private final Table<String, String, List<Operation<MoveLease>>> movesByProjectAndScope =
      HashBasedTable.create();

  LeaseMoves(History history) {
    for (Operation<MoveLease> move : history.selectAll(MoveLease.class)) {
      movesByProjectAndScope
          .row(move.project())
          .computeIfAbsent(move.action().scope(), _ -> new ArrayList<>())
          .add(move);
    }
  }

  static boolean covers(String scope, String name) {
    return name.startsWith(scope)
        && (name.equals(scope)
            || name.charAt(scope.length()) == '/'
            || scope.endsWith("/")
            || scope.endsWith("-"));
  }

  static boolean overlaps(String first, String second) {
    return covers(first, second) || covers(second, first);
  }

  /** Returns the moves that may have changed the owner of {@code name}, or of a name below it. */
  Stream<Operation<MoveLease>> streamUnrefusedMoves(String project, String name) {
    return movesByProjectAndScope.row(project).entrySet().stream()
        .filter(entry -> overlaps(entry.getKey(), name))
        .flatMap(entry -> entry.getValue().stream())
        .filter(move -> !move.wasRefused());
  }

  List<Operation<MoveLease>> listLastMovesOfUnusedScopes(String project) {
    return movesByProjectAndScope.row(project).values().stream()
        .map(List::getLast)
        .filter(move -> !move.action().previousSite().isEmpty())
        .toList();
  }
}

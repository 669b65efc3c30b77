package dev.legate.testing.history;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Sets;
import dev.legate.testing.history.Action.MoveLease;
import dev.legate.testing.history.Action.SetProtection;
import dev.legate.testing.history.LeaseTable.Row;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** No refused lease change took effect, and every lease is where the rules put it. */
final class LeaseCheck extends Check {
  private final List<LeaseTable> tables;
  private final List<String> sites;
  private final LeaseMoves moves;

  /** Leases return in the background, so {@code tables} are read later than the final states. */
  LeaseCheck(History history, List<LeaseTable> tables) {
    super(history);
    this.tables = tables;
    sites = tables.stream().map(LeaseTable::site).distinct().toList();
    moves = new LeaseMoves(history);
  }

  @Override
  void run() {
    Map<String, LeaseTable> references = new HashMap<>();
    for (LeaseTable table : tables) {
      LeaseTable reference = references.computeIfAbsent(table.project(), _ -> table);
      Set<Row> difference =
          Sets.symmetricDifference(Set.copyOf(reference.rows()), Set.copyOf(table.rows()));
      if (!difference.isEmpty()) {
        report(Promise.P2, "Leases did not converge", table.site(), table.project(), difference);
      }
    }
    List<Operation<SetProtection>> ruleChanges = history.selectAll(SetProtection.class);
    for (LeaseTable table : references.values()) {
      table.rows().forEach(row -> checkRow(table, row));
      moves.listLastMovesOfUnusedScopes(table.project()).forEach(move -> checkOwner(table, move));
      ruleChanges.stream()
          .filter(change -> change.project().equals(table.project()))
          .collect(groupingBy(change -> change.action().scope()))
          .values()
          .forEach(changes -> checkRule(table, changes.getLast()));
    }
  }

  private void checkRow(LeaseTable table, Row row) {
    String project = table.project();
    // The pin of a personal scope follows its user, and leaves the existing branches behind.
    ProjectState state = history.getReferenceState(project);
    boolean isBranch =
        state.refs().containsKey(row.scope()) || !state.getHistory(row.scope()).isEmpty();
    String expectedOwner =
        sites.stream()
            .filter(site -> LeaseMoves.covers("refs/heads/" + site, row.scope()))
            .findFirst()
            .orElse(isBranch ? "" : row.pinnedTo());
    if (!row.returnsTo().isEmpty()) {
      if (!isProtected(table, row.scope())) {
        report(Promise.RECOVERY, "A borrowed lease did not return", project, row);
      }
    } else if (!expectedOwner.isEmpty()
        && !expectedOwner.equals(row.owner())
        && moves
            .streamUnrefusedMoves(project, row.scope())
            .noneMatch(move ->
                (move.action().site().equals(row.owner()) || precedesEndOfFailover(move))
                    && LeaseMoves.covers(move.action().scope(), row.scope()))) {
      report(Promise.P6, "A pinned lease moved without an accepted request", project, row);
    }
  }

  private void checkOwner(LeaseTable table, Operation<MoveLease> lastMove) {
    if (precedesEndOfFailover(lastMove)) {
      return;
    }
    MoveLease move = lastMove.action();
    Optional<Row> row =
        table.rows().stream().filter(other -> other.scope().equals(move.scope())).findFirst();
    String owner = row.map(Row::owner).orElse(history.primarySite());
    if (isProtected(table, move.scope())) {
      if (!owner.equals(history.primarySite())) {
        report(Promise.P5, "A replica owns a protected scope", row, lastMove);
      }
    } else if (lastMove.wasAcknowledged() && !owner.equals(move.site())) {
      report(Promise.P1, "A lease is not where its last move put it", row, lastMove);
    } else if (lastMove.wasRefused()) {
      boolean isOnlyMove =
          moves.streamUnrefusedMoves(table.project(), move.scope()).findAny().isEmpty();
      if (isOnlyMove ? row.isPresent() : !owner.equals(move.previousSite())) {
        report(Promise.P6, "A refused lease change took effect", row, lastMove);
      }
    }
  }

  /** A lease that the primary holds, also a promoted one, follows that role to another site. */
  private boolean precedesEndOfFailover(Operation<MoveLease> move) {
    return history.faults().stream()
        .anyMatch(fault -> fault.kind().movesPrimary() && move.startNanos() < fault.endNanos());
  }

  private void checkRule(LeaseTable table, Operation<SetProtection> lastChange) {
    SetProtection change = lastChange.action();
    boolean tookEffect = isProtected(table, change.scope()) == change.enabled();
    if (lastChange.wasAcknowledged() && !tookEffect) {
      report(Promise.P1, "An acknowledged change of a protection rule was lost", lastChange);
    } else if (lastChange.wasRefused() && tookEffect) {
      report(Promise.P6, "A refused change of a protection rule took effect", lastChange);
    }
  }

  private static boolean isProtected(LeaseTable table, String scope) {
    return table.patterns().contains(LeaseClient.toPattern(scope));
  }
}

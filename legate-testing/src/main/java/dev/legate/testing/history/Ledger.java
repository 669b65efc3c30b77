package dev.legate.testing.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;

/**
 * Matches the attempts to create things, each known by unique content, with what exists. Attempts
 * with the same content share an idempotency key, and are added in the order they were sent.
 */
final class Ledger {
  private final ListMultimap<Object, Operation<?>> attempts = ArrayListMultimap.create();
  private final SetMultimap<Object, Object> acknowledgedIds = HashMultimap.create();
  private final ListMultimap<Object, Object> finalIds = ArrayListMultimap.create();
  private final SetMultimap<Object, Object> contentsById = HashMultimap.create();
  private final Check check;
  private final String noun;

  Ledger(Check check, String noun) {
    this.check = check;
    this.noun = noun;
  }

  /** Adds an attempt whose acknowledgement names no ID. */
  void addAttempt(Object content, Operation<?> operation) {
    attempts.put(content, operation);
  }

  void addAttempt(Object content, Object id, Operation<?> operation) {
    addAttempt(content, operation);
    if (operation.wasAcknowledged()) {
      acknowledgedIds.put(content, id);
      contentsById.put(id, content);
    }
  }

  void addEffect(Object content, Object id) {
    finalIds.put(content, id);
    contentsById.put(id, content);
  }

  void checkEntries() {
    attempts.keySet().forEach(this::checkEffect);
    finalIds.keySet().forEach(this::checkOrigin);
    for (Object id : contentsById.keySet()) {
      if (contentsById.get(id).size() > 1) {
        check.report(Promise.P3, "A " + noun + " ID was issued twice", id, contentsById.get(id));
      }
    }
  }

  private void checkEffect(Object content) {
    List<Object> ids = finalIds.get(content);
    if (attempts.get(content).stream().anyMatch(Operation::wasAcknowledged)
        && (ids.isEmpty() || !ids.containsAll(acknowledgedIds.get(content)))) {
      check.report(Promise.P1, "An acknowledged " + noun + " was lost", attempts.get(content));
    }
  }

  private void checkOrigin(Object content) {
    List<Operation<?>> operations = attempts.get(content);
    if (finalIds.get(content).size() > 1) {
      check.report(Promise.P1, "A " + noun + " was applied more than once", operations);
    }
    if (operations.stream().allMatch(Operation::wasRefused)) {
      check.report(Promise.P6, "A refused " + noun + " took effect", content, operations);
    } else if (operations.getLast().outcome() == Outcome.REFUSED) {
      check.report(
          Promise.P6, "A " + noun + " took effect, but its repeat was refused", operations);
    }
  }
}

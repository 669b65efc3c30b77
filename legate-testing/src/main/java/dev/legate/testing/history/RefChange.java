package dev.legate.testing.history;

import org.eclipse.jgit.lib.ObjectId;

/** One update of a ref. Every pushed commit is new, so the IDs identify the update. */
record RefChange(String ref, String oldId, String newId) {
  static final String ABSENT = ObjectId.zeroId().name();

  boolean isDeletion() {
    return newId.equals(ABSENT);
  }
}

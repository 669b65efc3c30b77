package dev.legate.testing.client;

import org.eclipse.jgit.lib.ObjectId;

/** A compare-and-set of one ref in a push. The zero ID stands for a ref that does not exist. */
public record RefCommand(String ref, ObjectId oldId, ObjectId newId) {
  public static RefCommand create(String ref, ObjectId newId) {
    return new RefCommand(ref, ObjectId.zeroId(), newId);
  }

  public static RefCommand delete(String ref, ObjectId oldId) {
    return new RefCommand(ref, oldId, ObjectId.zeroId());
  }
}

package dev.legate.testing.history;

import java.util.List;
import java.util.Map;

/**
 * A project as one node serves it after the faults have ended and the sites have converged.
 *
 * @param refs the advertised object IDs, by ref name
 * @param histories the updates of each ref, oldest first
 */
record ProjectState(
    String node,
    String project,
    long id,
    Map<String, String> refs,
    Map<String, List<RefChange>> histories,
    List<Review> reviews) {

  /** A review, of whose {@code revisions} the protected branch reaches {@code mergedRevisions}. */
  record Review(
      int number,
      String title,
      boolean merged,
      List<String> revisions,
      List<String> mergedRevisions,
      List<Comment> comments) {}

  record Comment(long id, String body) {}

  List<RefChange> getHistory(String ref) {
    return histories.getOrDefault(ref, List.of());
  }
}

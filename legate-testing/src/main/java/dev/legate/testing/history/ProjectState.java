package dev.legate.testing.history;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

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
      List<Comment> comments) {
    /** Returns the last vote that is not dismissed, as GitHub's clients determine it. */
    Optional<Comment> findCountedVote() {
      return comments.reversed().stream()
          .filter(comment -> List.of("APPROVED", "CHANGES_REQUESTED").contains(comment.state()))
          .findFirst();
    }
  }

  /** {@code state} is GitHub's state of a vote, or empty. */
  record Comment(long id, String body, String state) {
    Comment(long id, String body) {
      this(id, body, "");
    }
  }

  static boolean isRescueRef(String ref) {
    return ref.startsWith("refs/rescue/");
  }

  /** Returns every commit to which a rescue ref has pointed. */
  Set<String> listRescuedIds() {
    return Maps.filterKeys(histories, ProjectState::isRescueRef).values().stream()
        .flatMap(List::stream)
        .map(RefChange::newId)
        .collect(Collectors.toSet());
  }

  ProjectState omitRescueRefs() {
    return new ProjectState(
        node,
        project,
        id,
        Map.copyOf(Maps.filterKeys(refs, ref -> !isRescueRef(ref))),
        Map.copyOf(Maps.filterKeys(histories, ref -> !isRescueRef(ref))),
        reviews);
  }

  List<RefChange> getHistory(String ref) {
    return histories.getOrDefault(ref, List.of());
  }
}

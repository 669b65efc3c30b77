package dev.legate.core.imports;

import dev.legate.core.ProjectView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.ImportState;
import dev.legate.core.proto.ImportedReview;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.RevisionFacts;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.ReviewView;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads what imports have stored in a project. */
public record ImportView(ProjectView project) {
  /** (number). */
  static final Table<ImportState> STATES = Table.ofMessages(0x3e, ImportState.parser());

  /** Returns whether {@code stamp} is that of a write at the old host. */
  public static boolean isImported(WriteStamp stamp) {
    return stamp.getSite().isEmpty();
  }

  public Optional<ImportState> findState(int number) {
    return project.tables().find(STATES, Key.of(number));
  }

  public List<ImportState> listStates(int firstNumber, int limit) {
    return project
        .tables()
        .listRange(STATES, Key.of(firstNumber), Key.EMPTY, ScanOrder.ASCENDING, limit);
  }

  public void forEachState(Consumer<ImportState> visitor) {
    project.tables().forEach(STATES, visitor);
  }

  /** Returns whether {@code review} was imported, and has not been edited or pushed to since. */
  public boolean followsSource(Review review) {
    return findState(review.getNumber())
        .filter(state -> state.getReviewVersion() == review.getVersion())
        .isPresent();
  }

  /**
   * Returns the names of the author and the editors of an imported review who have no account. Any
   * approver can be one of them.
   */
  public List<String> listUnknownContributors(Review review) {
    if (!isImported(review.getCreated())) {
      return List.of();
    }
    return listUnknownContributors(
        review, new ReviewView(project).listRevisions(review.getNumber()));
  }

  public static List<String> listUnknownContributors(Review review, List<Revision> revisions) {
    return Stream.concat(
            Stream.of(review.getAuthor()),
            revisions.stream()
                .filter(revision ->
                    revision.hasImported()
                        && revision.getFacts().getKind() == RevisionFacts.Kind.REWORK)
                .map(Revision::getUploader))
        .filter(user -> user.getId() == 0)
        .map(ReviewUser::getLogin)
        .distinct()
        .toList();
  }

  /** Returns the imported parts of a review, with their stored IDs. */
  public ImportedReview exportReview(int number) {
    ReviewView reviews = new ReviewView(project);
    ImportState state = findState(number).orElseThrow();
    Review stored = reviews.getReview(number);
    ImportedReview.Builder exported =
        ImportedReview.newBuilder()
            .setState(state)
            .setReview(state.getSourceFields().toBuilder().setDescription(stored.getDescription()));
    reviews.listRevisions(number).stream()
        .takeWhile(Revision::hasImported)
        .forEach(exported::addRevisions);
    reviews
        .streamEvents(number)
        .filter(event -> isImported(event.getStamp()))
        .filter(event ->
            event.getKind() != ReviewEvent.Kind.OPENED
                && event.getKind() != ReviewEvent.Kind.REVISION_ADDED)
        .forEach(exported::addEvents);
    for (Comment header : listComments(number)) {
      exported.addComments(reviews.loadBody(header));
      if (header.getThreadId() == header.getId()
          && reviews.isThreadResolved(number, header.getId())) {
        exported.addResolvedThreadIds(header.getId());
      }
    }
    return exported.build();
  }

  /** Returns the headers of the imported comments, including deleted ones. */
  List<Comment> listComments(int number) {
    return new ReviewView(project)
        .listAllCommentHeaders(number).stream()
            .filter(header -> !header.getImportKey().isEmpty())
            .toList();
  }
}

package dev.legate.server.email;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Attention;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.review.ReviewView;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectPermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Decides which changes of one project this site announces by email, and writes the messages. */
record EmailComposer(
    CatalogView catalog, ProjectView project, LongPredicate isLocallySuspended, String baseUrl) {
  private static final int MAX_COMMENT_COUNT = 10;
  private static final int MAX_COMMENT_LENGTH = 2000;

  /** Returns the message for {@code change}, a part of {@code record}, if one is due here. */
  Optional<AttentionEmail> composeEmail(ProjectRecord record, ReviewChange change) {
    long userId = change.getAttention().getUser().getId();
    // Sites can have different catalogs, but agree on the version that the record names.
    if (!change.getAttention().getRequired()
        || (userId == record.getActor().getUserId() && !endsAutoMerge(record))
        || !getSendingSite(userId, record).equals(project.site())) {
      return Optional.empty();
    }
    return catalog
        .findAccount(userId)
        .filter(user -> isRecipient(user, change.getNumber()))
        .map(user -> createEmail(record, change, user));
  }

  /**
   * The primary of the record's time replaces a home site that did not store the project then. A
   * site that has passed the record never returns to it, so the choice must not move there.
   */
  private String getSendingSite(long userId, ProjectRecord record) {
    long version = record.getCatalogVersion();
    return Stream.of(catalog.getHomeSite(userId, version), catalog.getDefaultHomeSite(version))
        .filter(project.listStoringSites()::contains)
        .filter(site -> !project.precedesSubscription(record, site))
        .findFirst()
        .orElse(project.state().getPrimary());
  }

  /** A site ends a failed request to merge when ready in the name of its requester. */
  private static boolean endsAutoMerge(ProjectRecord record) {
    return record.getChangesList().stream()
        .anyMatch(change -> change.getReview().getAutoMerge().getCanceled());
  }

  private boolean isRecipient(Account user, int number) {
    return !user.getEmail().isEmpty()
        && !user.getEmailDisabled()
        && !isLocallySuspended.test(user.getId())
        && new ProjectPermissions(catalog)
            .getPermission(user, catalog.requireProject(project.projectId()))
            .includes(Permission.READ)
        && new ReviewView(project)
            .listAttention(number).stream()
                .anyMatch(entry -> entry.getUser().getId() == user.getId());
  }

  private AttentionEmail createEmail(ProjectRecord record, ReviewChange change, Account user) {
    int number = change.getNumber();
    String projectName = CatalogNames.formatFullName(catalog.requireProject(project.projectId()));
    String title = new ReviewView(project).getReview(number).getTitle();
    List<String> paragraphs = new ArrayList<>(List.of(change.getAttention().getReason() + "."));
    record.getChangesList().stream()
        .map(other -> other.getReview().getComment())
        .filter(comment -> comment.getReviewNumber() == number)
        .limit(MAX_COMMENT_COUNT)
        // The current version, because its author may have removed something since.
        .flatMap(comment -> new ReviewView(project).findComment(comment.getId()).stream())
        .filter(comment -> !comment.getDeleted() && !comment.getBody().isEmpty())
        .map(EmailComposer::quoteComment)
        .forEach(paragraphs::add);
    paragraphs.add("%s/%s/pull/%d".formatted(baseUrl, projectName, number));
    paragraphs.add("-- \nTurn these messages off at " + baseUrl + "/settings/email");

    String threadId = "review.%d.%d".formatted(project.projectId(), number);
    return new AttentionEmail(
        formatMessageId(threadId, record, change.getAttention()),
        threadId,
        user.getEmail(),
        "[%s] %s (#%d)".formatted(projectName, title, number),
        String.join("\n\n", paragraphs));
  }

  /** One record can give a user several reasons, and mail programs drop a repeated ID. */
  static String formatMessageId(String threadId, ProjectRecord record, Attention attention) {
    return "%s.%s.%d.%d.%x"
        .formatted(
            threadId,
            record.getOrigin(),
            record.getLogicalTime(),
            attention.getUser().getId(),
            attention.getReason().hashCode());
  }

  private static String quoteComment(Comment comment) {
    String path = comment.getAnchor().getPath();
    return Ascii.truncate(
            (path.isEmpty() ? "" : path + ":\n") + comment.getBody(), MAX_COMMENT_LENGTH, "...")
        .lines()
        .map(line -> "> " + line)
        .collect(joining("\n"));
  }
}

package dev.legate.server.merge;

import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Review;
import dev.legate.core.review.Reviews;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.review.RawCommit;
import dev.legate.server.review.Trailers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The messages of the commits that a merge creates. */
public final class MergeMessages {
  private MergeMessages() {}

  /** Converts a client's {@code body}, or null for the default, which an empty option selects. */
  public static String toMessageOption(@Nullable String body) {
    return body == null ? "" : body.isEmpty() ? "\n" : body;
  }

  static String formatMerge(Review review, MergeOptions options) {
    String source = review.getSourceBranch().isEmpty() ? "" : " from " + review.getSourceBranch();
    return applyOptions(options, "Merge review #" + review.getNumber() + source, review.getTitle());
  }

  /**
   * Credits everyone whom {@code commits} credit, except the first one's author, who is the author
   * of the new commit. Returns empty if the review's only commit keeps its message.
   */
  static Optional<String> formatSquash(
      Review review, MergeOptions options, List<CommitInfo> commits) {
    CommitInfo first = commits.getFirst();
    String message;
    if (!Reviews.isSingleCommit(review)) {
      String title = "%s (#%d)".formatted(review.getTitle(), review.getNumber());
      message = applyOptions(options, title, review.getDescription().replace("\0", ""));
    } else if (options.getCommitTitle().isBlank() && options.getCommitMessage().isEmpty()) {
      return Optional.empty();
    } else {
      message =
          applyOptions(
              options, first.subject(), first.message().substring(first.subject().length()));
    }
    List<String> trailers = new ArrayList<>();
    commits.forEach(commit -> trailers.addAll(Trailers.listAttributions(commit.message())));
    commits.forEach(commit -> trailers.add(formatCoAuthor(commit)));
    trailers.removeIf(formatCoAuthor(first)::equalsIgnoreCase);
    return Optional.of(Trailers.appendMissing(message, trailers));
  }

  private static String formatCoAuthor(CommitInfo commit) {
    return Trailers.formatCoAuthor(commit.author().name(), commit.author().email());
  }

  private static String applyOptions(
      MergeOptions options, String defaultTitle, String defaultBody) {
    String title = options.getCommitTitle().isBlank() ? defaultTitle : options.getCommitTitle();
    String body = options.getCommitMessage().isEmpty() ? defaultBody : options.getCommitMessage();
    // Browsers submit text areas with CRLF.
    return (title.strip() + "\n\n" + RawCommit.trimBlankLines(body)).replace("\r\n", "\n").strip()
        + "\n";
  }
}

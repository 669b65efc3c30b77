package dev.legate.server.merge;

import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Review;
import dev.legate.core.review.Reviews;
import dev.legate.server.review.ReviewUsers;
import java.util.List;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.PersonIdent;

/** The messages of the commits that a merge creates. */
final class MergeMessages {
  private MergeMessages() {}

  static String formatMerge(Review review, MergeOptions options) {
    String source = review.getSourceBranch().isEmpty() ? "" : " from " + review.getSourceBranch();
    return applyOptions(options, "Merge review #" + review.getNumber() + source, review.getTitle());
  }

  /** The first of {@code authors} is the author of the new commit; the others become trailers. */
  static String formatSquash(
      Review review, MergeOptions options, String headMessage, List<PersonIdent> authors) {
    if (Reviews.isSingleCommit(review)) {
      String subject = headMessage.lines().findFirst().orElse("");
      return applyOptions(options, subject, headMessage.substring(subject.length()));
    }
    String trailers =
        authors.stream()
            .map(ReviewUsers::formatCoAuthorTrailer)
            .distinct()
            .skip(1)
            .collect(Collectors.joining("\n"));
    return applyOptions(
        options,
        "%s (#%d)".formatted(review.getTitle(), review.getNumber()),
        review.getDescription().replace("\0", "").strip() + "\n\n" + trailers);
  }

  private static String applyOptions(
      MergeOptions options, String defaultTitle, String defaultBody) {
    String title = options.getCommitTitle().isBlank() ? defaultTitle : options.getCommitTitle();
    String body = options.getCommitMessage().isBlank() ? defaultBody : options.getCommitMessage();
    // Browsers submit text areas with CRLF.
    return (title.strip() + "\n\n" + body.strip()).replace("\r\n", "\n").strip() + "\n";
  }
}

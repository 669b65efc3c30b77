package dev.legate.server.pulls;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.http.RequestContext;
import dev.legate.server.review.RevisionRanges;
import java.io.IOException;
import java.io.OutputStream;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;

/** Streams a review's current revision as text, for {@code git apply} and {@code git am}. */
final class PullPatches {
  private PullPatches() {}

  static void respondWithDiff(RequestContext request, RenderContext context) throws IOException {
    CommitRange range = context.getRange(context.getReview(request).getCurrentRevision());
    context
        .services()
        .diffs()
        .writePatch(context.snapshot().reader(), range, openTextBody(request));
  }

  /** Responds with one message for each commit that is not a merge. */
  static void respondWithMailbox(RequestContext request, RenderContext context) throws IOException {
    ObjectReader reader = context.snapshot().reader();
    List<RevCommit> commits =
        RevisionRanges.listCommits(reader, context.getReview(request).getCurrentRevision());
    OutputStream output = openTextBody(request);
    for (CommitInfo commit : Lists.transform(commits, CommitInfo::from)) {
      if (commit.parentIds().size() <= 1) {
        output.write(formatHeader(commit).getBytes(UTF_8));
        context
            .services()
            .diffs()
            .writePatch(reader, new CommitRange(commit.firstParentId(), commit.id()), output);
        output.write('\n');
      }
    }
  }

  /** The date in the first line is the constant by which Git recognizes its own mailboxes. */
  private static String formatHeader(CommitInfo commit) {
    return """
    From %s Mon Sep 17 00:00:00 2001
    From: %s <%s>
    Date: %s
    Subject: [PATCH] %s
    Content-Type: text/plain; charset=UTF-8

    %s
    ---
    """
        .formatted(
            commit.id().name(),
            commit.author().name(),
            commit.author().email(),
            DateTimeFormatter.RFC_1123_DATE_TIME.format(
                commit.author().time().atOffset(ZoneOffset.UTC)),
            commit.subject(),
            commit.body());
  }

  private static OutputStream openTextBody(RequestContext request) {
    request.http().contentType("text/plain; charset=utf-8");
    return request.openResponse();
  }
}

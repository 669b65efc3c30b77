package dev.legate.server.web.review;

import static dev.legate.server.web.review.ReviewContext.PATH;
import static dev.legate.server.web.review.ReviewContext.RULE;

import dev.legate.core.proto.Comment;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Review;
import dev.legate.core.review.Reviews;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.merge.MergeCheck;
import dev.legate.server.merge.MergeChecker;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.review.RevisionRanges;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.revwalk.RevCommit;

/** The conversation of a review, and its revisions and commits. */
public final class ConversationPages {
  private final ReviewStore store;
  private final MergeChecker checker;
  private final ThreadLoader threads;
  private final PageRenderer pages;

  public ConversationPages(
      ReviewStore store, MergeChecker checker, ThreadLoader threads, PageRenderer pages) {
    this.store = store;
    this.checker = checker;
    this.threads = threads;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    routes.get(PATH, RULE, ReviewContext.createHandler(store, this::showConversation));
    routes.get(PATH + "/commits", RULE, ReviewContext.createHandler(store, this::showRevisions));
    routes.get(PATH + "/updates", RULE, ReviewContext.createHandler(store, this::showUpdates));
  }

  private void showUpdates(RequestContext request, ReviewContext context) {
    long renderedVersion = Form.fromQuery(request).getLong("version");
    pages.render(
        request, "review/updates", Map.of("context", context, "renderedVersion", renderedVersion));
  }

  private void showConversation(RequestContext request, ReviewContext context) throws IOException {
    Project project = context.access().project();
    Review review = context.review();
    List<Comment> comments = context.reviews().listCommentHeaders(context.number());
    MergeCheck check =
        Reviews.isOpen(review) ? checker.checkMerge(context.snapshot(), project, review) : null;
    ConversationView conversation =
        new ConversationView(
            TimelineItem.mergeItems(
                context.reviews().listEvents(context.number()),
                comments,
                threads.loadThreads(context, context.currentRevision())),
            check == null ? checker.countVotes(context.snapshot(), project, review) : check.votes(),
            check,
            comments.stream()
                .filter(comment -> context.isCurrentUser(comment.getAuthor()))
                .mapToInt(Comment::getRevision)
                .max()
                .orElse(0));
    pages.render(
        request, "review/conversation", Map.of("context", context, "conversation", conversation));
  }

  private void showRevisions(RequestContext request, ReviewContext context) throws IOException {
    List<RevCommit> commits =
        RevisionRanges.listCommits(
            context.snapshot().reader(), context.review().getCurrentRevision());
    pages.render(
        request,
        "review/revisions",
        Map.of(
            "context",
            context,
            "commits",
            Slice.of(request, commits.stream()).map(CommitInfo::from)));
  }
}

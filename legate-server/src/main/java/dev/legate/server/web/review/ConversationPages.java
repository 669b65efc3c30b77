package dev.legate.server.web.review;

import static dev.legate.server.web.review.ReviewContext.PATH;
import static dev.legate.server.web.review.ReviewContext.RULE;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.legate.core.proto.Comment;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.comment.CommentThread;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.merge.MergeChecker;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.review.RevisionRanges;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import dev.legate.server.web.page.Urls;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.eclipse.jgit.revwalk.RevCommit;

/** The conversation of a review, and its revisions and commits. */
public final class ConversationPages {
  /** Unlike comments, events accumulate without a limit. The API lists all of them. */
  private static final int MAX_EVENT_COUNT = 10_000;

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
    routes.get(
        PATH + "/change-token",
        RULE,
        ReviewContext.createHandler(
            store,
            (request, context) ->
                request.respond(TextNode.valueOf(ChangeTokens.hashReview(context)))));
    routes.get(PATH + "/merge-box", RULE, ReviewContext.createHandler(store, this::showMergeBox));
    routes.get(PATH + "/threads/{id}", RULE, ReviewContext.createHandler(store, this::showThread));
    routes.get(
        PATH + "/comments/{id}", RULE, ReviewContext.createHandler(store, this::redirectToComment));
  }

  private void showUpdates(RequestContext request, ReviewContext context) {
    long renderedVersion = Form.fromQuery(request).getLong("version");
    pages.render(
        request, "review/updates", Map.of("context", context, "renderedVersion", renderedVersion));
  }

  private void showMergeBox(RequestContext request, ReviewContext context) throws IOException {
    MergeView merge = loadMergeView(context, Form.fromQuery(request).getInt("revision"));
    pages.render(request, "review/mergeBox", Map.of("context", context, "merge", merge));
  }

  /** With the parameter {@code region}, the timeline has only that item, whatever its page. */
  private void showConversation(RequestContext request, ReviewContext context) throws IOException {
    List<Comment> headers = context.reviews().listCommentHeaders(context.number());
    Optional<String> region = request.queryParam("region");
    List<TimelineItem> timeline =
        loadTimeline(context, headers).stream()
            .filter(item -> region.map(item.regionId()::equals).orElse(true))
            .toList();
    MergeView merge = loadMergeView(context, context.currentRevision());
    ConversationView conversation =
        new ConversationView(
            TimelinePages.of(timeline).getPage(request.page().number(), context.url()),
            merge.check() == null
                ? checker.countVotes(
                    context.snapshot(), context.access().project(), context.review())
                : merge.check().votes(),
            merge,
            StackMember.listAround(context, checker),
            headers.stream()
                .filter(comment -> comment.getKind() == Comment.Kind.SUMMARY)
                .filter(comment -> context.isCurrentUser(comment.getAuthor()))
                .mapToInt(Comment::getRevision)
                .max()
                .orElse(0));
    pages.render(
        request, "review/conversation", Map.of("context", context, "conversation", conversation));
  }

  private void showThread(RequestContext request, ReviewContext context) {
    ThreadView thread = getThread(context, request.pathParamAsLong("id"));
    Slice<Comment> comments =
        thread
            .paginateComments(TimelinePages.MAX_WEIGHT)
            .getPage(request.page().number(), context.getThreadUrl(thread));
    pages.render(
        request,
        "review/threadPage",
        Map.of("context", context, "thread", thread, "comments", comments));
  }

  private void redirectToComment(RequestContext request, ReviewContext context) {
    Comment comment = context.reviews().getComment(request.pathParamAsLong("id"));
    String url = context.url();
    int pageNumber;
    if (comment.getKind() == Comment.Kind.INLINE) {
      ThreadView thread = getThread(context, comment.getThreadId());
      url = context.getThreadUrl(thread);
      pageNumber =
          thread
              .paginateComments(TimelinePages.MAX_WEIGHT)
              .findPageNumber(header -> header.getId() == comment.getId());
    } else {
      String regionId = new TimelineItem.Message(comment).regionId();
      pageNumber =
          TimelinePages.of(
                  loadTimeline(context, context.reviews().listCommentHeaders(context.number())))
              .findPageNumber(item -> item.regionId().equals(regionId));
    }
    pages.redirect(
        request, Urls.addParameter(url, "page", pageNumber) + "#comment-" + comment.getId());
  }

  private List<TimelineItem> loadTimeline(ReviewContext context, List<Comment> headers) {
    return TimelineItem.mergeItems(
        context.reviews().listLatestEvents(context.number(), MAX_EVENT_COUNT),
        headers,
        threads.loadThreads(context, context.currentRevision()));
  }

  private ThreadView getThread(ReviewContext context, long threadId) {
    return threads.loadThreads(context, context.currentRevision()).stream()
        .filter(thread -> thread.id() == threadId)
        .findFirst()
        .orElseThrow(() -> HttpError.notFound("This review has no thread " + threadId));
  }

  private MergeView loadMergeView(ReviewContext context, int shownRevision) throws IOException {
    return new MergeView(
        Reviews.isOpen(context.review())
            ? checker.addRulesetRefusals(
                context.snapshot(),
                context.access(),
                context.review(),
                checker.checkStackMerge(
                    context.snapshot(), context.access().project(), context.review()))
            : null,
        context.reviews().listThreads(context.number()).stream()
            .filter(thread -> !thread.isResolved())
            .map(CommentThread::id)
            .toList(),
        shownRevision);
  }

  private void showRevisions(RequestContext request, ReviewContext context) throws IOException {
    List<RevCommit> commits = RevisionRanges.listCommits(context.snapshot(), context.review());
    pages.render(
        request,
        "review/revisions",
        Map.of(
            "context",
            context,
            "revisions",
            Slice.of(
                    request,
                    Stream.iterate(
                        context.currentRevision(), number -> number > 0, number -> number - 1))
                .map(number -> context.reviews().getRevision(context.review(), number)),
            "commits",
            Slice.of(request, commits.stream()).map(CommitInfo::from)));
  }
}

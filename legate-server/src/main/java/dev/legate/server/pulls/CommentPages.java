package dev.legate.server.pulls;

import dev.legate.core.proto.Comment;
import dev.legate.core.review.comment.CommentThread;
import dev.legate.server.http.PageRequest;
import dev.legate.server.http.Pagination;
import dev.legate.server.http.RequestContext;
import dev.legate.server.pulls.PullRequests.ItemRenderer;
import java.io.IOException;
import java.util.List;
import java.util.function.ToLongFunction;

/** Pages comments by count and size, from their headers. A page of long ones ends early. */
final class CommentPages {
  private static final int MAX_PAGE_CHARACTERS = 1 << 20;

  /** Approximates the fields of a thread's comment other than its body. */
  private static final int HEADER_CHARACTERS = 200;

  private CommentPages() {}

  static void respondWithComments(
      RequestContext request, List<Comment> headers, ItemRenderer<Comment> renderer)
      throws IOException {
    respond(request, headers, CommentPages::weighComment, renderer);
  }

  static void respondWithThreads(
      RequestContext request, List<CommentThread> threads, ItemRenderer<CommentThread> renderer)
      throws IOException {
    respond(
        request,
        threads,
        thread -> listEmbedded(thread).stream().mapToLong(CommentPages::weighComment).sum(),
        renderer);
  }

  /** Returns the first comments of {@code thread}, as many as fit on a page. */
  static List<Comment> listEmbedded(CommentThread thread) {
    return Pagination.partition(
            thread.comments(), Integer.MAX_VALUE, MAX_PAGE_CHARACTERS, CommentPages::weighComment)
        .getFirst();
  }

  private static <T> void respond(
      RequestContext request, List<T> items, ToLongFunction<T> weigher, ItemRenderer<T> renderer)
      throws IOException {
    PageRequest page = request.page();
    List<List<T>> pages = Pagination.partition(items, page.size(), MAX_PAGE_CHARACTERS, weigher);
    request.setPageLinks(pages.size() * page.size());
    request.respond(
        PullRequests.renderArray(
            page.number() <= pages.size() ? pages.get(page.number() - 1) : List.of(), renderer));
  }

  private static long weighComment(Comment header) {
    return HEADER_CHARACTERS + (long) header.getBodyLength();
  }
}

package dev.legate.server.pulls;

import static dev.legate.server.pulls.PullRequests.READER;
import static dev.legate.server.pulls.PullRequests.getNumber;

import dev.legate.core.proto.NewComment;
import dev.legate.core.review.comment.Drafts;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.review.ReviewServices;
import java.io.IOException;

/** The endpoints for the caller's own draft. {@link VoteRoutes} publishes it. */
public final class DraftRoutes {
  private static final String DRAFT = PullRequests.REVIEW + "/draft";

  private final ReviewServices services;
  private final PullRenderers renderers;

  public DraftRoutes(ReviewServices services, PullRenderers renderers) {
    this.services = services;
    this.renderers = renderers;
  }

  public void register(Routes routes) {
    renderers.addQuery(routes, DRAFT, DraftRoutes::getDraft);
    routes.delete(DRAFT, READER, this::discardDraft);
    routes.post(DRAFT + "/comments", READER, this::addComment);
    routes.patch(DRAFT + "/comments/{id}", READER, this::editComment);
    routes.delete(DRAFT + "/comments/{id}", READER, this::deleteComment);
  }

  private static void getDraft(RequestContext request, RenderContext context) throws IOException {
    int number = context.getReview(request).getNumber();
    request.respond(
        ReviewJson.renderDraft(
            Drafts.getDraft(context.snapshot().project(), number, request.principal().id())));
  }

  private void discardDraft(RequestContext request) {
    services.drafts().discardDraft(request.access(), getNumber(request), request.requestId());
    request.respondNoContent();
  }

  private void addComment(RequestContext request) {
    NewComment comment = request.readBody(CommentInput.class).toNewComment(request, services);
    request.respond(
        201,
        ReviewJson.renderDraftComment(
            services
                .drafts()
                .addComment(request.access(), getNumber(request), comment, request.requestId())));
  }

  private void editComment(RequestContext request) {
    services
        .drafts()
        .editComment(
            request.access(),
            getNumber(request),
            request.pathParamAsLong("id"),
            CommentRoutes.readText(request),
            request.requestId());
    request.respondNoContent();
  }

  private void deleteComment(RequestContext request) {
    services
        .drafts()
        .deleteComment(
            request.access(),
            getNumber(request),
            request.pathParamAsLong("id"),
            request.requestId());
    request.respondNoContent();
  }
}

package dev.legate.server.pulls;

import static dev.legate.server.pulls.PullRequests.REVIEW;
import static dev.legate.server.pulls.PullRequests.WRITER;

import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.repository.ReviewReplayService;

/** The routes that open a review from another one. */
public record ReplayRoutes(ReviewReplayService replays, PullRenderers renderers) {
  private interface Replay {
    Review openReview(ProjectAccess access, int number, ReviewEdit properties, String requestId);
  }

  public void register(Routes routes) {
    routes.post(
        REVIEW + "/revert", WRITER, request -> replayReview(request, replays::revertReview));
    routes.post(
        REVIEW + "/cherry-pick",
        WRITER,
        request -> replayReview(request, replays::cherryPickReview));
  }

  private void replayReview(RequestContext request, Replay replay) {
    ReviewEdit properties = request.readBody(PullInput.class).toEdit();
    request.markCompoundWrite();
    Review review =
        replay.openReview(
            request.access(), PullRequests.getNumber(request), properties, request.requestId());
    renderers.respondAfterWrite(
        request, 201, context -> new PullJson(context).renderDetail(review));
  }
}

package dev.legate.server.pulls;

import static dev.legate.server.pulls.PullRequests.ISSUE;
import static dev.legate.server.pulls.PullRequests.READER;
import static dev.legate.server.pulls.PullRequests.REPOSITORY;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.review.ReviewService;

/** GitHub's issue and label endpoints. Every issue is a review. */
public final class IssueRoutes {
  private final ReviewService reviews;
  private final PullRenderers renderers;

  public IssueRoutes(ReviewService reviews, PullRenderers renderers) {
    this.reviews = reviews;
    this.renderers = renderers;
  }

  public void register(Routes routes) {
    renderers.addQuery(
        routes,
        REPOSITORY + "/issues",
        (request, context) ->
            ReviewListing.read(request, context.reviews())
                .respond(request, review -> renderIssue(context, review)));
    renderers.addQuery(
        routes,
        ISSUE,
        (request, context) -> request.respond(renderIssue(context, context.getReview(request))));
    renderers.addQuery(
        routes,
        REPOSITORY + "/labels",
        (request, context) ->
            request.respondPage(context.reviews().listLabels(), context.links()::renderLabel));
    renderers.addQuery(routes, REPOSITORY + "/labels/<name>", IssueRoutes::getLabel);
    renderers.addQuery(
        routes,
        ISSUE + "/labels",
        (request, context) ->
            request.respondPage(
                context.getReview(request).getLabelsList(), context.links()::renderLabel));
    routes.patch(ISSUE, READER, this::editIssue);
    routes.post(ISSUE + "/labels", READER, request -> editLabels(request, readLabels(request)));
    routes.put(
        ISSUE + "/labels",
        READER,
        request -> editLabels(request, readLabels(request).setReplaceLabels(true)));
    routes.delete(
        ISSUE + "/labels",
        READER,
        request -> editLabels(request, ReviewEdit.newBuilder().setReplaceLabels(true)));
    routes.delete(
        ISSUE + "/labels/<name>",
        READER,
        request ->
            editLabels(
                request, ReviewEdit.newBuilder().addRemovedLabels(request.pathParam("name"))));
  }

  private static ObjectNode renderIssue(RenderContext context, Review review) {
    return context.links().renderIssue(review, context.reviews().getActivity(review.getNumber()));
  }

  private static void getLabel(RequestContext request, RenderContext context) {
    request.respond(
        context.reviews().listLabels().stream()
            .filter(request.pathParam("name")::equalsIgnoreCase)
            .findFirst()
            .map(context.links()::renderLabel)
            .orElseThrow(() -> HttpError.notFound("No review has had this label")));
  }

  private void editIssue(RequestContext request) {
    Parameters.rejectFields(request, "assignee", "assignees", "milestone", "type");
    ReviewEdit.Builder edit = request.readBody(PullInput.class).toEdit().toBuilder();
    if (request.readBody(JsonNode.class).hasNonNull("labels")) {
      edit.mergeFrom(readLabels(request).setReplaceLabels(true).build());
    }
    Review review = applyEdit(request, edit);
    renderers.respondAfterWrite(request, 200, context -> renderIssue(context, review));
  }

  private void editLabels(RequestContext request, ReviewEdit.Builder edit) {
    request.respond(
        new ReviewLinks(GitHubJson.from(request), request.access().project())
            .renderLabels(applyEdit(request, edit)));
  }

  private Review applyEdit(RequestContext request, ReviewEdit.Builder edit) {
    return reviews.editReview(
        request.access(), PullRequests.getNumber(request), edit.build(), request.requestId());
  }

  /** GitHub accepts an array, bare or under "labels", of names or of objects with a name. */
  private static ReviewEdit.Builder readLabels(RequestContext request) {
    JsonNode body = request.readBody(JsonNode.class);
    JsonNode labels = body.isArray() ? body : body.path("labels");
    if (!labels.isArray()) {
      throw HttpError.invalid("The field labels must be an array");
    }
    ReviewEdit.Builder edit = ReviewEdit.newBuilder();
    labels.forEach(
        label -> edit.addAddedLabels((label.isObject() ? label.path("name") : label).asText("")));
    return edit;
  }
}

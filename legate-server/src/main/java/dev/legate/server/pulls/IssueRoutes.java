package dev.legate.server.pulls;

import static dev.legate.server.pulls.PullRequests.ISSUE;
import static dev.legate.server.pulls.PullRequests.READER;
import static dev.legate.server.pulls.PullRequests.REPOSITORY;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import dev.legate.core.proto.Label;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.catalog.ProjectLabels;
import dev.legate.server.catalog.ProjectService;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.review.ReviewService;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** GitHub's issue and label endpoints. Every issue is a review. */
public final class IssueRoutes {
  private record LabelInput(
      @Nullable String name, @Nullable String color, @Nullable String description) {}

  private final ProjectService projects;
  private final ReviewService reviews;
  private final PullRenderers renderers;

  public IssueRoutes(ProjectService projects, ReviewService reviews, PullRenderers renderers) {
    this.projects = projects;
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
            request.respondPage(listLabels(request, context), context.links()::renderLabel));
    renderers.addQuery(routes, REPOSITORY + "/labels/<name>", IssueRoutes::getLabel);
    renderers.addQuery(
        routes,
        ISSUE + "/labels",
        (request, context) ->
            request.respondPage(
                context.getReview(request).getLabelsList(), context.links()::renderLabel));
    routes.post(
        REPOSITORY + "/labels",
        PullRequests.WRITER,
        request -> putLabel(request, 201, /* name= */ null));
    routes.patch(
        REPOSITORY + "/labels/<name>",
        PullRequests.WRITER,
        request -> putLabel(request, 200, request.pathParam("name")));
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

  private static List<String> listLabels(RequestContext request, RenderContext context) {
    return ProjectLabels.listNames(request.access().project(), context.reviews().listLabels());
  }

  /** Creates a label, or changes the one called {@code name}. */
  private void putLabel(RequestContext request, int status, @Nullable String name) {
    Parameters.rejectFields(request, "new_name");
    LabelInput input = request.readBody(LabelInput.class);
    Project project = request.access().project();
    Label stored =
        ProjectLabels.getLabel(
            project, name != null ? name : Strings.nullToEmpty(input.name()).strip());
    Label label =
        ProjectLabels.createLabel(
            stored.getName(),
            Objects.requireNonNullElse(input.color(), stored.getColor()),
            Objects.requireNonNullElse(input.description(), stored.getDescription()));
    Project updated =
        projects.putLabel(request.access(), label, /* isNew= */ name == null, request.requestId());
    request.respond(
        status, new ReviewLinks(GitHubJson.from(request), updated).renderLabel(label.getName()));
  }

  private static void getLabel(RequestContext request, RenderContext context) {
    request.respond(
        listLabels(request, context).stream()
            .filter(request.pathParam("name")::equalsIgnoreCase)
            .findFirst()
            .map(context.links()::renderLabel)
            .orElseThrow(() -> HttpError.notFound("The project has no such label")));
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

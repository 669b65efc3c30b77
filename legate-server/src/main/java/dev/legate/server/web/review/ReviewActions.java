package dev.legate.server.web.review;

import static dev.legate.server.web.review.ReviewContext.getNumber;

import dev.legate.core.proto.MergeMethod;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.review.ExpectedFields;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.merge.MergeService;
import dev.legate.server.repository.ReviewReplayService;
import dev.legate.server.review.ReviewService;
import dev.legate.server.review.ReviewServices;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.review.ReviewUsers;
import dev.legate.server.review.SuggestionService;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.FormValues;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Urls;
import java.util.List;
import java.util.Map;

/** The forms that open, edit and merge reviews. */
public final class ReviewActions {
  private static final List<MergeMethod> MERGE_METHODS =
      List.of(MergeMethod.MERGE, MergeMethod.SQUASH, MergeMethod.REBASE);

  private final ReviewStore store;
  private final ReviewService reviews;
  private final ReviewUsers users;
  private final SuggestionService suggestions;
  private final MergeService merges;
  private final ReviewReplayService replays;
  private final PageRenderer pages;

  public ReviewActions(
      ReviewServices services,
      MergeService merges,
      ReviewReplayService replays,
      PageRenderer pages) {
    this.replays = replays;
    this.store = services.store();
    this.reviews = services.reviews();
    this.users = services.users();
    this.suggestions = services.suggestions();
    this.merges = merges;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    routes.post("/{owner}/{repo}/pulls", ReviewContext.RULE, this::createReview);
    routes.post(ReviewContext.PATH + "/revert", ReviewContext.RULE, this::revertReview);
    routes.post(ReviewContext.PATH + "/cherry-pick", ReviewContext.RULE, this::cherryPickReview);
    ActionRoutes actions = new ActionRoutes(routes, pages);
    actions.post("/edit", this::editReview);
    actions.post("/attention", this::setAttention);
    actions.post("/comments/{id}/apply", this::applySuggestion);
    actions.post(
        "/merge",
        request ->
            merges.mergeReview(
                request.access(),
                getNumber(request),
                parseMergeOptions(request),
                request.requestId()));
    actions.post(
        "/update-branch",
        request ->
            merges.updateHead(
                request.access(), getNumber(request), readOptions(request), request.requestId()));
    actions.post("/merge-stack", this::mergeStack);
    actions.post(
        "/auto-merge",
        request ->
            merges.enableAutoMerge(
                request.access(),
                getNumber(request),
                parseMergeOptions(request),
                request.requestId()));
    actions.post(
        "/auto-merge/cancel",
        request ->
            merges.cancelAutoMerge(request.access(), getNumber(request), request.requestId()));
  }

  public static FormValues toFormValues(Review review) {
    return new FormValues()
        .add("title", review.getTitle())
        .add("description", review.getDescription())
        .add("target", review.getTargetBranch());
  }

  private void createReview(RequestContext request) {
    Review review =
        reviews.createReview(
            request.access(),
            Form.fromBody(request).get("source"),
            parseEdit(request, Form.fromBody(request)),
            request.requestId());
    pages.redirect(request, Urls.toReview(request.access().project(), review.getNumber()));
  }

  private void revertReview(RequestContext request) {
    request.markCompoundWrite();
    Review review =
        replays.revertReview(
            request.access(),
            getNumber(request),
            ReviewEdit.getDefaultInstance(),
            request.requestId());
    pages.redirect(request, Urls.toReview(request.access().project(), review.getNumber()));
  }

  private void cherryPickReview(RequestContext request) {
    request.markCompoundWrite();
    ReviewEdit properties =
        ReviewEdit.newBuilder().setTargetBranch(Form.fromBody(request).getTrimmed("base")).build();
    Review review =
        replays.cherryPickReview(
            request.access(), getNumber(request), properties, request.requestId());
    pages.redirect(request, Urls.toReview(request.access().project(), review.getNumber()));
  }

  private void editReview(RequestContext request) {
    Review stored = store.getReview(request.access(), getNumber(request));
    ReviewEdit edit = parseEdit(request, toFormValues(stored).readChanges(request));
    reviews.editReview(
        request.access(),
        getNumber(request),
        ExpectedFields.addExpectation(edit, stored),
        request.requestId());
  }

  private void setAttention(RequestContext request) {
    Form form = Form.fromBody(request);
    reviews.setAttention(
        request.access(),
        getNumber(request),
        form.getTrimmed("login"),
        form.getBoolean("required"),
        request.requestId());
  }

  private void applySuggestion(RequestContext request) {
    long commentId = request.pathParamAsLong("id");
    Form form = Form.fromBody(request);
    suggestions.applySuggestions(
        request.access(),
        getNumber(request),
        List.of(commentId),
        Map.of(commentId, form.get("expected_body")),
        CommentActions.findSeenCommentCount(form)
            .map(count -> Map.of(commentId, count))
            .orElse(Map.of()),
        "",
        request.requestId());
  }

  private void mergeStack(RequestContext request) {
    merges.mergeStack(
        request.access(),
        getNumber(request),
        parseMergeOptions(request),
        Form.fromBody(request).get("expected_stack"),
        request.requestId());
  }

  /** Each form sends only the fields that it changes. */
  private ReviewEdit parseEdit(RequestContext request, Form form) {
    ReviewEdit.Builder edit =
        ReviewEdit.newBuilder()
            .addAllAddedLabels(form.getList("add_labels"))
            .addAllRemovedLabels(form.getAll("remove_label"))
            .setDismissedSummaryId(form.getLong("dismiss_vote"))
            .setDismissalMessage(form.getTrimmed("dismissal_message"));
    form.getList("add_reviewers")
        .forEach(
            name -> edit.addAddedReviewers(users.requireReader(request.access().project(), name)));
    form.getAll("remove_reviewer")
        .forEach(login -> edit.addRemovedReviewers(users.requireUser(login)));
    if (form.has("title")) {
      form.findChange("title", form::getTrimmed).ifPresent(edit::setTitle);
      form.findChange("description", form::getText).ifPresent(edit::setDescription);
      form.findChange("target", form::getTrimmed).ifPresent(edit::setTargetBranch);
    }
    if (form.has("draft")) {
      edit.setDraft(form.getBoolean("draft"));
    }
    if (form.has("closed")) {
      edit.setClosed(form.getBoolean("closed"));
    }
    return edit.build();
  }

  private static MergeOptions parseMergeOptions(RequestContext request) {
    MergeOptions options = readOptions(request);
    if (options.getMethod() == MergeMethod.REBASE
        && !(options.getCommitTitle() + options.getCommitMessage()).isBlank()) {
      throw HttpError.invalid(
          "a rebase keeps the message of each commit; choose another method, or clear the commit title and message");
    }
    return options;
  }

  private static MergeOptions readOptions(RequestContext request) {
    Form form = Form.fromBody(request);
    return MergeOptions.newBuilder()
        .setMethod(form.getChoice("merge_method", MERGE_METHODS))
        .setExpectedHeadId(form.get("expected_head"))
        .setExpectedRevision(form.getInt("expected_revision"))
        .setCommitTitle(form.getTrimmed("commit_title"))
        .setCommitMessage(form.getText("commit_message"))
        .setDeleteSourceBranch(form.getBoolean("delete_source_branch"))
        .build();
  }
}

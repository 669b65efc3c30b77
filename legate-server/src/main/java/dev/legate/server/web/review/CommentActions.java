package dev.legate.server.web.review;

import static dev.legate.server.web.review.ReviewContext.getNumber;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.PublishComments;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.ThreadResolution;
import dev.legate.core.proto.Verdict;
import dev.legate.core.review.ReviewLimits;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.review.CommentService;
import dev.legate.server.review.DraftService;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.web.markdown.Markdown;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.FormValues;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Urls;
import gg.jte.Content;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The forms that write comments, drafts and votes. */
public final class CommentActions {
  private static final List<Verdict> VERDICTS =
      List.of(Verdict.NO_VERDICT, Verdict.APPROVE, Verdict.REQUEST_CHANGES);

  private static final Pattern TEXT_TARGET = Pattern.compile("(threads|comments|drafts)/\\d+");

  private final ReviewStore store;
  private final CommentService comments;
  private final DraftService drafts;
  private final ReviewDiffs diffs;
  private final PageRenderer pages;

  public CommentActions(
      ReviewStore store,
      CommentService comments,
      DraftService drafts,
      ReviewDiffs diffs,
      PageRenderer pages) {
    this.store = store;
    this.comments = comments;
    this.drafts = drafts;
    this.diffs = diffs;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    ActionRoutes actions = new ActionRoutes(routes, pages);
    actions.post("/comments", this::addGeneralComment);
    actions.post("/comments/{id}", ReviewContext.createHandler(store, this::editComment));
    actions.post("/comments/{id}/delete", this::deleteComment);
    actions.post("/threads", ReviewContext.createHandler(store, this::startThread));
    actions.post("/threads/{id}", this::addReply);
    routes.post(
        ReviewContext.PATH + "/threads/{id}/resolve", ReviewContext.RULE, this::resolveThread);
    actions.post("/drafts/{id}", ReviewContext.createHandler(store, this::editDraft));
    actions.post("/drafts/{id}/delete", this::deleteDraft);
    actions.post(
        "/drafts/discard",
        request -> drafts.discardDraft(request.access(), getNumber(request), request.requestId()));
    actions.post("/drafts/publish", ReviewContext.createHandler(store, this::publishDraft));
    routes.get(
        ReviewContext.PATH + "/orphaned-text",
        ReviewContext.RULE,
        ReviewContext.createHandler(store, this::showOrphanedText));
    routes.post(
        "/{owner}/{repo}/preview", AccessRule.projectMetadata(Permission.READ), this::showPreview);
  }

  private void addGeneralComment(RequestContext request) {
    Form form = Form.fromBody(request);
    publishBatch(
        request,
        PublishComments.newBuilder()
            .setBody(form.getText("body"))
            .setRevision(form.getInt("revision")));
  }

  private void startThread(RequestContext request, ReviewContext context) throws IOException {
    Form form = Form.fromBody(request);
    RevisionSelection selection = RevisionSelection.parse(context, form);
    CommentAnchor.Builder anchor =
        CommentAnchor.newBuilder()
            .setRevision(selection.to())
            .setPath(form.get("path"))
            .setStartLine(form.getInt("start_line"))
            .setLine(form.getInt("line"));
    boolean oldSide = form.get("side").equals("old");
    if (oldSide
        && selection
            .getFileSides(diffs.getDiff(context, selection), anchor.getPath())
            .startsAtBase()) {
      anchor.setSide(CommentAnchor.Side.OLD);
    } else if (oldSide) {
      // Between two revisions, the old side is the head of the first.
      anchor
          .setRevision(selection.from())
          .setPath(diffs.getFile(context, selection, anchor.getPath()).change().oldPath());
    }
    addInlineComment(request, NewComment.newBuilder().setAnchor(anchor));
  }

  private void addReply(RequestContext request) {
    addInlineComment(request, NewComment.newBuilder().setReplyToId(request.pathParamAsLong("id")));
  }

  private void addInlineComment(RequestContext request, NewComment.Builder comment) {
    Form form = Form.fromBody(request);
    comment.setBody(form.getText("body"));
    if (form.getBoolean("resolved")) {
      comment.setResolved(true);
      findSeenCommentCount(form).ifPresent(comment::setSeenCommentCount);
    }
    if (form.has("draft")) {
      drafts.addComment(request.access(), getNumber(request), comment.build(), request.requestId());
    } else {
      publishBatch(
          request,
          PublishComments.newBuilder().addComments(comment).setRevision(form.getInt("to")));
    }
  }

  private void publishBatch(RequestContext request, PublishComments.Builder batch) {
    comments.publishComments(
        request.access(), getNumber(request), batch.build(), request.requestId());
  }

  private void publishDraft(RequestContext request, ReviewContext context) {
    Form form = Form.fromBody(request);
    Revision revision = context.reviews().getRevision(context.review(), form.getInt("revision"));
    // After a rescue, the number that the page showed can belong to another commit.
    if (form.has("head") && !form.get("head").equals(revision.getHeadId())) {
      throw new RefusedException(
          Code.CONFLICT,
          "revision %d is no longer the commit that this page shows; reload the page"
              .formatted(revision.getNumber()));
    }
    comments.publishDraft(
        request.access(),
        getNumber(request),
        form.getText("body"),
        form.getChoice("verdict", VERDICTS),
        form.getInt("revision"),
        form.get("target_tip"),
        request.requestId());
  }

  public static FormValues toFormValues(String body) {
    return new FormValues().add("body", body);
  }

  private static Optional<String> findEditedBody(RequestContext request, String storedBody) {
    Form form = toFormValues(storedBody).readChanges(request);
    return form.findChange("body", form::getText);
  }

  private void editComment(RequestContext request, ReviewContext context) {
    long id = request.pathParamAsLong("id");
    findEditedBody(request, context.reviews().getComment(id).getBody())
        .ifPresent(body -> comments.editComment(request.access(), id, body, request.requestId()));
  }

  private void deleteComment(RequestContext request) {
    comments.deleteComment(request.access(), request.pathParamAsLong("id"), request.requestId());
  }

  private void resolveThread(RequestContext request) {
    Form form = Form.fromBody(request);
    ThreadResolution.Builder resolution =
        ThreadResolution.newBuilder()
            .setThreadId(request.pathParamAsLong("id"))
            .setResolved(form.getBoolean("resolved"));
    findSeenCommentCount(form).ifPresent(resolution::setSeenCommentCount);
    comments.resolveThread(
        request.access(), getNumber(request), resolution.build(), request.requestId());
    boolean hasUnseenReply =
        resolution.getResolved()
            && resolution.hasSeenCommentCount()
            && store.readResult(
                request.access().projectId(),
                snapshot ->
                    snapshot
                            .reviews()
                            .countThreadComments(getNumber(request), resolution.getThreadId())
                        > resolution.getSeenCommentCount());
    String url = Urls.toReview(request.access().project(), getNumber(request));
    if (hasUnseenReply) {
      pages.redirectWithNotice(
          request,
          url,
          "This thread has a new reply, so it stays open. Resolve it after reading that.");
    } else {
      pages.redirect(request, url);
    }
  }

  static Optional<Integer> findSeenCommentCount(Form form) {
    return Optional.of("seen_comment_count").filter(form::has).map(form::getInt);
  }

  private void editDraft(RequestContext request, ReviewContext context) {
    long id = request.pathParamAsLong("id");
    ReviewDraft draft = context.draft();
    findEditedBody(request, draft.getComments(DraftService.findIndex(draft, id)).getBody())
        .ifPresent(body ->
            drafts.editComment(request.access(), context.number(), id, body, request.requestId()));
  }

  private void deleteDraft(RequestContext request) {
    drafts.deleteComment(
        request.access(), getNumber(request), request.pathParamAsLong("id"), request.requestId());
  }

  /** Renders a form for each {@code target}, such as {@code threads/7}, that no longer exists. */
  private void showOrphanedText(RequestContext request, ReviewContext context) {
    Set<String> existing = new HashSet<>();
    for (Comment header : context.reviews().listCommentHeaders(context.number())) {
      existing.add("comments/" + header.getId());
      existing.add("threads/" + header.getThreadId());
    }
    context
        .draft()
        .getCommentsList()
        .forEach(draft -> existing.add("drafts/" + draft.getDraftId()));
    List<String> targets =
        Form.fromQuery(request).getAll("target").stream()
            .filter(target -> TEXT_TARGET.matcher(target).matches() && !existing.contains(target))
            .toList();
    pages.render(request, "review/orphanedText", Map.of("context", context, "targets", targets));
  }

  private void showPreview(RequestContext request) {
    String body = Form.fromBody(request).getText("body");
    ReviewLimits.checkBody("comment", body);
    Content content =
        Markdown.renderComment(body, Urls.toProject(request.access().project()), List.of());
    pages.render(request, "ui/content", Map.of("content", content));
  }
}

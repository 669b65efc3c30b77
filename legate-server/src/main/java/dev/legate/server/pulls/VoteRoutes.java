package dev.legate.server.pulls;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.legate.server.pulls.PullRequests.PULL;
import static dev.legate.server.pulls.PullRequests.READER;

import dev.legate.core.proto.Comment;
import dev.legate.core.proto.PublishComments;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.Verdict;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.comment.Drafts;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.review.DraftService;
import dev.legate.server.review.ReviewServices;
import dev.legate.server.review.ReviewSnapshot;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * GitHub's pull request review endpoints: a summary with a verdict and inline comments.
 *
 * <p>GitHub's pending review is the caller's draft. Its ID is that of the pull request.
 */
public final class VoteRoutes {
  private static final String SUMMARY = PULL + "/reviews/{id}";

  private record VoteInput(
      @Nullable String body,
      @Nullable String event,
      @Nullable String commitId,
      @Nullable Integer revision,
      @Nullable List<CommentInput> comments) {}

  private record DismissalInput(@Nullable String message) {}

  private final ReviewServices services;
  private final PullRenderers renderers;

  public VoteRoutes(ReviewServices services, PullRenderers renderers) {
    this.services = services;
    this.renderers = renderers;
  }

  public void register(Routes routes) {
    renderers.addQuery(routes, PULL + "/reviews", VoteRoutes::listSummaries);
    renderers.addQuery(
        routes,
        SUMMARY,
        (request, context) ->
            request.respond(
                new CommentJson(context).renderComment(getSummary(request, context.reviews()))));
    renderers.addQuery(routes, SUMMARY + "/comments", VoteRoutes::listSummaryComments);
    routes.post(PULL + "/reviews", READER, this::createSummary);
    routes.put(SUMMARY, READER, this::editSummary);
    routes.delete(SUMMARY, READER, this::discardPending);
    routes.post(SUMMARY + "/events", READER, this::submitPending);
    routes.put(SUMMARY + "/dismissals", AccessRule.project(Permission.ADMIN), this::dismissVote);
    routes.post(
        PullRequests.REVIEW + "/draft/publish",
        READER,
        request -> publishDraft(request, /* requiresPending= */ false));
  }

  private static void listSummaries(RequestContext request, RenderContext context)
      throws IOException {
    CommentPages.respondWithComments(
        request,
        context
            .reviews()
            .listCommentHeaders(context.getReview(request).getNumber(), Comment.Kind.SUMMARY),
        new CommentJson(context)::renderFromHeader);
  }

  private static void listSummaryComments(RequestContext request, RenderContext context)
      throws IOException {
    Comment summary = getSummary(request, context.reviews());
    List<Comment> comments =
        context.reviews().listCommentHeaders(summary.getReviewNumber()).stream()
            .filter(comment -> comment.getSummaryId() == summary.getId())
            .toList();
    CommentPages.respondWithComments(request, comments, new CommentJson(context)::renderFromHeader);
  }

  private void createSummary(RequestContext request) {
    VoteInput input = request.readBody(VoteInput.class);
    int number = PullRequests.getNumber(request);
    if (input.event() == null) {
      createPending(request, input);
      return;
    }
    PublishComments.Builder batch =
        services
            .store()
            .read(request.access().projectId(), snapshot -> toBatch(request, snapshot, input));
    batch.setVerdict(parseVerdict(input.event()));
    respondWithSummary(
        request,
        services
            .comments()
            .publishComments(request.access(), number, batch.build(), request.requestId())
            .getFirst());
  }

  /** The draft records an ambiguous {@code commit_id}, which only an approval must resolve. */
  private void createPending(RequestContext request, VoteInput input) {
    record Pending(PublishComments batch, int ambiguousRevision) {}
    Pending pending =
        services
            .store()
            .read(
                request.access().projectId(),
                snapshot -> {
                  PublishComments batch = toBatch(request, snapshot, input).build();
                  VotedRevisions revisions = createRevisions(request, snapshot);
                  Revision revision =
                      snapshot.reviews().getRevision(revisions.review(), batch.getRevision());
                  boolean hasCommitId = !nullToEmpty(input.commitId()).isEmpty();
                  if (input.revision() != null && !hasCommitId) {
                    revisions.requireUniqueNumber(revision);
                  }
                  return new Pending(
                      batch,
                      input.revision() == null && hasCommitId
                          ? revisions.findAmbiguousRevision(revision)
                          : 0);
                });
    services
        .comments()
        .saveDraft(
            request.access(),
            PullRequests.getNumber(request),
            pending.batch(),
            pending.ambiguousRevision(),
            request.requestId());
    respondWithPending(request, pending.batch().getBody());
  }

  private PublishComments.Builder toBatch(
      RequestContext request, ReviewSnapshot snapshot, VoteInput input) throws IOException {
    Review review = snapshot.reviews().getReview(PullRequests.getNumber(request));
    boolean approves = input.event() != null && parseVerdict(input.event()) == Verdict.APPROVE;
    Revision revision = resolveRevision(request, snapshot, input, approves);
    PublishComments.Builder batch =
        PublishComments.newBuilder()
            .setSummary(true)
            .setBody(nullToEmpty(input.body()))
            .setRevision(revision.getNumber());
    for (CommentInput comment : PullRequests.listItems("comments", input.comments())) {
      batch.addComments(comment.toNewComment(snapshot, services, review, revision));
    }
    return batch;
  }

  private Revision resolveRevision(
      RequestContext request, ReviewSnapshot snapshot, VoteInput input, boolean approves)
      throws IOException {
    return createRevisions(request, snapshot)
        .resolveRevision(
            input.revision(),
            nullToEmpty(input.commitId()),
            approves && !isRepeat(request, snapshot));
  }

  private VotedRevisions createRevisions(RequestContext request, ReviewSnapshot snapshot) {
    RenderContext context = renderers.createContext(request, snapshot);
    return new VotedRevisions(context, context.getReview(request));
  }

  /** A retarget or a removed draft must not change the answer to the repeat of an accepted vote. */
  private static boolean isRepeat(RequestContext request, ReviewSnapshot snapshot) {
    return snapshot.project().log().findResult(request.requestId()).isPresent();
  }

  private static ReviewUser getCaller(RequestContext request) {
    return ReviewUser.newBuilder()
        .setId(request.principal().id())
        .setLogin(request.principal().login())
        .build();
  }

  private void submitPending(RequestContext request) {
    requirePendingId(request);
    publishDraft(request, /* requiresPending= */ true);
  }

  /**
   * A field that the request omits comes from the draft.
   *
   * @param requiresPending whether to refuse an approval for which neither names a revision
   */
  private void publishDraft(RequestContext request, boolean requiresPending) {
    VoteInput input = request.readBody(VoteInput.class);
    int number = PullRequests.getNumber(request);
    ReviewDraft summary =
        services
            .store()
            .read(
                request.access().projectId(),
                snapshot -> {
                  ReviewDraft.Builder draft =
                      Drafts.getDraft(snapshot.project(), number, request.principal().id())
                          .toBuilder();
                  Optional.ofNullable(input.body()).ifPresent(draft::setBody);
                  Optional.ofNullable(input.event())
                      .map(VoteRoutes::parseVerdict)
                      .ifPresent(draft::setVerdict);
                  Review review = snapshot.reviews().getReview(number);
                  String draftHeadId =
                      draft.getRevision() == 0
                          ? null
                          : snapshot.reviews().getRevision(review, draft.getRevision()).getHeadId();
                  String commitId = nullToEmpty(input.commitId());
                  boolean approves = draft.getVerdict() == Verdict.APPROVE;
                  // The user may not have seen a retarget, whose revision has the same head.
                  if (input.revision() != null
                      || (!commitId.isEmpty() && !commitId.equalsIgnoreCase(draftHeadId))) {
                    draft.setRevision(
                        resolveRevision(request, snapshot, input, approves).getNumber());
                  } else if (draft.getRevision() == 0) {
                    if (requiresPending
                        && approves
                        && draft.getCommentsCount() == 0
                        && !isRepeat(request, snapshot)) {
                      throw HttpError.invalid(
                          "You have no pending review of #%d; set commit_id or revision"
                              .formatted(number));
                    }
                    draft.setRevision(DraftService.getCommentedRevision(draft));
                  } else if (approves && !isRepeat(request, snapshot)) {
                    createRevisions(request, snapshot)
                        .requireUnambiguous(draft.getRevision(), draft.getAmbiguousRevision());
                  }
                  return draft.build();
                });
    List<Comment> comments =
        services
            .comments()
            .publishDraft(
                request.access(),
                number,
                summary.getBody(),
                summary.getVerdict(),
                summary.getRevision(),
                /* targetTipId= */ "",
                request.requestId());
    respondWithSummary(request, comments.getFirst());
  }

  private void discardPending(RequestContext request) {
    requirePendingId(request);
    services
        .drafts()
        .discardDraft(request.access(), PullRequests.getNumber(request), request.requestId());
    respondWithPending(request, "");
  }

  private void editSummary(RequestContext request) {
    long summaryId = readSummary(request).getId();
    respondWithSummary(
        request,
        services
            .comments()
            .editComment(
                request.access(), summaryId, CommentRoutes.readText(request), request.requestId()));
  }

  private void dismissVote(RequestContext request) {
    Comment summary = readSummary(request);
    if (summary.getVerdict() == Verdict.NO_VERDICT) {
      throw HttpError.invalid("Only an approval or a request for changes can be dismissed");
    }
    ReviewEdit edit =
        ReviewEdit.newBuilder()
            .setDismissedSummaryId(summary.getId())
            .setDismissalMessage(nullToEmpty(request.readBody(DismissalInput.class).message()))
            .build();
    services
        .reviews()
        .editReview(request.access(), summary.getReviewNumber(), edit, request.requestId());
    respondWithSummary(request, summary);
  }

  private void requirePendingId(RequestContext request) {
    if (services.store().getReview(request.access(), PullRequests.getNumber(request)).getId()
        != request.pathParamAsLong("id")) {
      throw HttpError.invalid("Review %s is not pending".formatted(request.pathParam("id")));
    }
  }

  private Comment readSummary(RequestContext request) {
    return services
        .store()
        .read(request.access().projectId(), snapshot -> getSummary(request, snapshot.reviews()));
  }

  private void respondWithSummary(RequestContext request, Comment summary) {
    renderers.respondAfterWrite(
        request, 200, context -> new CommentJson(context).renderComment(summary));
  }

  private void respondWithPending(RequestContext request, String body) {
    renderers.respondAfterWrite(
        request,
        200,
        context -> {
          Review review = context.getReview(request);
          Comment pending =
              Comment.newBuilder()
                  .setId(review.getId())
                  .setReviewNumber(review.getNumber())
                  .setKind(Comment.Kind.SUMMARY)
                  .setAuthor(getCaller(request))
                  .setBody(body)
                  .build();
          return new CommentJson(context)
              .renderComment(pending)
              .put("state", "PENDING")
              .remove(List.of("submitted_at", "created_at", "updated_at"));
        });
  }

  private static Comment getSummary(RequestContext request, ReviewView reviews) {
    Comment summary = CommentRoutes.getComment(request, reviews, Comment.Kind.SUMMARY);
    if (summary.getReviewNumber() != PullRequests.getNumber(request)) {
      throw HttpError.notFound("The review belongs to another pull request");
    }
    return summary;
  }

  private static Verdict parseVerdict(String event) {
    return Parameters.parseChoice(
        "event",
        event,
        Map.of(
            "APPROVE",
            Verdict.APPROVE,
            "REQUEST_CHANGES",
            Verdict.REQUEST_CHANGES,
            "COMMENT",
            Verdict.NO_VERDICT));
  }
}

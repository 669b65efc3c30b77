package dev.legate.server.pulls;

import static com.google.common.base.Strings.emptyToNull;
import static dev.legate.server.pulls.PullRequests.formatEnum;
import static dev.legate.server.pulls.PullRequests.renderArray;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.imports.ImportView;
import dev.legate.core.proto.Attention;
import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.RevisionFacts;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.comment.CommentThread;
import dev.legate.server.http.Json;
import dev.legate.server.merge.MergeCheck;
import dev.legate.server.review.RevisionChange;
import dev.legate.server.review.ThreadLocation;
import java.io.IOException;
import java.util.List;

/** Renders what GitHub's API has no name for: revisions, stacks, threads, drafts and ownership. */
final class ReviewJson {
  private final RenderContext context;
  private final ReviewView reviews;

  ReviewJson(RenderContext context) {
    this.context = context;
    this.reviews = context.reviews();
  }

  static ObjectNode renderSummary(ReviewLinks links, Review review) {
    ObjectNode summary =
        Json.object()
            .put("project", CatalogNames.formatFullName(links.project()))
            .put("number", review.getNumber())
            .put("title", review.getTitle())
            .put("state", Reviews.formatState(review))
            .put("draft", review.getDraft())
            .put("author", review.getAuthor().getLogin())
            .put("target", review.getTargetBranch())
            .put("source", emptyToNull(review.getSourceBranch()))
            .put("topic", emptyToNull(review.getTopic()))
            .put("change_id", emptyToNull(review.getChangeId()))
            .put("revision", review.getCurrentRevision().getNumber())
            .put("head_sha", Reviews.getHeadId(review))
            .put("merge_commit_sha", emptyToNull(review.getMergeCommitId()))
            .put("html_url", links.getHtmlUrl(review.getNumber()));
    review.getLabelsList().forEach(summary.putArray("labels")::add);
    review.getReviewersList().stream()
        .map(ReviewUser::getLogin)
        .forEach(summary.putArray("reviewers")::add);
    return summary;
  }

  static ArrayNode renderAttention(List<Attention> entries) throws IOException {
    return renderArray(
        entries,
        entry ->
            Json.object().put("user", entry.getUser().getLogin()).put("reason", entry.getReason()));
  }

  ObjectNode renderDetail(Review review) throws IOException {
    MergeCheck check = context.checkMerge(review);
    ObjectNode detail =
        renderSummary(context.links(), review)
            .put("description", review.getDescription())
            .put("owner_site", reviews.getOwner(review))
            .put("final", isFinal(review.getUpdated()))
            .put("mergeable", check.isMergeable());
    detail.set(
        "blockers",
        renderArray(
            check.blockers(),
            blocker ->
                Json.object()
                    .put("kind", formatEnum(blocker.kind()))
                    .put("message", blocker.message())));
    check.notices().forEach(detail.putArray("notices")::add);
    check.conflictingPaths().forEach(detail.putArray("conflicting_paths")::add);
    detail.set("votes", renderArray(check.votes(), ReviewJson::renderVote));
    detail.set("attention", renderAttention(reviews.listAttention(review.getNumber())));
    detail.set("auto_merges", renderArray(reviews.listAutoMerges(review), this::renderAutoMerge));
    reviews.listDuplicates(review).stream()
        .map(Review::getNumber)
        .forEach(detail.putArray("duplicates")::add);
    new ImportView(reviews.project())
        .findState(review.getNumber())
        .ifPresent(state -> detail.putObject("imported").put("url", emptyToNull(state.getUrl())));
    return detail;
  }

  ObjectNode renderRevision(int number, Revision revision) throws IOException {
    Review review = reviews.getReview(number);
    RevisionFacts facts = context.snapshot().getFacts(review, revision);
    List<String> baseIds =
        RevisionChange.splitBaseId(
            context.services().ranges().getBaseId(context.snapshot(), review, revision));
    ObjectNode json =
        renderStamp(revision.getUploader(), revision.getCreated())
            .put("revision", revision.getNumber())
            .put("ref", Reviews.formatRevisionRef(number, revision.getNumber()))
            .put("head_sha", revision.getHeadId())
            .put("base_sha", baseIds.isEmpty() ? null : baseIds.getFirst())
            .put("target", revision.getTargetBranch())
            .put("kind", formatEnum(facts.getKind()))
            .put("facts_stored", revision.hasFacts());
    baseIds.forEach(json.putArray("base_shas")::add);
    facts.getContributorLoginsList().forEach(json.putArray("contributors")::add);
    if (revision.hasImported()) {
      json.putObject("imported")
          .put("commit_sha", emptyToNull(revision.getImported().getCommitId()))
          .put("commit_missing", revision.getImported().getCommitMissing())
          .set(
              "votes",
              renderArray(
                  revision.getImported().getVotesList(),
                  vote ->
                      Json.object()
                          .put("user", vote.getUser().getLogin())
                          .put("vote", vote.getText())));
    }
    return json;
  }

  ObjectNode renderEvent(ReviewEvent event) {
    ObjectNode json =
        renderStamp(event.getActor(), event.getStamp())
            .put("kind", formatEnum(event.getKind()))
            .put("detail", event.getDetail())
            .put("revision", event.getRevision());
    if (event.getDismissedSummaryId() != 0) {
      json.putObject("dismissed_review")
          .put("review_id", event.getDismissedSummaryId())
          .put("dismissal_message", event.getDismissalMessage());
    }
    return json;
  }

  /** Renders {@code thread} at its position in {@code revision}. */
  ObjectNode renderThread(Review review, CommentThread thread, Revision revision)
      throws IOException {
    ThreadLocation location =
        context
            .services()
            .anchors()
            .locateAnchor(context.snapshot(), review, thread.anchor(), revision);
    return Json.object()
        .put("id", thread.id())
        .put("resolved", thread.isResolved())
        .put("original_revision", thread.anchor().getRevision())
        .put("path", location.path())
        .put("side", CommentJson.formatSide(location.side()))
        .put("start_line", location.startLine())
        .put("line", location.line())
        .put("outdated", location.outdated())
        .put("comment_count", thread.comments().size())
        .set("comments", renderArray(CommentPages.listEmbedded(thread), this::renderThreadComment));
  }

  ObjectNode renderThreadComment(Comment header) {
    return renderStamp(header.getAuthor(), header.getCreated())
        .put("id", header.getId())
        .put("body", context.reviews().loadBody(header).getBody());
  }

  static ObjectNode renderDraft(ReviewDraft draft) throws IOException {
    return Json.object()
        .put("body", draft.getBody())
        .put(
            "event",
            draft.getVerdict() == Verdict.NO_VERDICT ? "COMMENT" : draft.getVerdict().name())
        .set("comments", renderArray(draft.getCommentsList(), ReviewJson::renderDraftComment));
  }

  static ObjectNode renderDraftComment(NewComment comment) {
    CommentAnchor anchor = comment.getAnchor();
    return Json.object()
        .put("id", comment.getDraftId())
        .put("body", comment.getBody())
        .put(
            "in_reply_to",
            comment.getReplyToId() == 0 ? null : Long.valueOf(comment.getReplyToId()))
        .put("revision", anchor.getRevision())
        .put("path", anchor.getPath())
        .put("side", CommentJson.formatSide(anchor.getSide()))
        .put("start_line", anchor.getStartLine())
        .put("line", anchor.getLine());
  }

  private static ObjectNode renderVote(MergeCheck.CountedVote counted) {
    return Json.object()
        .put("user", counted.vote().getUser().getLogin())
        .put("verdict", formatEnum(counted.vote().getVerdict()))
        .put("revision", counted.vote().getRevision())
        .put("validity", formatEnum(counted.validity()));
  }

  private ObjectNode renderAutoMerge(AutoMerge request) {
    return renderStamp(request.getUser(), request.getStamp())
        .put("revision", request.getRevision())
        .put("merge_method", formatEnum(request.getOptions().getMethod()));
  }

  private ObjectNode renderStamp(ReviewUser user, WriteStamp stamp) {
    return Json.object()
        .put("user", user.getLogin())
        .put("created_at", ReviewLinks.formatTime(stamp))
        .put("site", emptyToNull(stamp.getSite()))
        .put("final", isFinal(stamp));
  }

  private boolean isFinal(WriteStamp stamp) {
    return reviews.project().isFinal(stamp.getSite(), stamp.getSequence());
  }
}

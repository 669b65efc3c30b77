package dev.legate.server.graphql;

import dev.legate.core.proto.Comment;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.review.ReviewView;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.pulls.GitHubStates;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Function;

/** The general comments and the votes of one review. */
record CommentNodes(QueryContext context, ProjectAccess access, int number) {
  GraphObject pageComments(Arguments arguments, Comment.Kind kind) {
    return Connections.pageList(arguments, listHeaders(kind), this::renderComment);
  }

  GraphObject pageLatestSummaries(Arguments arguments) {
    SequencedMap<ReviewUser, Comment> byAuthor = new LinkedHashMap<>();
    listHeaders(Comment.Kind.SUMMARY)
        .forEach(header -> byAuthor.putLast(header.getAuthor(), header));
    return Connections.pageList(arguments, List.copyOf(byAuthor.values()), this::renderComment);
  }

  /** Renders the fields of both {@code IssueComment} and {@code PullRequestReview}. */
  GraphObject renderComment(Comment header) {
    long authorId = header.getAuthor().getId();
    String creationTime = GitHubJson.formatTime(header.getCreated().getTimeMillis());
    return new GraphObject()
        .put("id", GitHubJson.formatNodeId("Comment", header.getId()))
        .put(
            "url",
            "%s/pull/%d#comment-%d"
                .formatted(context.urls().getHtmlUrl(access.project()), number, header.getId()))
        .put("createdAt", creationTime)
        .put("submittedAt", creationTime)
        .put("includesCreatedEdit", header.hasEdited())
        .put("viewerDidAuthor", authorId == context.principal().id())
        .compute("author", _ -> new AccountNodes(context).renderUser(header.getAuthor()))
        .compute(
            "authorAssociation",
            _ ->
                GitHubStates.getAssociation(
                    context.services().reviews().users(), access.project(), header.getAuthor()))
        .compute("body", _ -> readReviews(reviews -> reviews.loadBody(header).getBody()))
        .compute(
            "state",
            _ ->
                context.readProject(
                    access,
                    snapshot ->
                        GitHubStates.getVoteState(
                            context.services().mergeChecker(), snapshot, access.project(), header)))
        .compute(
            "commit",
            _ ->
                new CommitNodes(context, access)
                    .renderCommit(
                        readReviews(reviews ->
                            reviews
                                .getRevision(reviews.getReview(number), header.getRevision())
                                .getHeadId())));
  }

  private List<Comment> listHeaders(Comment.Kind kind) {
    return readReviews(reviews -> reviews.listCommentHeaders(number, kind));
  }

  private <T> T readReviews(Function<ReviewView, T> query) {
    return context.readProject(access, snapshot -> query.apply(snapshot.reviews()));
  }
}

package dev.legate.server.graphql;

import static com.google.common.base.Strings.emptyToNull;

import com.google.common.base.Ascii;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Review;
import dev.legate.core.review.Reviews;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.browse.BrowseService;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.browse.Comparison;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.HttpError;
import dev.legate.server.merge.CountedStatuses;
import dev.legate.server.review.CommitReviews;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.review.StatusService;
import dev.legate.storage.LegateRepository;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevWalk;

/** A project's commits and their statuses. */
record CommitNodes(QueryContext context, ProjectAccess access) {
  GraphObject renderCommit(String id) {
    return renderCommit(id, snapshot -> snapshot.reviews().listLatestStatuses(id));
  }

  GraphObject renderReviewCommit(Review review, String id) {
    return renderCommit(id, snapshot -> CountedStatuses.listByContext(snapshot, review, id));
  }

  private GraphObject renderCommit(String id, ReviewStore.Query<List<CommitStatus>> statusQuery) {
    return new GraphObject()
        .put("oid", id)
        .compute("statusCheckRollup", _ -> findRollup(statusQuery))
        .compute(
            "associatedPullRequests",
            arguments ->
                Connections.pageList(
                    arguments,
                    context.readProject(
                        access,
                        snapshot -> CommitReviews.listNumbers(snapshot, ObjectId.fromString(id))),
                    new PullRequestNodes(context, access)::loadReview))
        .computeTogether(
            () -> context.readProject(access, snapshot -> readContent(snapshot, id)),
            "messageHeadline",
            "messageBody",
            "authoredDate",
            "committedDate",
            "authors");
  }

  Optional<GraphObject> findCommit(String id) {
    return Optional.of(id)
        .filter(ObjectId::isId)
        .map(ObjectId::fromString)
        .filter(objectId ->
            context.readProject(
                access,
                snapshot ->
                    snapshot.reader().has(objectId)
                        && snapshot.reader().open(objectId).getType() == Constants.OBJ_COMMIT))
        .map(commitId -> renderCommit(commitId.name()));
  }

  GraphObject compareWithBranch(ObjectId baseId, String branch) {
    return context.readProject(
        access,
        snapshot -> {
          ObjectId headId =
              snapshot
                  .findBranchTip(access.getAliases(snapshot.project()).resolveBranch(branch))
                  .orElseThrow(() -> HttpError.notFound("Branch not found: " + branch));
          try (Repository repository =
              new LegateRepository(snapshot.objects(), snapshot.project(), branch)) {
            Comparison comparison =
                new BrowseService().compareCommits(repository, baseId, headId, _ -> List.of());
            return new GraphObject()
                .put("aheadBy", comparison.aheadCount())
                .put("behindBy", comparison.behindCount())
                .put("status", Ascii.toUpperCase(comparison.describeStatus()));
          }
        });
  }

  private static GraphObject readContent(ReviewSnapshot snapshot, String id) throws IOException {
    try (RevWalk walk = new RevWalk(snapshot.reader())) {
      CommitInfo commit = CommitInfo.from(walk.parseCommit(ObjectId.fromString(id)));
      return new GraphObject()
          .put("messageHeadline", commit.subject())
          .put("messageBody", commit.body())
          .put("authoredDate", commit.author().time())
          .put("committedDate", commit.committer().time())
          .compute(
              "authors",
              arguments ->
                  Connections.pageList(
                      arguments,
                      List.of(commit.author()),
                      author ->
                          new GraphObject()
                              .put("name", author.name())
                              .put("email", author.email())));
    }
  }

  private Optional<GraphObject> findRollup(ReviewStore.Query<List<CommitStatus>> statusQuery) {
    return Optional.of(context.readProject(access, statusQuery))
        .filter(statuses -> !statuses.isEmpty())
        .map(statuses ->
            new GraphObject()
                .put("state", StatusService.combineStates(statuses))
                .compute(
                    "contexts",
                    arguments -> Connections.pageList(arguments, statuses, this::renderStatus)));
  }

  private GraphObject renderStatus(CommitStatus status) {
    return new GraphObject("StatusContext")
        .put("context", status.getContext())
        .put("state", status.getState())
        .put("description", emptyToNull(status.getDescription()))
        .put("targetUrl", emptyToNull(status.getTargetUrl()))
        .put("createdAt", GitHubJson.formatTime(status.getCreated().getTimeMillis()))
        .compute(
            "isRequired",
            arguments ->
                isRequired(status, context.resolveReview(arguments.getString("pullRequestId"))));
  }

  private boolean isRequired(CommitStatus status, QueryContext.ReviewKey key) {
    return context
        .readProject(
            key.access(),
            snapshot ->
                snapshot
                    .project()
                    .listProtectionRules(
                        Reviews.getTargetRef(snapshot.reviews().getReview(key.number()))))
        .stream()
        .flatMap(rule -> rule.getRequiredStatusesList().stream())
        .anyMatch(status.getContext()::equalsIgnoreCase);
  }
}

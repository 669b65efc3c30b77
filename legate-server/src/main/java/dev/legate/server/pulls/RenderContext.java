package dev.legate.server.pulls;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.alias.AliasView;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.ReviewView;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.diff.FileDiff;
import dev.legate.server.diff.TreeDiff;
import dev.legate.server.http.RequestContext;
import dev.legate.server.merge.MergeCheck;
import dev.legate.server.merge.MergeChecker;
import dev.legate.server.repository.CommitJson;
import dev.legate.server.review.ReviewServices;
import dev.legate.server.review.ReviewSnapshot;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.ObjectId;

/** What rendering one project's reviews needs. */
record RenderContext(
    ReviewLinks links,
    Supplier<ObjectNode> repository,
    ReviewSnapshot snapshot,
    Optional<ProjectAccess> caller,
    ReviewServices services,
    MergeChecker mergeChecker) {

  String getVisibleName(String storedBranch) {
    return findCallerAliases()
        .map(aliases -> aliases.getVisibleName(storedBranch))
        .orElse(storedBranch);
  }

  boolean isHidden(String storedBranch) {
    return findCallerAliases().filter(aliases -> aliases.isHidden(storedBranch)).isPresent();
  }

  private Optional<AliasView> findCallerAliases() {
    return caller.map(access -> access.getAliases(snapshot.project()));
  }

  ReviewView reviews() {
    return snapshot.reviews();
  }

  /** Returns the review that the request's path names. */
  Review getReview(RequestContext request) {
    return reviews().getReview(PullRequests.getNumber(request));
  }

  CommitRange getRange(Review review, Revision revision) throws IOException {
    return services.ranges().getRange(snapshot, review, revision);
  }

  TreeDiff diffRevision(Review review, Revision revision) throws IOException {
    return services.diffs().diffCommits(snapshot.reader(), getRange(review, revision));
  }

  MergeCheck checkMerge(Review review) throws IOException {
    MergeCheck check = mergeChecker.checkMerge(snapshot, links.project(), review);
    return caller.isEmpty()
        ? check
        : mergeChecker.addRulesetRefusals(snapshot, caller.get(), review, check);
  }

  String getAssociation(ReviewUser user) {
    return links.getAssociation(services.users(), user);
  }

  ObjectNode renderFile(Revision revision, FileDiff file) throws IOException {
    ObjectNode json =
        new CommitJson(links.json(), links.project())
            .renderFile(
                services.diffs(),
                snapshot.reader(),
                ObjectId.fromString(revision.getHeadId()),
                file);
    return file.againstBase() ? json.put("against_base", true) : json;
  }
}

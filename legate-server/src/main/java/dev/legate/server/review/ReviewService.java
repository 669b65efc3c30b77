package dev.legate.server.review;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.AliasView;
import dev.legate.core.proto.Attention;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.CreateReview;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.UploadedCommit;
import dev.legate.core.review.ExpectedFields;
import dev.legate.core.review.ReviewView;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;

/** Opens and edits reviews. Labels, reviewers, dismissals and the attention set need no lease. */
public final class ReviewService {
  private final ReviewStore store;
  private final ReviewUsers users;
  private final BlockerDelivery delivery;

  ReviewService(ReviewStore store, ReviewUsers users, BlockerDelivery delivery) {
    this.delivery = delivery;
    this.store = store;
    this.users = users;
  }

  /**
   * Opens a review of {@code sourceBranch}. The target defaults to the project's default branch,
   * and the title and the description to the message of the branch's last commit.
   */
  public Review createReview(
      ProjectAccess access, String sourceBranch, ReviewEdit properties, String requestId) {
    access.require(Permission.WRITE);
    String targetBranch =
        properties.hasTargetBranch()
            ? properties.getTargetBranch()
            : access.project().getDefaultBranch();
    store.awaitClaims(access.projectId(), List.of(sourceBranch, targetBranch));
    CommandResult result =
        store.read(
            access.projectId(),
            snapshot -> {
              Optional<CommandResult> earlier = snapshot.project().log().findResult(requestId);
              if (earlier.isPresent()) {
                return earlier.get();
              }
              AliasView aliases = access.getAliases(snapshot.project());
              UploadedCommit tip =
                  readNewTip(
                      snapshot,
                      aliases.resolveBranch(sourceBranch),
                      aliases.resolveBranch(targetBranch));
              ReviewEdit.Builder defaults = ReviewEdit.newBuilder().setTargetBranch(targetBranch);
              if (!properties.hasTitle()) {
                defaults.setTitle(tip.getSubject()).setDescription(tip.getBody());
              }
              CreateReview.Builder create =
                  CreateReview.newBuilder()
                      .setSourceBranch(sourceBranch)
                      .setProperties(defaults.mergeFrom(properties));
              Command.Builder command =
                  access
                      .newCommand(requestId)
                      .setReview(ReviewCommand.newBuilder().setCreate(create));
              return store.execute(
                  access, FactsPredictor.addFacts(snapshot.project(), snapshot.reader(), command));
            });
    return store.readResult(
        access.projectId(),
        snapshot -> snapshot.reviews().getReview(result.getReviews(0).getNumber()));
  }

  /** Applies {@code edit}. Reviewers in it come from {@link ReviewUsers}. */
  @CanIgnoreReturnValue
  public Review editReview(ProjectAccess access, int number, ReviewEdit edit, String requestId) {
    requireAuthorOrWriter(access, number);
    if (edit.getDismissedSummaryId() != 0) {
      access.require(Permission.ADMIN);
    }
    ReviewEdit checkedEdit = edit.hasExpected() ? edit : addExpectation(access, number, edit);
    Command.Builder command =
        access
            .newCommand(requestId)
            .setReview(ReviewCommand.newBuilder().setNumber(number).setEdit(checkedEdit));
    if (edit.hasTargetBranch() || (edit.hasClosed() && !edit.getClosed())) {
      store.read(
          access.projectId(),
          snapshot -> FactsPredictor.addFacts(snapshot.project(), snapshot.reader(), command));
    }
    store.execute(access, command);
    if (edit.getDismissedSummaryId() != 0) {
      delivery.awaitWriters(access.projectId(), number, "the dismissal");
    }
    return store.readResult(access.projectId(), snapshot -> snapshot.reviews().getReview(number));
  }

  /** Adds the user {@code login} to the attention set, or removes them from it. */
  public void setAttention(
      ProjectAccess access, int number, String login, boolean required, String requestId) {
    ReviewUser user =
        required ? users.requireReader(access.project(), login) : users.requireUser(login);
    if (user.getId() != access.principal().id()) {
      requireAuthorOrWriter(access, number);
    }
    Attention.Builder attention = Attention.newBuilder().setUser(user).setRequired(required);
    store.execute(
        access, ReviewCommand.newBuilder().setNumber(number).setSetAttention(attention), requestId);
  }

  /** The caller cannot have seen a change that is still in transit from the review's owner. */
  private ReviewEdit addExpectation(ProjectAccess access, int number, ReviewEdit edit) {
    return store.read(
        access.projectId(),
        snapshot -> {
          ReviewView reviews = snapshot.reviews();
          Review review = reviews.getReview(number);
          return reviews.getOwner(review).equals(reviews.project().site())
              ? edit
              : ExpectedFields.addExpectation(edit, review);
        });
  }

  private static UploadedCommit readNewTip(
      ReviewSnapshot snapshot, String sourceBranch, String targetBranch) throws IOException {
    ObjectId sourceTip = requireBranch(snapshot, "source", sourceBranch);
    if (CommitGraph.isAncestor(
        snapshot.reader(), sourceTip, requireBranch(snapshot, "target", targetBranch))) {
      throw new RefusedException(
          Code.INVALID, "%s has no commits that %s lacks".formatted(sourceBranch, targetBranch));
    }
    return UploadedCommits.readTip(snapshot.reader(), sourceTip);
  }

  private static ObjectId requireBranch(ReviewSnapshot snapshot, String role, String branch) {
    return snapshot
        .findBranchTip(branch)
        .orElseThrow(() ->
            new RefusedException(
                Code.INVALID, "the %s branch %s does not exist".formatted(role, branch)));
  }

  private void requireAuthorOrWriter(ProjectAccess access, int number) {
    if (!access.has(Permission.WRITE)
        && store.getReview(access, number).getAuthor().getId() != access.principal().id()) {
      access.require(Permission.WRITE);
    }
  }
}

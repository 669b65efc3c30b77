package dev.legate.core.review;

import static dev.legate.core.review.ReviewCommands.ASHA;
import static dev.legate.core.review.ReviewCommands.BEN;
import static dev.legate.core.review.ReviewCommands.CHEN;
import static dev.legate.core.review.ReviewCommands.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.legate.core.TestSite;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Random review commands at two sites, with random delays between them. */
class ReviewConvergenceTest {
  private static final int STEP_COUNT = 150;

  @Property(tries = 200)
  void sitesHoldTheSameBytesOnceAllRecordsAreDelivered(@ForAll long seed) {
    Random random = new Random(seed);
    TestSite frankfurt = new TestSite("frankfurt");
    TestSite bangalore = new TestSite("bangalore");
    TestSite.createProject(frankfurt, bangalore);
    for (TestSite site : List.of(frankfurt, bangalore)) {
      site.accept(ReviewCommands.buildBranchPush(site, site.name + "/work", 2));
    }

    for (int step = 0; step < STEP_COUNT; step++) {
      TestSite site = random.nextBoolean() ? frankfurt : bangalore;
      TestSite peer = site == frankfurt ? bangalore : frankfurt;
      // Clocks that tie or run backward are the hard cases for the greatest-stamp rule.
      site.timeMillis = 1000 + random.nextLong(3);
      CommandResult result = site.apply(chooseCommand(random, site, peer, 10 + 2 * step));
      assertThat(result.getRefusal().getMessage()).doesNotContain("internal error");
      if (random.nextInt(6) == 0) {
        site.deliverTo(peer);
      }
    }
    frankfurt.reconcileLeases(bangalore);

    assertThat(listSharedRows(bangalore)).isEqualTo(listSharedRows(frankfurt));
    ReviewView reviews = new ReviewView(frankfurt.view());
    for (int number : reviews.listNumbers()) {
      Review review = reviews.getReview(number);
      assertThat(reviews.listRevisions(number)).hasSize(review.getCurrentRevision().getNumber());
      assertThat(reviews.listCommentHeaders(number, Comment.Kind.INLINE))
          .hasSize(reviews.getActivity(number).getInlineCommentCount());
      if (Reviews.isOpen(review) && Reviews.followsBranch(review)) {
        assertThat(Reviews.getHeadId(review))
            .isEqualTo(frankfurt.view().refs().getObjectId(Reviews.getSourceRef(review)));
      }
    }
  }

  private static Command.Builder chooseCommand(
      Random random, TestSite site, TestSite peer, int commit) {
    ReviewView reviews = new ReviewView(site.view());
    int number = chooseItem(random, reviews.listNumbers());
    ReviewUser user = chooseItem(random, List.of(ASHA, BEN, CHEN));
    List<Comment> comments = reviews.listCommentHeaders(number);
    Comment comment =
        comments.isEmpty() ? Comment.getDefaultInstance() : chooseItem(random, comments);
    boolean flag = random.nextBoolean();
    return switch (random.nextInt(16)) {
      case 0 ->
          ReviewCommands.buildBranchPush(
              site, site.name + "/work", random.nextInt(5) == 0 ? 0 : commit);
      case 1 ->
          ReviewCommands.buildUpload(
              List.of(peer.name),
              ReviewCommands.createCommit(commit, flag ? "Ia" : "Ib"),
              ReviewCommands.createCommit(commit + 1, flag ? "Ib" : "Ia"));
      case 2 ->
          ReviewCommands.buildEdit(
              number,
              ReviewEdit.newBuilder()
                  .setClosed(flag)
                  .addAddedReviewers(user)
                  .addAddedLabels("label-" + commit));
      case 3 ->
          ReviewCommands.buildVote(user, number, flag ? Verdict.APPROVE : Verdict.REQUEST_CHANGES);
      case 4 ->
          buildCommand(
              user,
              number,
              command ->
                  command
                      .getPublishBuilder()
                      .addCommentsBuilder()
                      .setBody("Reply")
                      .setReplyToId(comment.getId())
                      .setResolved(flag));
      case 5 ->
          buildCommand(
              user,
              number,
              command ->
                  command.getResolveThreadBuilder().setThreadId(comment.getId()).setResolved(flag));
      case 6 ->
          buildCommand(
              comment.getAuthor(),
              number,
              command ->
                  command
                      .getEditCommentBuilder()
                      .setCommentId(comment.getId())
                      .setBody("Edit " + commit));
      case 7 ->
          buildCommand(
              comment.getAuthor(), number, command -> command.setDeleteCommentId(comment.getId()));
      case 8 ->
          buildCommand(
              ASHA,
              number,
              command -> command.getSetAttentionBuilder().setUser(user).setRequired(flag));
      case 9 ->
          buildCommand(
              user,
              0,
              command ->
                  command.getAddStatusBuilder().setCommitId(TestSite.formatId(2)).setContext("ci"));
      case 10 ->
          buildCommand(
              user,
              number,
              command -> command.setEnableAutoMerge(MergeOptions.getDefaultInstance()));
      case 11 ->
          site.view().isPrimary()
              ? ReviewCommands.buildMerge(site, number, merge -> merge.setDeleteSourceBranch(flag))
              : Command.newBuilder()
                  .setReleaseScope(
                      flag ? Scopes.ofReview(number) : Reviews.getScope(reviews.getReview(number)));
      case 14 -> {
        ReviewEdit.Builder edit = ReviewEdit.newBuilder();
        String label = chooseItem(random, List.of("hold", "HOLD", "ready"));
        yield ReviewCommands.buildEdit(
            number,
            flag
                ? edit.addAddedLabels(label).addRemovedReviewers(user)
                : edit.addRemovedLabels(label).addAddedReviewers(user));
      }
      case 15 ->
          ReviewCommands.buildDismissal(
              number,
              Reviews.findVote(reviews.getReview(number), user.getId())
                  .map(Vote::getSummaryId)
                  .orElse(comment.getId()));
      default -> ReviewCommands.buildInlineComment(user, number, "Comment " + commit);
    };
  }

  private static <T> T chooseItem(Random random, List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static List<ByteString> listSharedRows(TestSite site) {
    List<ByteString> rows = new ArrayList<>();
    site.store.scan(
        Table.encodeBound(TestSite.PROJECT_ID, 0),
        Table.encodeBound(TestSite.PROJECT_ID, Table.FIRST_LOCAL_ID),
        ScanOrder.ASCENDING,
        (key, value) -> rows.add(ByteString.copyFrom(key).concat(ByteString.copyFrom(value))));
    return rows;
  }
}

package dev.legate.testing.simulation;

import dev.legate.core.ProjectView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.mergequeue.MergeQueueView;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.DirectMerge;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.MergeQueueEntry;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.ProjectSpec;
import dev.legate.core.proto.PublishComments;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.ReplaceQueueEntry;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.RevisionList;
import dev.legate.core.proto.ThreadResolution;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Random commands over a few overlapping names, so that conflicts are frequent. */
final class Workload {
  static final List<String> REF_NAMES =
      Stream.of(
              "heads/main",
              "heads/a",
              "heads/a/b",
              "heads/a/b/c",
              "heads/a/b-c",
              "heads/e-f",
              "heads/e-f/g",
              "heads/bangalore/f",
              "heads/austin/g",
              "tags/v1")
          .map(name -> "refs/" + name)
          .toList();

  static final List<String> REF_NAMES_WITH_QUEUE =
      Stream.concat(REF_NAMES.stream(), Stream.of("refs/heads/gh-x", RefNames.QUEUE_PREFIX + "x"))
          .toList();
  static final List<String> DELEGATED_SCOPES =
      Stream.of("a", "a/b", "a/b-*", "e-*", "gh-*", "gh-readonly-queue")
          .map(name -> RefNames.BRANCH_PREFIX + name)
          .toList();
  private static final List<String> SCOPES =
      List.of(
          "refs/heads",
          "refs/heads/a",
          "refs/heads/a/b",
          "refs/heads/a/b/c",
          "refs/heads/a/b-*",
          "refs/heads/e-*",
          "refs/heads/e-f",
          "refs/heads/main");
  private static final List<String> PATTERNS =
      List.of("a", "a/b", "a/*", "a/**", "e-*", "*", "main");

  private final Random random;
  private final List<String> refNames;
  private long objectCount;

  Workload(Random random) {
    this(random, REF_NAMES);
  }

  Workload(Random random, List<String> refNames) {
    this.random = random;
    this.refNames = refNames;
  }

  /** Returns a command that a user at the site of {@code view} could send. */
  Command.Builder createUserCommand(ProjectView view, List<String> unreachableSites) {
    Command.Builder command =
        switch (random.nextInt(12)) {
          case 0, 1 -> Commands.createPush(Commands.createUpdate(view, choose(refNames), ""));
          case 2 -> createPushOfTwoRefs(view);
          case 3 -> Commands.createPush(Commands.requestReview(createUpdate(view), ""));
          case 4 -> {
            RefUpdate.Builder update =
                Commands.requestReview(
                    Commands.createUpdate(view, "refs/for/main", createObjectId()),
                    choose(List.of("", "I1", "I2", "I" + objectCount)));
            update.getReviewUploadBuilder().addAllUnreachableSites(unreachableSites);
            yield Commands.createPush(update);
          }
          case 5, 6, 7 -> Command.newBuilder().setReview(createReviewCommand(view));
          default -> Commands.createPush(createUpdate(view));
        };
    return command.setActor(Commands.createActor(1 + random.nextInt(2)));
  }

  /** Returns a command that an operator or a background policy could send. */
  Command.Builder createOperatorCommand(ProjectView view) {
    List<Integer> numbers = new ReviewView(view).listNumbers();
    String scope =
        numbers.isEmpty() || random.nextInt(4) > 0
            ? choose(SCOPES)
            : Scopes.ofReview(choose(numbers));
    if (!view.isPrimary()) {
      return Command.newBuilder().setReleaseScope(scope);
    }
    String site = choose(view.state().getSitesList()).getName();
    return switch (random.nextInt(16)) {
      case 0, 1 -> Commands.createRecall(scope);
      case 2 -> Commands.createProtect(choose(PATTERNS));
      case 3, 4 -> Command.newBuilder().setUnprotectPattern(choose(PATTERNS));
      case 5 -> Commands.createReserve(site, random.nextInt(25));
      case 6 ->
          Command.newBuilder()
              .setPinLease(
                  LeasePin.newBuilder().setScope(scope).setSite(random.nextBoolean() ? site : ""));
      case 7 -> Command.newBuilder().setSkipNumbersThrough(random.nextInt(80));
      case 8, 9 ->
          Command.newBuilder()
              .setApplySpec(ProjectSpec.newBuilder().setClosed(random.nextInt(30) == 0));
      case 10 -> Commands.createPlacement(view);
      case 11 -> Commands.createLoan(scope, site);
      default -> Commands.createGrant(scope, site).setActor(Commands.createActor(1));
    };
  }

  /** Returns a change of a protection rule, a merge queue or the default branch. */
  Command.Builder createSettingsChange() {
    return switch (random.nextInt(4)) {
      case 0 -> Command.newBuilder().setUnprotectPattern(choose(PATTERNS));
      case 1 ->
          Command.newBuilder()
              .setProtectDefaultBranch(choose(List.of("a", "a/b", "a/b-c", "e-f", "gh-x")));
      default -> {
        Command.Builder command = Commands.createProtect(choose(PATTERNS));
        command.getProtectBuilder().setMergeQueue(random.nextBoolean());
        yield command;
      }
    };
  }

  String chooseSubject() {
    return random.nextInt(4) == 0
        ? Scopes.ofReview(1 + 20 * random.nextInt(3) + random.nextInt(3))
        : choose(refNames);
  }

  <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  /** Resolves or reopens the thread of {@code comment}, or edits registers if it has no thread. */
  private ReviewCommand.Builder resolveOrLabel(ReviewCommand.Builder command, Comment comment) {
    boolean enabled = random.nextBoolean();
    if (comment.getVerdict() == Verdict.NO_VERDICT) {
      return command.setResolveThread(
          ThreadResolution.newBuilder().setThreadId(comment.getThreadId()).setResolved(enabled));
    }
    ReviewEdit.Builder edit = ReviewEdit.newBuilder();
    return command.setEdit(
        enabled
            ? edit.addAddedLabels("hold").addAddedReviewers(comment.getAuthor())
            : edit.addRemovedLabels("hold").addRemovedReviewers(comment.getAuthor()));
  }

  private ReviewCommand.Builder createReviewCommand(ProjectView view) {
    List<Review> reviews = new ArrayList<>();
    List<Comment> comments = new ArrayList<>();
    view.log()
        .scanBackward(
            Long.MAX_VALUE,
            logged -> {
              for (Change change : logged.record().getChangesList()) {
                if (change.getReview().hasUpdate()) {
                  reviews.add(change.getReview().getUpdate().getReview());
                } else if (change.getReview().hasComment()) {
                  comments.add(change.getReview().getComment());
                }
              }
              return reviews.size() < 4;
            });
    Review review = reviews.isEmpty() ? Review.getDefaultInstance() : choose(reviews);
    Comment comment = comments.isEmpty() ? Comment.getDefaultInstance() : choose(comments);
    ReviewCommand.Builder command = ReviewCommand.newBuilder().setNumber(review.getNumber());
    return switch (random.nextInt(14)) {
      case 11 ->
          command.setPublishFacts(
              RevisionList.newBuilder().addRevisions(review.getCurrentRevision()));
      case 12 -> command.setFollowTarget(true);
      case 13 ->
          command.setRecordDirectMerge(
              DirectMerge.newBuilder()
                  .setRevision(review.getCurrentRevision().getNumber())
                  .setNewTargetId(review.getCurrentRevision().getHeadId()));
      case 0 -> command.setEdit(ReviewEdit.newBuilder().setClosed(random.nextBoolean()));
      case 1 ->
          command.setPublish(
              PublishComments.newBuilder()
                  .setVerdict(random.nextBoolean() ? Verdict.REQUEST_CHANGES : Verdict.APPROVE));
      case 2 ->
          command.setAddStatus(
              CommitStatus.newBuilder()
                  .setCommitId(review.getCurrentRevision().getHeadId())
                  .setContext("ci")
                  .setStateValue(random.nextInt(3)));
      case 3 -> resolveOrLabel(command.setNumber(comment.getReviewNumber()), comment);
      case 4 ->
          comment.getVerdict() == Verdict.NO_VERDICT
              ? command.setNumber(comment.getReviewNumber()).setDeleteCommentId(comment.getId())
              : command
                  .setNumber(comment.getReviewNumber())
                  .setEdit(ReviewEdit.newBuilder().setDismissedSummaryId(comment.getId()));
      case 5, 6 ->
          command.setMerge(
              Commands.createMerge(view, review, createObjectId())
                  .setDeleteSourceBranch(random.nextBoolean()));
      case 7, 8 -> addQueueStep(view, command);
      case 9 ->
          command.setPurgeRevision(Revision.newBuilder().setNumber(1).setHeadId(createObjectId()));
      default ->
          command.setPublish(
              PublishComments.newBuilder()
                  .addComments(
                      NewComment.newBuilder()
                          .setBody("Text")
                          .setAnchor(
                              CommentAnchor.newBuilder()
                                  .setPath("file")
                                  .setStartLine(1)
                                  .setLine(1))));
    };
  }

  /** Requests a merge when ready, queues a request, or rebuilds or removes a queue entry. */
  private ReviewCommand.Builder addQueueStep(ProjectView view, ReviewCommand.Builder command) {
    ReviewView reviews = new ReviewView(view);
    List<MergeQueueEntry> entries = new MergeQueueView(reviews).listEntries();
    if (!entries.isEmpty()) {
      MergeQueueEntry entry = choose(entries);
      ReplaceQueueEntry.Builder replacement = ReplaceQueueEntry.newBuilder().setExpected(entry);
      if (random.nextInt(3) > 0) {
        replacement.setNext(
            entry.toBuilder().setBaseId(createObjectId()).setCommitId(createObjectId()));
      }
      return command.setNumber(entry.getNumber()).setReplaceQueueEntry(replacement);
    }
    List<Integer> numbers = reviews.listLocalAutoMergeNumbers();
    if (numbers.isEmpty()) {
      return command.setEnableAutoMerge(MergeOptions.getDefaultInstance());
    }
    return command
        .setNumber(choose(numbers))
        .setEnqueue(WriteStamp.newBuilder().setSite(view.site()));
  }

  private Command.Builder createPushOfTwoRefs(ProjectView view) {
    RefUpdate.Builder first = createUpdate(view);
    RefUpdate.Builder second = createUpdate(view);
    if (objectCount % 5 == 0) {
      second.setOldId(first.getNewId());
    }
    return objectCount % 3 == 0
        ? Commands.createPush(first, second)
        : Commands.createAtomicPush(first, second);
  }

  private RefUpdate.Builder createUpdate(ProjectView view) {
    // Most forwards fail on this network, so a second draw favors names that the site owns.
    String name = choose(refNames);
    return Commands.createUpdate(
        view,
        view.leases().getOwner(name).equals(view.site()) ? name : choose(refNames),
        createObjectId());
  }

  private String createObjectId() {
    return Commands.formatObjectId(++objectCount);
  }
}

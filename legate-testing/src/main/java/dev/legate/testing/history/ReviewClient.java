package dev.legate.testing.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestException;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.history.Action.Comment;
import dev.legate.testing.history.Action.Merge;
import dev.legate.testing.history.Action.OpenReview;
import dev.legate.testing.history.Action.PushRevision;
import dev.legate.testing.history.Action.ReadComments;
import dev.legate.testing.history.Action.ReadReview;
import dev.legate.testing.history.Action.RepeatUpload;
import dev.legate.testing.history.Action.ReportStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.eclipse.jgit.lib.ObjectId;

/** Opens and revises reviews by push, and discusses and merges them over REST and web forms. */
final class ReviewClient {
  private static final String UPLOAD_REF = "refs/for/main";
  private static final int WEB_FORM_PERCENT = 25;

  /** A merge and a racing revision are each delayed, so that either can win at any step. */
  private static final Duration MEAN_RACE_DELAY = Duration.ofMillis(80);

  private final ClientContext context;
  private final Workspace workspace;
  private final ReviewPool pool;

  ReviewClient(ClientContext context, ReviewPool pool) {
    this.context = context;
    this.pool = pool;
    workspace = context.workspace();
  }

  void openReview() {
    openReview(context.drawProject())
        .filter(review -> context.drawPercent(50) && approveReview(review))
        .ifPresent(pool::addApproved);
  }

  /** Returns the review if its push was acknowledged. */
  Optional<ReviewPool.Entry> openReview(TestProject project) {
    ClientSession session = context.openSession(project);
    String title = context.drawUniqueName();
    String ref =
        context.drawPercent(25) ? "refs/heads/" + session.site() + "/" + title : UPLOAD_REF;
    PackBuilder pack = new PackBuilder();
    RefCommand command = RefCommand.create(ref, createRevision(pack, title));
    String[] options = ref.equals(UPLOAD_REF) ? new String[0] : new String[] {"review.create"};
    Operation<OpenReview> open =
        session.execute(
            new OpenReview(title, 0),
            () -> new OpenReview(title, sendPush(session, command, pack, options)));
    if (!open.wasAcknowledged()) {
      return Optional.empty();
    }
    ReviewPool.Entry review =
        new ReviewPool.Entry(
            session.project(), open.action().number(), session.site(), title, ref, command.newId());
    pool.addOpened(review);
    readReview(review);
    return Optional.of(review);
  }

  void reviseAndRepeatUpload() {
    openReview(context.drawProject())
        .filter(review -> review.ref().equals(UPLOAD_REF))
        .ifPresent(review -> {
          pushRevision(review);
          ClientSession session = context.openSession(review.project());
          RefCommand command = RefCommand.create(UPLOAD_REF, review.headId());
          session.execute(
              new RepeatUpload(review.number()),
              () -> new RepeatUpload(sendPush(session, command, new PackBuilder())));
        });
  }

  void addComment() {
    pool.drawOpened(context).ifPresent(this::addComment);
  }

  private void addComment(ReviewPool.Entry review) {
    String body = context.drawUniqueName();
    String path = "/issues/" + review.number() + "/comments";
    boolean usesForm = context.drawPercent(WEB_FORM_PERCENT);
    context.sendWithRepeats(() ->
        usesForm
            ? submitComment(review, body)
            : postComment(review, path, body, Map.of("body", body)));
    ClientSession session = context.openSession(review.project());
    session.execute(
        new ReadComments(review.number(), List.of()),
        () -> new ReadComments(review.number(), readCommentBodies(session, review.number())));
  }

  private List<String> readCommentBodies(ClientSession session, int number) {
    try {
      return ApiReads.readComments(session.api(workspace.author()), session.project(), number)
          .stream()
          .map(ProjectState.Comment::body)
          .toList();
    } catch (RestException e) {
      // A missing review is an answer too, and can be a stale one.
      if (e.status() == 404) {
        return List.of();
      }
      throw e;
    }
  }

  void mergeReview() {
    pool.takeApproved()
        .or(() -> openReview(context.drawProject()).filter(this::approveReview))
        .ifPresent(this::mergeReview);
  }

  private void mergeReview(ReviewPool.Entry review) {
    Client client = context.drawPercent(WEB_FORM_PERCENT) ? Client.WEB_FORM : Client.BUILT_IN;
    // Without an expected head, only the approval rule keeps a new revision out.
    String expectedHead = context.drawPercent(50) ? review.headId().name() : "";
    // The push goes to the review's owner, because one from another site could move its lease.
    ReviewClient ownerClient =
        new ReviewClient(context.forkAt(workspace.cluster().site(review.ownerSite())), pool);
    if (context.drawPercent(20)) {
      new ReviewClient(context.forkAt(context.drawSite()), pool)
          .reportStatus(review, /* successful= */ false);
    } else if (context.drawPercent(10)) {
      VoteClient.sendVote(context, review, /* veto= */ true);
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      if (context.drawPercent(35)) {
        executor.execute(() -> ownerClient.pushRevision(review));
        context.sleepAround(MEAN_RACE_DELAY);
      }
      context.sendWithRepeats(() -> sendMerge(review, client, expectedHead));
    }
    readReview(review);
  }

  /** Returns whether the vote and the required status were acknowledged. */
  boolean approveReview(ReviewPool.Entry review) {
    String body = context.drawUniqueName();
    String path = "/pulls/" + review.number() + "/reviews";
    Map<String, String> vote =
        Map.of("event", "APPROVE", "body", body, "commit_id", review.headId().name());
    return context.sendWithRepeats(() -> postComment(review, path, body, vote))
        && reportStatus(review, /* successful= */ true);
  }

  @CanIgnoreReturnValue
  private boolean reportStatus(ReviewPool.Entry review, boolean successful) {
    ReportStatus status = new ReportStatus(review.number(), successful);
    String path = review.project().apiPath("/statuses/" + review.headId().name());
    Map<String, String> body =
        Map.of("context", Workspace.REQUIRED_STATUS, "state", successful ? "success" : "failure");
    String key = context.drawUniqueName();
    return context.sendWithRepeats(() -> {
      ClientSession session = context.openSession(review.project());
      return session.execute(
          status,
          () -> {
            session.sendIdempotent(workspace.reviewer(), "POST", path, body, key);
            return status;
          });
    });
  }

  private void pushRevision(ReviewPool.Entry review) {
    ClientSession session = context.openSession(review.project());
    boolean toSourceBranch = !review.ref().equals(UPLOAD_REF);
    PackBuilder pack = new PackBuilder();
    RefCommand command =
        new RefCommand(
            review.ref(),
            toSourceBranch ? review.headId() : ObjectId.zeroId(),
            createRevision(pack, review.title()));
    PushRevision push = new PushRevision(review.number(), command.newId().name(), toSourceBranch);
    context.sleepAround(MEAN_RACE_DELAY);
    session.execute(
        push,
        () -> {
          sendPush(session, command, pack);
          return push;
        });
  }

  private ObjectId createRevision(PackBuilder pack, String title) {
    String message = title + "\n\nChange-Id: I" + title + "\n";
    return workspace.root().createChild(pack, title, context.drawBytes(64), message).id();
  }

  /** Returns the number that the push printed, or 0, which no final review can match. */
  @CanIgnoreReturnValue
  private int sendPush(
      ClientSession session, RefCommand command, PackBuilder pack, String... options)
      throws IOException {
    PushReport report = session.smartHttp(workspace.author()).push(command, pack.build(), options);
    return BranchClient.requireAcknowledged(report).reviewNumbers().stream().findFirst().orElse(0);
  }

  private Operation<Comment> postComment(
      ReviewPool.Entry review, String suffix, String body, Map<String, String> request) {
    ClientSession session = context.openSession(review.project());
    String path = review.project().apiPath(suffix);
    return session.execute(
        new Comment(review.number(), body, 0),
        () -> {
          JsonNode response =
              session.sendIdempotent(workspace.reviewer(), "POST", path, request, body);
          return new Comment(review.number(), body, response.path("id").asLong());
        });
  }

  private Operation<Comment> submitComment(ReviewPool.Entry review, String body) {
    ClientSession session = context.openSession(review.project()).withClient(Client.WEB_FORM);
    Comment comment = new Comment(review.number(), body, 0);
    String suffix = "/pull/" + review.number() + "/comments";
    return session.execute(
        comment,
        () -> {
          session.submitForm(suffix, Map.of("body", body, "revision", "1"), body);
          return comment;
        });
  }

  private Operation<Merge> sendMerge(ReviewPool.Entry review, Client client, String expectedHead) {
    ClientSession session = context.openSession(review.project()).withClient(client);
    Merge merge = new Merge(review.number(), "");
    return session.execute(
        merge,
        () -> {
          if (client == Client.WEB_FORM) {
            Map<String, String> form =
                Map.of("merge_method", "merge", "expected_head", expectedHead);
            session.submitForm("/pull/" + review.number() + "/merge", form, review.title());
            return merge;
          }
          String path = review.project().apiPath("/pulls/" + review.number() + "/merge");
          Map<String, String> body =
              expectedHead.isEmpty() ? Map.of() : Map.of("sha", expectedHead);
          JsonNode response =
              session.sendIdempotent(workspace.author(), "PUT", path, body, review.title());
          return new Merge(review.number(), response.path("sha").asText());
        });
  }

  private void readReview(ReviewPool.Entry review) {
    ClientSession session = context.openSession(review.project());
    RestClient api = session.api(workspace.author());
    session.execute(
        new ReadReview(review.number(), "", /* merged= */ false),
        () -> {
          JsonNode pull =
              context.drawPercent(20) ? searchReview(api, review) : getReview(api, review);
          // Only a merge closes a review in this workload.
          boolean isMerged = pull.path("state").asText().equals("closed");
          return new ReadReview(review.number(), pull.path("title").asText(), isMerged);
        });
  }

  private static JsonNode getReview(RestClient api, ReviewPool.Entry review) {
    RestResponse response =
        api.send("GET", review.project().apiPath("/pulls/" + review.number()), null);
    return response.status() == 404 ? MissingNode.getInstance() : response.requireSuccess().json();
  }

  private static JsonNode searchReview(RestClient api, ReviewPool.Entry review) throws IOException {
    JsonNode result = api.get("/api/v3/search/issues?q=" + review.title());
    if (result.path("incomplete_results").asBoolean()) {
      throw new IOException("The search result is marked as incomplete");
    }
    return result
        .path("items")
        .valueStream()
        .filter(item -> item.path("number").asInt() == review.number())
        .findFirst()
        .orElse(MissingNode.getInstance());
  }
}

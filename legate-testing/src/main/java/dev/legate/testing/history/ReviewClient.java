package dev.legate.testing.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.history.Action.Comment;
import dev.legate.testing.history.Action.Merge;
import dev.legate.testing.history.Action.OpenReview;
import dev.legate.testing.history.Action.ReadComments;
import dev.legate.testing.history.Action.ReadReview;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;

/** Opens reviews by push, and comments on, approves, reads and merges them over REST. */
final class ReviewClient {
  private final ClientContext context;
  private final Workspace workspace;
  private final ReviewPool pool;

  ReviewClient(ClientContext context, ReviewPool pool) {
    this.context = context;
    this.pool = pool;
    workspace = context.workspace();
  }

  void openReview() {
    TestProject project = context.drawProject();
    String title = context.drawUniqueName();
    ClientSession session = context.openSession(project);
    Operation<OpenReview> open =
        session.execute(
            new OpenReview(title, 0), () -> new OpenReview(title, pushForReview(session, title)));
    if (!open.wasAcknowledged()) {
      return;
    }
    ReviewPool.Entry review = new ReviewPool.Entry(project, open.action().number(), session.site());
    pool.addOpened(review);
    readReview(review);
    if (context.drawPercent(50)) {
      String body = context.drawUniqueName();
      String path = "/pulls/" + review.number() + "/reviews";
      if (postWithRetry(review, path, body, Map.of("event", "APPROVE", "body", body))) {
        pool.addApproved(review);
      }
    }
  }

  void addComment() {
    pool.drawOpened(context).ifPresent(this::addComment);
  }

  private void addComment(ReviewPool.Entry review) {
    String body = context.drawUniqueName();
    postWithRetry(review, "/issues/" + review.number() + "/comments", body, Map.of("body", body));
    ClientSession session = context.openSession(review.project());
    session.execute(
        new ReadComments(review.number(), List.of()),
        () -> {
          List<ProjectState.Comment> comments =
              ApiReads.readComments(
                  session.api(workspace.author()), review.project(), review.number());
          return new ReadComments(
              review.number(), comments.stream().map(ProjectState.Comment::body).toList());
        });
  }

  void mergeReview() {
    pool.takeApproved().ifPresent(this::mergeReview);
  }

  private void mergeReview(ReviewPool.Entry review) {
    ClientSession session = context.openSession(review.project());
    String path = review.project().apiPath("/pulls/" + review.number() + "/merge");
    session.execute(
        new Merge(review.number(), review.ownerSite(), ""),
        () -> {
          JsonNode response = session.api(workspace.author()).put(path, Map.of());
          return new Merge(review.number(), review.ownerSite(), response.path("sha").asText());
        });
    readReview(review);
  }

  /** Returns the number that the push printed, or 0, which no final review can match. */
  private int pushForReview(ClientSession session, String title) throws IOException {
    boolean hasBranch = context.drawPercent(10);
    String message = hasBranch ? title : title + "\n\nChange-Id: I" + title + "\n";
    String ref = hasBranch ? "refs/heads/" + session.site() + "/" + title : "refs/for/main";
    String[] options = hasBranch ? new String[] {"review.create"} : new String[0];
    PackBuilder pack = new PackBuilder();
    ObjectId commitId =
        workspace.root().createChild(pack, title, context.drawBytes(64), message).id();
    PushReport report =
        session
            .smartHttp(workspace.author())
            .push(RefCommand.create(ref, commitId), pack.build(), options);
    return BranchClient.requireAcknowledged(report).reviewNumbers().stream().findFirst().orElse(0);
  }

  /** Repeats every request with an unknown outcome, and some others, under one idempotency key. */
  private boolean postWithRetry(
      ReviewPool.Entry review, String path, String body, Map<String, String> request) {
    Operation<Comment> attempt = post(review, path, body, request);
    if (attempt.outcome() == Outcome.UNKNOWN || context.drawPercent(10)) {
      attempt = post(review, path, body, request);
    }
    return attempt.wasAcknowledged();
  }

  private Operation<Comment> post(
      ReviewPool.Entry review, String path, String body, Map<String, String> request) {
    ClientSession session = context.openSession(review.project());
    return session.execute(
        new Comment(review.number(), body, 0),
        () -> {
          RestResponse response =
              session
                  .api(workspace.reviewer())
                  .send(
                      "POST",
                      review.project().apiPath(path),
                      request,
                      Map.of("Idempotency-Key", body));
          return new Comment(
              review.number(), body, response.requireSuccess().json().path("id").asLong());
        });
  }

  private void readReview(ReviewPool.Entry review) {
    ClientSession session = context.openSession(review.project());
    String path = review.project().apiPath("/pulls/" + review.number());
    ReadReview notFound = new ReadReview(review.number(), "", /* merged= */ false);
    session.execute(
        notFound,
        () -> {
          RestResponse response = session.api(workspace.author()).send("GET", path, null);
          if (response.status() == 404) {
            return notFound;
          }
          JsonNode pull = response.requireSuccess().json();
          return new ReadReview(
              review.number(), pull.path("title").asText(), pull.hasNonNull("merged_at"));
        });
  }
}

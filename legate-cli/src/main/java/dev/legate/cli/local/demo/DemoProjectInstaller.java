package dev.legate.cli.local.demo;

import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.local.Polling;
import dev.legate.cli.local.demo.DemoRepository.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.eclipse.jgit.transport.UsernamePasswordCredentialsProvider;

/** Replays the history and the reviews of one sample project, each user at their own site. */
final class DemoProjectInstaller {
  private static final Pattern REVIEW_URL = Pattern.compile("/pull/(\\d+)");
  private static final Duration REPLICATION_TIMEOUT = Duration.ofMinutes(2);

  private final String fullName;
  private final String apiPath;
  private final DemoData.Project project;
  private final Map<String, DemoAccount> accounts;
  private final DemoRepository repository;

  /** A resource of the latest write. Streams are ordered, so a site that has it has the rest. */
  private String latestResourcePath;

  private long threadId;

  DemoProjectInstaller(
      String organization,
      DemoData.Project project,
      Map<String, DemoAccount> accounts,
      DemoRepository repository) {
    this.project = project;
    this.accounts = accounts;
    this.repository = repository;
    fullName = organization + "/" + project.name();
    apiPath = "/api/v3/repos/" + fullName;
    latestResourcePath = apiPath;
  }

  void install() throws IOException {
    Snapshot main = createCommits(Snapshot.EMPTY, project.history());
    String organizationOwner = accounts.keySet().iterator().next();
    push(organizationOwner, main, "refs/heads/main", List.of());
    for (DemoData.Review review : project.reviews()) {
      installReview(review, main);
    }
  }

  private void installReview(DemoData.Review review, Snapshot base) throws IOException {
    String author = review.commits().getFirst().author();
    boolean isStack = review.branch().isEmpty();
    String ref = isStack ? "refs/for/main" : "refs/heads/" + review.branch();
    Snapshot head = createCommits(base, review.commits());
    String output = push(author, head, ref, isStack ? List.of() : List.of("review.create"));
    String number = REVIEW_URL.matcher(output).results().findFirst().orElseThrow().group(1);
    getAccount(author)
        .api()
        .post(
            apiPath + "/pulls/" + number + "/requested_reviewers",
            Map.of("reviewers", review.reviewers()));
    for (DemoData.Event event : review.events()) {
      if (event.action() == DemoData.Action.PUSH) {
        head = createCommits(head, event.commits());
        push(event.user(), head, ref, List.of());
      } else {
        sendEvent(event, number);
      }
    }
  }

  private void sendEvent(DemoData.Event event, String number) {
    RestClient api = awaitReplication(event.user()).api();
    String reviewPath = apiPath + "/pulls/" + number;
    String headId = api.get(reviewPath).at("/head/sha").asText();
    Map<String, Object> body = new HashMap<>(event.parameters());
    switch (event.action()) {
      case COMMENT -> api.post(apiPath + "/issues/" + number + "/comments", body);
      case COMMENT_ON_LINE -> {
        body.put("commit_id", headId);
        threadId = api.post(reviewPath + "/comments", body).path("id").asLong();
        latestResourcePath = apiPath + "/pulls/comments/" + threadId;
      }
      case REPLY -> {
        long id =
            api.post(reviewPath + "/comments/" + threadId + "/replies", body).path("id").asLong();
        latestResourcePath = apiPath + "/pulls/comments/" + id;
      }
      case VOTE -> api.post(reviewPath + "/reviews", body);
      case REPORT_STATUS -> api.post(apiPath + "/statuses/" + headId, body);
      case MERGE -> api.put(reviewPath + "/merge", body);
      case PUSH -> throw new IllegalArgumentException("Not a REST request: " + event);
    }
  }

  private Snapshot createCommits(Snapshot parent, List<DemoData.Commit> commits)
      throws IOException {
    Snapshot head = parent;
    for (DemoData.Commit commit : commits) {
      head = repository.createCommit(head, commit, getAccount(commit.author()).user());
    }
    return head;
  }

  private String push(String login, Snapshot head, String ref, List<String> options)
      throws IOException {
    DemoAccount account = awaitReplication(login);
    latestResourcePath = apiPath + "/commits/" + head.commitId().name();
    return repository.push(
        account.siteUrl().resolve("/" + fullName + ".git"),
        new UsernamePasswordCredentialsProvider(login, account.token()),
        head.commitId(),
        ref,
        options);
  }

  /** Returns the account of {@code login} once its site has every earlier write. */
  private DemoAccount awaitReplication(String login) {
    DemoAccount account = getAccount(login);
    if (!Polling.waitUntil(
        REPLICATION_TIMEOUT, () -> account.api().isAvailable(latestResourcePath))) {
      throw new CommandException(
          "%s did not reach %s".formatted(latestResourcePath, account.siteUrl()));
    }
    return account;
  }

  private DemoAccount getAccount(String login) {
    return Objects.requireNonNull(accounts.get(login), login);
  }
}

package dev.legate.cli.transfer.github;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestException;
import dev.legate.cli.client.RestResponse;
import dev.legate.cli.transfer.host.BadReviewException;
import dev.legate.cli.transfer.host.ReviewSource;
import dev.legate.server.http.Json;
import dev.legate.server.transfer.SourceReview;
import java.time.DateTimeException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** The pull requests of one repository, as they were listed when this object was created. */
public final class GitHubReviews implements ReviewSource {
  /** A pull request embeds both repositories, which are nine tenths of its size. */
  private static final List<String> USED_FIELDS =
      List.of(
          "number",
          "state",
          "draft",
          "title",
          "body",
          "user",
          "labels",
          "requested_reviewers",
          "head",
          "base",
          "html_url",
          "merge_commit_sha",
          "created_at",
          "updated_at",
          "closed_at",
          "merged_at");

  private final GitHubRepository repository;
  private final GitHubUsers users;
  private final SortedMap<Integer, String> versions = new TreeMap<>();

  /** As JSON text, which takes a fifth of the heap of its tree. */
  private final Map<Integer, String> pullsByNumber = new HashMap<>();

  public GitHubReviews(GitHubRepository repository, GitHubUsers users) {
    this.repository = repository;
    this.users = users;
    String usersDigest = users.computeDigest();
    // In this order, a new or updated pull request moves none of the others to an earlier page.
    repository
        .getApi()
        .forEachItem(
            repository.send("/pulls?state=all&sort=created&direction=asc&per_page=100"),
            pull -> addPull(pull, usersDigest));
  }

  @Override
  public SortedMap<Integer, String> getVersions() {
    return versions;
  }

  @Override
  public IntFunction<SourceReview> openBatch(List<Integer> numbers) {
    return this::readReview;
  }

  private void addPull(JsonNode item, String usersDigest) {
    if (!item.path("number").isInt()) {
      throw new CommandException("the list of pull requests has an item without a number");
    }
    ObjectNode pull = ((ObjectNode) item).retain(USED_FIELDS);
    for (JsonNode end : List.of(pull.path("head"), pull.path("base"))) {
      if (end instanceof ObjectNode object) {
        object.put("repo", object.at("/repo/full_name").asText("")).remove("user");
      }
    }
    pull.findParents("login").forEach(account -> ((ObjectNode) account).retain("login"));
    String text = pull.toString();
    int number = pull.path("number").asInt();
    pullsByNumber.put(number, text);
    versions.put(number, Hashing.murmur3_128().hashString(usersDigest + text, UTF_8).toString());
  }

  private SourceReview readReview(int number) {
    try {
      RestResponse events = repository.send("/issues/" + number + "/events?per_page=100");
      return new PullConverter(
              Json.MAPPER.readTree(requireNonNull(pullsByNumber.get(number))),
              listItems("/issues/" + number + "/comments"),
              listItems("/pulls/" + number + "/reviews"),
              listItems("/pulls/" + number + "/comments"),
              // The events only add who closed it, and the heads after force pushes.
              events.status() == 404 ? List.of() : repository.getApi().listItems(events),
              users)
          .convertPull(requireNonNull(versions.get(number)));
    } catch (JsonProcessingException | IllegalArgumentException | DateTimeException e) {
      throw new BadReviewException("GitHub's answer is malformed: " + e.getMessage(), e);
    } catch (RestException e) {
      if (Set.of(401, 403, 429).contains(e.status())) {
        throw e;
      }
      throw new BadReviewException(String.valueOf(e.getMessage()), e);
    }
  }

  private List<JsonNode> listItems(String path) {
    return repository.getApi().listItems(repository.send(path + "?per_page=100"));
  }
}

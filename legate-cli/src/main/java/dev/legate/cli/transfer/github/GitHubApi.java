package dev.legate.cli.transfer.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A thread-safe client of GitHub's REST API that waits out its rate limits. */
public final class GitHubApi {
  private static final Pattern NEXT_LINK = Pattern.compile("<([^>]+)>;\\s*rel=\"next\"");
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** GitHub's documentation asks for this after a secondary limit without a header. */
  private static final Duration DEFAULT_DELAY = Duration.ofMinutes(1);

  /** The primary limit resets every hour. */
  private static final Duration MAX_DELAY = Duration.ofMinutes(61);

  private final RestClient client;
  private final String rootPath;
  private final Consumer<String> progress;

  public GitHubApi(URI url, @Nullable String token, Consumer<String> progress) {
    if (!Set.of("http", "https").contains(String.valueOf(url.getScheme()))
        || url.getHost() == null) {
      throw new CommandException("the URL of a GitHub API must start with http:// or https://");
    }
    this.client = new RestClient(url, token);
    this.rootPath = url.getRawPath().replaceFirst("/+$", "");
    this.progress = progress;
  }

  /** {@code path} is relative to the API's root. Returns the first response that is final. */
  RestResponse send(String path) {
    return sendWithRetries(rootPath + path);
  }

  /** Passes each item of a list to {@code visitor}, from the page {@code first} on. */
  void forEachItem(RestResponse first, Consumer<JsonNode> visitor) {
    Set<String> visitedPaths = new HashSet<>();
    RestResponse page = first;
    while (true) {
      JsonNode items = page.requireSuccess().json();
      if (!items.isArray()) {
        throw new CommandException("the response of %s is no list".formatted(page.uri().getPath()));
      }
      items.forEach(visitor);
      Matcher next = NEXT_LINK.matcher(String.join(",", page.headers().allValues("Link")));
      if (!next.find()) {
        return;
      }
      if (!visitedPaths.add(toPath(next.group(1)))) {
        throw new CommandException("the pages of %s form a cycle".formatted(first.uri().getPath()));
      }
      page = sendWithRetries(toPath(next.group(1)));
    }
  }

  List<JsonNode> listItems(RestResponse first) {
    List<JsonNode> items = new ArrayList<>();
    forEachItem(first, items::add);
    return items;
  }

  private RestResponse sendWithRetries(String firstPath) {
    String path = firstPath;
    for (int attempt = 1; ; attempt++) {
      RestResponse response =
          client.send("GET", path, null, Map.of("Accept", "application/vnd.github+json"));
      Optional<String> location = response.headers().firstValue("Location");
      Optional<Duration> delay = findRateLimitDelay(response);
      if (attempt == MAX_ATTEMPT_COUNT) {
        return response;
      } else if (response.status() / 100 == 3 && location.isPresent()) {
        path = toPath(location.get());
      } else if (delay.isPresent()) {
        progress.accept("waiting %d s for GitHub's rate limit".formatted(delay.get().toSeconds()));
        Uninterruptibles.sleepUninterruptibly(delay.get());
      } else if (response.status() >= 500) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(125L << attempt));
      } else {
        return response;
      }
    }
  }

  static Optional<Duration> findRateLimitDelay(RestResponse response) {
    if (response.status() != 403 && response.status() != 429) {
      return Optional.empty();
    }
    HttpHeaders headers = response.headers();
    Function<String, Optional<Long>> findNumber =
        name -> headers.firstValue(name).map(Longs::tryParse);
    // The reset is a time of GitHub's clock.
    Instant now =
        headers
            .firstValue("Date")
            .map(date -> DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from))
            .orElseGet(Instant::now);
    return findNumber
        .apply("Retry-After")
        .or(() ->
            findNumber
                .apply("X-RateLimit-Reset")
                .filter(_ -> findNumber.apply("X-RateLimit-Remaining").equals(Optional.of(0L)))
                .map(reset -> reset - now.getEpochSecond() + 1))
        .map(seconds -> Duration.ofSeconds(Math.clamp(seconds, 1, MAX_DELAY.toSeconds())))
        .or(() ->
            Optional.of(DEFAULT_DELAY)
                .filter(_ -> response.status() == 429 || response.body().contains("rate limit")));
  }

  /** Drops the host of a link, so that the token is only ever sent where the operator said. */
  private static String toPath(String url) {
    URI link = URI.create(url);
    return link.getRawPath().replaceFirst("^/*", "/")
        + (link.getRawQuery() == null ? "" : "?" + link.getRawQuery());
  }
}

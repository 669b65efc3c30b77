package dev.legate.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.legate.cli.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of a site's REST API.
 *
 * <p>Paths are absolute, such as {@code /api/v3/user}. Bodies are maps, records or JSON nodes. The
 * methods named after HTTP methods throw {@link RestException} on a status outside 2xx, and {@code
 * send} returns any status. A transport failure is a {@link CommandException}.
 */
public final class RestClient {
  static final ObjectMapper JSON = new ObjectMapper();

  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);
  private static final Pattern NEXT_LINK = Pattern.compile("<([^>]+)>;\\s*rel=\"next\"");
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(10))
          .build();

  private final URI baseUrl;
  private final @Nullable String token;
  private final Duration timeout;

  /** Creates a client, which is anonymous if {@code token} is null. */
  public RestClient(URI baseUrl, @Nullable String token) {
    this(baseUrl, token, DEFAULT_TIMEOUT);
  }

  private RestClient(URI baseUrl, @Nullable String token, Duration timeout) {
    this.baseUrl = baseUrl;
    this.token = token;
    this.timeout = timeout;
  }

  /** Escapes {@code value} for use as one path segment or query parameter value. */
  public static String encode(String value) {
    return URLEncoder.encode(value, UTF_8).replace("+", "%20");
  }

  public URI baseUrl() {
    return baseUrl;
  }

  /**
   * Returns a client that waits {@code timeout} for the headers of each response, and for each read
   * of a stream.
   */
  public RestClient withTimeout(Duration timeout) {
    return new RestClient(baseUrl, token, timeout);
  }

  public JsonNode get(String path) {
    return send("GET", path, null).requireSuccess().json();
  }

  /** Returns whether a GET of {@code path} succeeds. A transport failure counts as false. */
  public boolean isAvailable(String path) {
    try {
      return send("GET", path, null).isSuccessful();
    } catch (CommandException e) {
      return false;
    }
  }

  /** Returns the concatenated pages of a list, following {@code Link} headers. */
  public ArrayNode getAllPages(String path) {
    ArrayNode items = JSON.createArrayNode();
    String pagePath =
        path.contains("per_page=")
            ? path
            : path + (path.contains("?") ? "&" : "?") + "per_page=100";
    while (true) {
      RestResponse page = send("GET", pagePath, null).requireSuccess();
      page.json().forEach(items::add);
      Matcher next = NEXT_LINK.matcher(page.headers().firstValue("Link").orElse(""));
      if (!next.find()) {
        return items;
      }
      // The link's host is ignored, so that the token is only ever sent to baseUrl.
      URI link = URI.create(next.group(1));
      pagePath = link.getRawPath() + "?" + link.getRawQuery();
    }
  }

  public JsonNode post(String path, @Nullable Object body) {
    return send("POST", path, body).requireSuccess().json();
  }

  public JsonNode put(String path, @Nullable Object body) {
    return send("PUT", path, body).requireSuccess().json();
  }

  public JsonNode patch(String path, @Nullable Object body) {
    return send("PATCH", path, body).requireSuccess().json();
  }

  public JsonNode delete(String path) {
    return send("DELETE", path, null).requireSuccess().json();
  }

  public RestResponse send(String method, String path, @Nullable Object body) {
    return send(method, path, body, Map.of());
  }

  public RestResponse send(
      String method, String path, @Nullable Object body, Map<String, String> headers) {
    HttpRequest.Builder request = newRequest(path);
    if (body == null) {
      request.method(method, BodyPublishers.noBody());
    } else {
      request
          .header("Content-Type", "application/json")
          .method(method, BodyPublishers.ofString(JSON.valueToTree(body).toString()));
    }
    headers.forEach(request::setHeader);
    return send(request.build());
  }

  public RestResponse send(HttpRequest request) {
    HttpResponse<String> response = exchange(request, BodyHandlers.ofString());
    return toRestResponse(response, response.body());
  }

  /** Starts an authenticated request, for a body that is not JSON. */
  public HttpRequest.Builder newRequest(String path) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(baseUrl.resolve(path))
            .timeout(timeout)
            .header("Accept", "application/json");
    return token == null ? request : request.header("Authorization", "Bearer " + token);
  }

  /** Returns the body of a successful response without buffering it. The caller closes it. */
  public InputStream openStream(HttpRequest request) throws IOException {
    HttpResponse<InputStream> response = exchange(request, BodyHandlers.ofInputStream());
    InputStream body = new TimedInputStream(response.body(), timeout);
    if (response.statusCode() / 100 == 2) {
      return body;
    }
    try (body) {
      throw new RestException(toRestResponse(response, new String(body.readAllBytes(), UTF_8)));
    }
  }

  private static RestResponse toRestResponse(HttpResponse<?> response, String body) {
    return new RestResponse(response.uri(), response.statusCode(), response.headers(), body);
  }

  private <T> HttpResponse<T> exchange(HttpRequest request, BodyHandler<T> handler) {
    try {
      return HTTP.send(request, handler);
    } catch (ConnectException | HttpConnectTimeoutException e) {
      throw new CommandException("Cannot connect to " + baseUrl, e);
    } catch (IOException e) {
      String consequence = request.method().equals("GET") ? "" : "; outcome unknown";
      throw new CommandException(
          "%s %s failed: %s%s"
              .formatted(request.method(), request.uri(), e.getMessage(), consequence),
          e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("Interrupted while waiting for " + request.uri(), e);
    }
  }
}

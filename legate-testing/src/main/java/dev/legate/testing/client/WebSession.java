package dev.legate.testing.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.CookieManager;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;

/** A browser without scripts: it keeps cookies and submits forms, but follows no redirect. */
public final class WebSession {
  private static final Pattern CSRF_TOKEN = Pattern.compile("name=\"_csrf\" value=\"([^\"]+)\"");
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final URI baseUrl;
  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .cookieHandler(new CookieManager())
          .build();

  public WebSession(URI baseUrl) {
    this.baseUrl = baseUrl;
  }

  public static WebSession signIn(URI baseUrl, String token) {
    WebSession session = new WebSession(baseUrl);
    HttpResponse<String> response = session.post("/login", Map.of("token", token));
    if (response.statusCode() != 303) {
      throw new IllegalStateException("Sign-in failed: status=" + response.statusCode());
    }
    return session;
  }

  public HttpResponse<String> get(String path) {
    return send(HttpRequest.newBuilder(baseUrl.resolve(path)));
  }

  /** Submits a form. {@code headers} alternates names and values. */
  public HttpResponse<String> post(String path, Map<String, String> fields, String... headers) {
    String body =
        fields.entrySet().stream()
            .map(field -> field.getKey() + "=" + URLEncoder.encode(field.getValue(), UTF_8))
            .collect(joining("&"));
    HttpRequest.Builder request =
        HttpRequest.newBuilder(baseUrl.resolve(path))
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(HttpRequest.BodyPublishers.ofString(body));
    return send(headers.length == 0 ? request : request.headers(headers));
  }

  /** Returns the CSRF token in the forms of the page at {@code path}, or "" if they have none. */
  public String readCsrfToken(String path) {
    Matcher matcher = CSRF_TOKEN.matcher(get(path).body());
    return matcher.find() ? matcher.group(1) : "";
  }

  private static BodySubscriber<String> readBody(HttpResponse.ResponseInfo response) {
    return response.headers().allValues("Content-Encoding").contains("gzip")
        ? BodySubscribers.mapping(BodySubscribers.ofByteArray(), WebSession::decompressText)
        : BodySubscribers.ofString(UTF_8);
  }

  private static String decompressText(byte[] body) {
    try (GZIPInputStream input = new GZIPInputStream(new ByteArrayInputStream(body))) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private HttpResponse<String> send(HttpRequest.Builder request) {
    try {
      return http.send(
          request.header("Accept-Encoding", "gzip").timeout(TIMEOUT).build(), WebSession::readBody);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while waiting for " + baseUrl, e);
    }
  }
}

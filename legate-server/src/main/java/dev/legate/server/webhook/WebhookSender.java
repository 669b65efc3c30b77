package dev.legate.server.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.server.webhook.proto.Delivery;
import dev.legate.server.webhook.proto.Webhook;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Clock;
import java.time.Duration;
import java.time.InstantSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes one attempt at a delivery. */
final class WebhookSender implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(WebhookSender.class);

  private static final String ATTEMPTS_METER = "legate.webhook.attempts";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final AllowList allowList;
  private final HookSecrets secrets;
  private final Counter delivered;
  private final Counter retried;
  private final Counter failed;
  private final Clock clock;
  private final InstantSource majorityClock;
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          // A redirect could lead outside the allow list.
          .followRedirects(HttpClient.Redirect.NEVER)
          .connectTimeout(TIMEOUT)
          .build();

  WebhookSender(
      AllowList allowList,
      HookSecrets secrets,
      MeterRegistry meters,
      Clock clock,
      InstantSource majorityClock) {
    this.majorityClock = majorityClock;
    this.allowList = allowList;
    this.secrets = secrets;
    this.delivered = meters.counter(ATTEMPTS_METER, "outcome", "delivered");
    this.retried = meters.counter(ATTEMPTS_METER, "outcome", "retried");
    this.failed = meters.counter(ATTEMPTS_METER, "outcome", "failed");
    this.clock = clock;
  }

  /** Returns the entry's delivery with the result of the attempt. */
  Delivery attemptDelivery(Webhook hook, DeliveryQueue.Entry entry) {
    long startMillis = clock.millis();
    Delivery.Builder result =
        entry.delivery().toBuilder()
            .setAttemptCount(entry.delivery().getAttemptCount() + 1)
            .setAttemptedAtMillis(startMillis)
            .clearStatusCode()
            .clearError();
    try {
      HttpResponse<InputStream> response =
          client.send(buildRequest(hook, entry), HttpResponse.BodyHandlers.ofInputStream());
      // The body is never read: it has no timeout, and would show the hook's owner internal pages.
      response.body().close();
      result.setStatusCode(response.statusCode());
    } catch (IOException | RefusedException e) {
      result.setError(requireNonNullElse(e.getMessage(), e.getClass().getSimpleName()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new OutcomeUnknownException("the node is stopping", e);
    }
    RetryPolicy.classifyAttempt(
        result.setDurationMillis(clock.millis() - startMillis), majorityClock.millis());
    Counter outcome =
        result.getStatusCode() / 100 == 2 ? delivered : result.getPending() ? retried : failed;
    outcome.increment();
    if (!outcome.equals(delivered) && (result.getAttemptCount() == 1 || !result.getPending())) {
      logger.warn(
          "Webhook delivery failed: hookId={}, host={}, status={}, retrying={}",
          hook.getId(),
          URI.create(hook.getUrl()).getHost(),
          result.getStatusCode(),
          result.getPending());
    }
    return result.build();
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private HttpRequest buildRequest(Webhook hook, DeliveryQueue.Entry entry) {
    byte[] body =
        hook.getFormEncoded()
            ? ("payload=" + URLEncoder.encode(entry.payload().toStringUtf8(), UTF_8))
                .getBytes(UTF_8)
            : entry.payload().toByteArray();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(allowList.requireAllowed(hook.getUrl()))
            .timeout(TIMEOUT)
            .header(
                "Content-Type",
                hook.getFormEncoded() ? "application/x-www-form-urlencoded" : "application/json")
            .header("User-Agent", "GitHub-Hookshot/legate")
            .header("X-GitHub-Event", entry.delivery().getEvent())
            .header("X-GitHub-Delivery", entry.delivery().getGuid())
            .header("X-GitHub-Hook-ID", Integer.toString(hook.getId()))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    if (HookSecrets.hasSecret(hook)) {
      byte[] key = secrets.readSecret(hook).getBytes(UTF_8);
      request
          .header("X-Hub-Signature", "sha1=" + Hashing.hmacSha1(key).hashBytes(body))
          .header("X-Hub-Signature-256", "sha256=" + Hashing.hmacSha256(key).hashBytes(body));
    }
    return request.build();
  }
}

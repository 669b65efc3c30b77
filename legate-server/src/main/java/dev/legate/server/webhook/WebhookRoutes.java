package dev.legate.server.webhook;

import static com.google.common.base.Strings.emptyToNull;
import static dev.legate.server.catalog.GitHubJson.formatTime;
import static dev.legate.server.http.AccessRule.AUTHENTICATED;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.server.auth.Permission;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.webhook.WebhookService.Target;
import dev.legate.server.webhook.proto.Delivery;
import dev.legate.server.webhook.proto.Webhook;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** GitHub's REST routes for the hooks of projects and organizations. */
final class WebhookRoutes {
  private final WebhookService webhooks;

  record HookConfig(
      @Nullable String url,
      @Nullable String contentType,
      @Nullable String secret,
      @Nullable String insecureSsl) {}

  record HookBody(HookConfig config, @Nullable List<String> events, @Nullable Boolean active) {
    HookBody {
      config = requireNonNullElse(config, new HookConfig(null, null, null, null));
      events = events == null ? null : List.copyOf(events);
    }

    WebhookService.Settings toSettings() {
      if ("1".equals(config.insecureSsl())) {
        throw HttpError.invalid(
            "insecure_ssl is not supported; add the certificate to the server's trust store");
      }
      Boolean formEncoded =
          config.contentType() == null ? null : config.contentType().contains("form");
      return new WebhookService.Settings(
          config.url(), config.secret(), formEncoded, events, active);
    }
  }

  WebhookRoutes(WebhookService webhooks) {
    this.webhooks = webhooks;
  }

  void register(Routes routes) {
    String hooks = "/api/v3/repos/{owner}/{repo}/hooks";
    AccessRule admin = AccessRule.project(Permission.ADMIN);
    registerSettings(routes, "/api/v3/orgs/{org}/hooks", AUTHENTICATED);
    registerSettings(routes, hooks, admin);
    routes.post(hooks + "/{id}/pings", admin, this::sendPing);
    routes.get(hooks + "/{id}/deliveries", admin, this::listDeliveries);
    routes.get(hooks + "/{id}/deliveries/{delivery_id}", admin, this::getDelivery);
    routes.post(hooks + "/{id}/deliveries/{delivery_id}/attempts", admin, this::redeliver);
  }

  private void registerSettings(Routes routes, String path, AccessRule rule) {
    routes.get(
        path,
        rule,
        request ->
            request.respondPage(
                webhooks.listHooks(getTarget(request)), hook -> renderHook(request, hook)));
    routes.post(path, rule, this::createHook);
    routes.get(
        path + "/{id}",
        rule,
        request ->
            request.respond(
                renderHook(request, webhooks.getHook(getTarget(request), getHookId(request)))));
    routes.patch(path + "/{id}", rule, this::updateHook);
    routes.delete(path + "/{id}", rule, this::deleteHook);
  }

  private void createHook(RequestContext request) {
    Webhook hook =
        webhooks.createHook(
            getTarget(request),
            request.readBody(HookBody.class).toSettings(),
            request.baseUrl(),
            request.sshBaseUrl(),
            request.requestId());
    request.respond(201, renderHook(request, hook));
  }

  private void updateHook(RequestContext request) {
    Parameters.rejectFields(request, "add_events", "remove_events");
    Webhook hook =
        webhooks.updateHook(
            getTarget(request),
            getHookId(request),
            request.readBody(HookBody.class).toSettings(),
            request.requestId());
    request.respond(renderHook(request, hook));
  }

  private void deleteHook(RequestContext request) {
    webhooks.deleteHook(getTarget(request), getHookId(request), request.requestId());
    request.respondNoContent();
  }

  private void sendPing(RequestContext request) {
    webhooks.sendPing(request.access(), getHookId(request), request.requestId());
    request.respondNoContent();
  }

  private void listDeliveries(RequestContext request) {
    Parameters.rejectParameters(request, "cursor", "status");
    request.respondPage(
        webhooks.listDeliveries(request.access(), getHookId(request)),
        delivery -> renderDelivery(request, delivery));
  }

  private void getDelivery(RequestContext request) throws IOException {
    DeliveryQueue.Entry entry =
        webhooks.getDelivery(
            request.access(), getHookId(request), request.pathParamAsLong("delivery_id"));
    ObjectNode json = renderDelivery(request, entry.delivery());
    json.putObject("request")
        .putNull("headers")
        .set("payload", Json.MAPPER.readTree(entry.payload().toByteArray()));
    json.putObject("response").putNull("headers").putNull("payload");
    request.respond(json);
  }

  private void redeliver(RequestContext request) {
    webhooks.redeliver(
        request.access(),
        getHookId(request),
        request.pathParamAsLong("delivery_id"),
        request.requestId());
    request.respond(202, Json.object());
  }

  private Target getTarget(RequestContext request) {
    return findOrganization(request)
        .map(login -> webhooks.authorizeOrganization(request.principal(), login))
        .orElseGet(() -> Target.of(request.access()));
  }

  private static Optional<String> findOrganization(RequestContext request) {
    return Optional.ofNullable(request.http().pathParamMap().get("org"));
  }

  private static int getHookId(RequestContext request) {
    return request.pathParamAsInt("id");
  }

  private static ObjectNode renderHook(RequestContext request, Webhook hook) {
    GitHubJson urls = GitHubJson.from(request);
    Optional<String> organization = findOrganization(request);
    String targetUrl =
        organization
            .map(login -> urls.getApiUrl() + "/orgs/" + login)
            .orElseGet(() -> urls.getApiUrl(request.access().project()));
    String url = targetUrl + "/hooks/" + hook.getId();
    ObjectNode json =
        Json.object()
            .put("id", hook.getId())
            .put("type", organization.isPresent() ? "Organization" : "Repository")
            .put("name", "web")
            .put("active", hook.getActive())
            .put("url", url)
            .put("ping_url", url + "/pings")
            .put("test_url", url + "/pings")
            .put("deliveries_url", url + "/deliveries")
            .put("created_at", formatTime(hook.getCreatedAtMillis()))
            .put("updated_at", formatTime(hook.getUpdatedAtMillis()));
    hook.getEventsList().forEach(json.putArray("events")::add);
    json.putObject("last_response").putNull("code").putNull("status").putNull("message");
    if (!hook.getRevokedEditor().isEmpty()) {
      json.put("revoked_editor", hook.getRevokedEditor());
    }
    ObjectNode config =
        json.putObject("config")
            .put("url", hook.getUrl())
            .put("content_type", hook.getFormEncoded() ? "form" : "json")
            .put("insecure_ssl", "0");
    if (HookSecrets.hasSecret(hook)) {
      config.put("secret", WebhookService.MASKED_SECRET);
    }
    return json;
  }

  private static ObjectNode renderDelivery(RequestContext request, Delivery delivery) {
    return Json.object()
        .put("id", delivery.getId())
        .put("guid", delivery.getGuid())
        .put("event", delivery.getEvent())
        .put("action", emptyToNull(delivery.getAction()))
        .put("redelivery", delivery.getRedelivery())
        .put(
            "delivered_at",
            formatTime(Math.max(delivery.getCreatedAtMillis(), delivery.getAttemptedAtMillis())))
        .put("duration", delivery.getDurationMillis() / 1000.0)
        .put("status", describeStatus(delivery))
        .put("status_code", delivery.getStatusCode())
        .put("pending", delivery.getPending())
        .put("attempt_count", delivery.getAttemptCount())
        .put("repository_id", request.access().projectId())
        .putNull("installation_id");
  }

  private static String describeStatus(Delivery delivery) {
    if (delivery.getStatusCode() == 0) {
      return delivery.getAttemptCount() == 0 ? "Queued" : delivery.getError();
    }
    return delivery.getStatusCode() / 100 == 2
        ? "OK"
        : "Invalid HTTP Response: " + delivery.getStatusCode();
  }
}

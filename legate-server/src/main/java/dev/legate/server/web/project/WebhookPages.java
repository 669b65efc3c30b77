package dev.legate.server.web.project;

import static dev.legate.server.web.project.SettingsPages.RULE;
import static dev.legate.server.web.project.SettingsPages.getSettingsUrl;

import com.google.common.collect.Maps;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.FormValues;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import dev.legate.server.webhook.DeliveryQueue;
import dev.legate.server.webhook.WebhookService;
import dev.legate.server.webhook.WebhookService.Settings;
import dev.legate.server.webhook.WebhookService.Target;
import dev.legate.server.webhook.proto.Delivery;
import dev.legate.server.webhook.proto.Webhook;
import java.io.IOException;
import java.util.Map;

/** A project's webhooks at this site, with their deliveries. */
public final class WebhookPages {
  private static final String PATH = SettingsPages.PATH + "/hooks";

  private final WebhookService webhooks;
  private final PageRenderer pages;

  public WebhookPages(WebhookService webhooks, PageRenderer pages) {
    this.webhooks = webhooks;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    routes.get(PATH, RULE, this::showHooks);
    routes.post(PATH, RULE, this::createHook);
    routes.get(PATH + "/{hook}", RULE, this::showHook);
    routes.post(PATH + "/{hook}", RULE, this::updateHook);
    routes.post(PATH + "/{hook}/delete", RULE, this::deleteHook);
    routes.post(PATH + "/{hook}/ping", RULE, this::sendPing);
    routes.get(PATH + "/{hook}/deliveries/{delivery}", RULE, this::showDelivery);
    routes.post(PATH + "/{hook}/deliveries/{delivery}", RULE, this::redeliver);
  }

  private void showHooks(RequestContext request) {
    Map<Webhook, Boolean> failingByHook =
        Maps.toMap(
            webhooks.listHooks(Target.of(request.access())),
            hook -> hook.getActive() && webhooks.isFailing(request.access(), hook.getId()));
    pages.render(request, "project/hooks", Map.of("failingByHook", failingByHook));
  }

  private void showHook(RequestContext request) {
    Webhook hook = webhooks.getHook(Target.of(request.access()), getHookId(request));
    Slice<Delivery> deliveries =
        Slice.of(request, webhooks.listDeliveries(request.access(), hook.getId()).stream());
    pages.render(request, "project/hook", Map.of("hook", hook, "deliveries", deliveries));
  }

  private void showDelivery(RequestContext request) throws IOException {
    DeliveryQueue.Entry entry =
        webhooks.getDelivery(
            request.access(), getHookId(request), request.pathParamAsLong("delivery"));
    String payload = Json.MAPPER.readTree(entry.payload().newInput()).toPrettyString();
    pages.render(
        request,
        "project/delivery",
        Map.of("hookId", getHookId(request), "delivery", entry.delivery(), "payload", payload));
  }

  private void createHook(RequestContext request) {
    Webhook hook =
        webhooks.createHook(
            Target.of(request.access()),
            parseSettings(Form.fromBody(request)),
            request.baseUrl(),
            request.sshBaseUrl(),
            request.requestId());
    redirectToHook(request, hook.getId());
  }

  private void updateHook(RequestContext request) {
    Webhook stored = webhooks.getHook(Target.of(request.access()), getHookId(request));
    Webhook hook =
        webhooks.updateHook(
            Target.of(request.access()),
            getHookId(request),
            parseSettings(toFormValues(stored).readChanges(request)),
            request.requestId());
    redirectToHook(request, hook.getId());
  }

  private void deleteHook(RequestContext request) {
    webhooks.deleteHook(Target.of(request.access()), getHookId(request), request.requestId());
    pages.redirect(request, getSettingsUrl(request, "/hooks"));
  }

  private void sendPing(RequestContext request) {
    webhooks.sendPing(request.access(), getHookId(request), request.requestId());
    redirectToHook(request, getHookId(request));
  }

  private void redeliver(RequestContext request) {
    webhooks.redeliver(
        request.access(),
        getHookId(request),
        request.pathParamAsLong("delivery"),
        request.requestId());
    redirectToHook(request, getHookId(request));
  }

  private void redirectToHook(RequestContext request, int hookId) {
    pages.redirect(request, getSettingsUrl(request, "/hooks/" + hookId));
  }

  private static int getHookId(RequestContext request) {
    return request.pathParamAsInt("hook");
  }

  public static FormValues toFormValues(Webhook hook) {
    return new FormValues()
        .add("url", hook.getUrl())
        .addSecret("secret", hook.getSecretVersion())
        .add("form_encoded", hook.getFormEncoded())
        .addAll("event", hook.getEventsList())
        .addCheckbox("active", hook.getActive());
  }

  private static Settings parseSettings(Form form) {
    return new Settings(
        form.findChange("url", form::getTrimmed).orElse(null),
        form.get("secret").isEmpty() ? null : form.get("secret"),
        form.findChange("form_encoded", form::getBoolean).orElse(null),
        form.findChange("event", form::getAll).orElse(null),
        form.findChange("active", form::has).orElse(null));
  }
}

package dev.legate.server.site;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static dev.legate.server.site.SiteModule.API_PATH;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.EditSubscription;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.core.proto.SubscriptionRule;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteSummary;
import dev.legate.server.auth.Catalog;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Shows and edits the projects that each site stores. */
final class SubscriptionRoutes {
  private record SubscribeBody(@Nullable List<String> patterns, @Nullable Boolean readOnly) {}

  private record UnsubscribeBody(@Nullable List<String> patterns) {}

  private final Federation federation;
  private final Catalog catalog;

  SubscriptionRoutes(Federation federation, Catalog catalog) {
    this.federation = federation;
    this.catalog = catalog;
  }

  void register(Routes routes) {
    String path = API_PATH + "/sites/{site}";
    routes.get(path + "/subscription", AccessRule.SITE_ADMIN, this::getSubscription);
    routes.post(path + "/subscribe", AccessRule.SITE_ADMIN, this::subscribeSite);
    routes.post(path + "/unsubscribe", AccessRule.SITE_ADMIN, this::unsubscribeSite);
  }

  /** Returns the edit that subscribes the site of {@code request} to {@code patterns}. */
  static EditSubscription createSubscription(
      RequestContext request, @Nullable List<String> patterns, @Nullable Boolean readOnly) {
    return createEdit(
        request,
        patterns,
        Boolean.TRUE.equals(readOnly) ? SubscriptionMode.READ_ONLY : SubscriptionMode.READ_WRITE);
  }

  private static EditSubscription createEdit(
      RequestContext request, @Nullable List<String> patterns, SubscriptionMode mode) {
    List<String> requested = requireNonNullElse(patterns, List.of());
    if (requested.stream().anyMatch(Objects::isNull)) {
      throw HttpError.invalid("each element of patterns must be OWNER/NAME, OWNER or *");
    }
    return EditSubscription.newBuilder()
        .setSite(request.pathParam("site"))
        .addAllPatterns(requested)
        .setMode(mode)
        .build();
  }

  private void getSubscription(RequestContext request) {
    request.respond(describeSubscription(request.pathParam("site")));
  }

  private void subscribeSite(RequestContext request) {
    SubscribeBody body = request.readBody(SubscribeBody.class);
    commitEdit(request, createSubscription(request, body.patterns(), body.readOnly()));
  }

  private void unsubscribeSite(RequestContext request) {
    List<String> patterns = request.readBody(UnsubscribeBody.class).patterns();
    commitEdit(request, createEdit(request, patterns, SubscriptionMode.UNSUBSCRIBED));
  }

  private void commitEdit(RequestContext request, EditSubscription edit) {
    requireAccepted(
        federation.execute(
            Command.newBuilder()
                .setProjectId(CATALOG_ID)
                .setActor(request.principal().toActor())
                .setRequestId(request.requestId())
                .setEditSubscription(edit)
                .build()));
    request.respond(202, describeSubscription(edit.getSite()));
  }

  private ObjectNode describeSubscription(String name) {
    SiteSummary site =
        federation.summarizeSites().stream()
            .filter(summary -> summary.name().equals(name))
            .findAny()
            .orElseThrow(
                () -> new RefusedException(Code.NOT_FOUND, "site %s is unknown".formatted(name)));
    CatalogView view = catalog.syncView();
    ObjectNode json = Json.object().put("site", name).put("role", site.role());
    ArrayNode rules = json.putArray("rules");
    for (SubscriptionRule rule : view.subscriptions().listRules(name)) {
      rules
          .addObject()
          .put("pattern", rule.getPattern())
          .put("mode", Ascii.toLowerCase(rule.getMode().name()));
    }
    Multiset<SubscriptionMode> modes = EnumMultiset.create(SubscriptionMode.class);
    view.streamProjects()
        .forEach(project -> modes.add(view.subscriptions().getMode(name, project)));
    return json.put("totalProjects", modes.size())
        .put("subscribedProjects", modes.size() - modes.count(SubscriptionMode.UNSUBSCRIBED))
        .put("readOnlyProjects", modes.count(SubscriptionMode.READ_ONLY))
        .put("pendingProjects", site.countPendingProjects().orElse(null))
        .put(
            "reason",
            site.report()
                .map(
                    report -> Strings.emptyToNull(report.getSubscriptionProgress().getWaitReason()))
                .orElse(null));
  }
}

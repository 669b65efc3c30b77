package dev.legate.server.scim;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.unboundid.scim2.common.utils.JsonUtils;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.RequestContext;
import java.io.IOException;
import java.util.Optional;

/** What the resources need of one authorized request. */
final class ScimRequest {
  private final Catalog catalog;
  private final RequestContext context;
  private final String baseUrl;
  private final Optional<Account> organization;
  private int commandCount;

  ScimRequest(Catalog catalog, RequestContext context, String basePath) {
    context.principal().requireSiteAdmin(TokenScope.SCIM);
    this.catalog = catalog;
    this.context = context;
    this.organization =
        Optional.ofNullable(context.http().pathParamMap().get("org"))
            .map(login -> catalog.syncView().requireOrganization(login));
    this.baseUrl =
        context.baseUrl()
            + basePath.replace("{org}", organization.map(Account::getLogin).orElse(""));
  }

  RequestContext context() {
    return context;
  }

  String baseUrl() {
    return baseUrl;
  }

  /** Returns the organization that the base URL names. */
  Optional<Account> organization() {
    return organization;
  }

  CatalogView syncView() {
    return catalog.syncView();
  }

  /** Returns the body with attribute names that compare without letter case. */
  ObjectNode readBody() throws IOException {
    return ScimJson.parseObject(context.readBody(ObjectNode.class).toString());
  }

  /** Returns what an earlier attempt with the same {@code Idempotency-Key} changed first. */
  Optional<CatalogChange> findEarlierChange(CatalogChange.EntityCase kind) {
    return catalog.findEarlierChange(context.requestId(), kind);
  }

  @CanIgnoreReturnValue
  long execute(CatalogCommand.Builder command) {
    Actor.Builder actor = context.principal().toActor().toBuilder().setAdmin(true);
    actor.getAuthorizationBuilder().setSiteAdmin(true);
    boolean isFirst = commandCount++ == 0;
    try {
      // A repeat computes its later commands anew, so they must not share an earlier result.
      return catalog.execute(actor.build(), command, isFirst ? context.requestId() : "");
    } catch (RefusedException e) {
      if (isFirst) {
        throw e;
      }
      throw new OutcomeUnknownException(
          "the request has taken effect in part; repeat it to complete it: " + e.getMessage(), e);
    }
  }

  /** Starts a resource with the attributes that the server assigns. */
  ObjectNode createResource(String type, long id, long createdAtMillis, long updatedAtMillis) {
    ObjectNode resource = JsonUtils.getJsonNodeFactory().objectNode();
    resource.putArray("schemas").add(ScimJson.CORE_SCHEMA_PREFIX + type);
    resource
        .put("id", Long.toString(id))
        .putObject("meta")
        .put("resourceType", type)
        .put("created", GitHubJson.formatTime(createdAtMillis))
        .put("lastModified", GitHubJson.formatTime(Math.max(createdAtMillis, updatedAtMillis)))
        .put("location", formatLocation(type, id));
    return resource;
  }

  String formatLocation(String type, long id) {
    return "%s/%ss/%d".formatted(baseUrl, type, id);
  }
}

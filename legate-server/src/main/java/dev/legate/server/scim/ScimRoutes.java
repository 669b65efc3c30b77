package dev.legate.server.scim;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.server.http.AccessRule.AUTHENTICATED;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import com.unboundid.scim2.common.exceptions.ScimException;
import com.unboundid.scim2.common.messages.ErrorResponse;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.RouteHandler;
import dev.legate.server.http.Routes;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The SCIM endpoints under one base path. */
public record ScimRoutes(Catalog catalog, Federation federation, String basePath) {
  private static final String ROOT_PATH = "/api/v3/scim/v2";

  private interface Handler {
    void handle(ScimRequest request) throws IOException, ScimException;
  }

  /** Computes a resource's next version from the stored one and the request's body. */
  private interface Editor {
    ObjectNode editResource(ObjectNode stored, ObjectNode body) throws ScimException;
  }

  /** Under the second path, groups become teams of the organization that it names. */
  public static void register(Routes routes, Catalog catalog, Federation federation) {
    for (String basePath : List.of(ROOT_PATH, ROOT_PATH + "/organizations/{org}")) {
      new ScimRoutes(catalog, federation, basePath)
          .register(routes.withErrorRenderer(ScimJson::renderError));
    }
  }

  private void register(Routes routes) {
    registerResources(routes, basePath + "/Users", ScimUsers::new);
    registerResources(routes, basePath + "/Groups", ScimGroups::new);
    registerDescriptions(routes, basePath + "/ResourceTypes", ScimDiscovery::listResourceTypes);
    registerDescriptions(routes, basePath + "/Schemas", ScimDiscovery::listSchemas);
    routes.get(
        basePath + "/ServiceProviderConfig",
        AUTHENTICATED,
        wrap(request ->
            ScimJson.respond(
                request.context(), 200, ScimDiscovery.renderConfiguration(request.baseUrl()))));
  }

  private <T> void registerResources(
      Routes routes, String path, Function<ScimRequest, ScimResources<T>> factory) {
    routes.get(
        path,
        AUTHENTICATED,
        wrap(request -> listResources(request.context(), factory.apply(request))));
    routes.post(
        path, AUTHENTICATED, wrap(request -> createResource(request, factory.apply(request))));
    String item = path + "/{scim_id}";
    routes.get(
        item,
        AUTHENTICATED,
        wrap(request -> getResource(request.context(), factory.apply(request))));
    routes.put(
        item,
        AUTHENTICATED,
        wrap(request -> updateResource(request, factory.apply(request), (_, body) -> body)));
    routes.patch(
        item,
        AUTHENTICATED,
        wrap(request -> updateResource(request, factory.apply(request), ScimPatch::applyPatch)));
    routes.delete(
        item,
        AUTHENTICATED,
        wrap(request -> deleteResource(request.context(), factory.apply(request))));
  }

  private void registerDescriptions(
      Routes routes, String path, Function<String, List<ObjectNode>> lister) {
    routes.get(
        path,
        AUTHENTICATED,
        wrap(request -> {
          List<ObjectNode> all = lister.apply(request.baseUrl());
          ScimJson.respond(request.context(), 200, ScimJson.createList(all, all.size(), 1));
        }));
    routes.get(
        path + "/{scim_id}",
        AUTHENTICATED,
        wrap(request -> {
          RequestContext context = request.context();
          Optional<ObjectNode> found =
              lister.apply(request.baseUrl()).stream()
                  .filter(
                      resource -> resource.path("id").asText().equals(context.pathParam("scim_id")))
                  .findFirst();
          ScimJson.respond(context, 200, found.orElseThrow(() -> describeMissingResource(context)));
        }));
  }

  private static <T> void listResources(RequestContext context, ScimResources<T> resources)
      throws ScimException {
    ScimJson.respond(context, 200, new ScimQuery(context).renderList(resources));
  }

  private static <T> void getResource(RequestContext context, ScimResources<T> resources)
      throws ScimException {
    ScimJson.respond(
        context,
        200,
        new ScimQuery(context).renderResource(resources, requireEntity(context, resources)));
  }

  private static <T> void createResource(ScimRequest request, ScimResources<T> resources)
      throws IOException, ScimException {
    ScimQuery query = new ScimQuery(request.context());
    T entity = resources.createEntity(request.readBody());
    request
        .context()
        .http()
        .header("Location", resources.renderResource(entity, false).at("/meta/location").asText());
    ScimJson.respond(request.context(), 201, query.renderResource(resources, entity));
  }

  private static <T> void updateResource(
      ScimRequest request, ScimResources<T> resources, Editor editor)
      throws IOException, ScimException {
    ScimQuery query = new ScimQuery(request.context());
    T entity = requireEntity(request.context(), resources);
    ObjectNode stored = resources.renderResource(entity, true);
    T updated =
        resources.updateEntity(entity, stored, editor.editResource(stored, request.readBody()));
    ScimJson.respond(request.context(), 200, query.renderResource(resources, updated));
  }

  private static <T> void deleteResource(RequestContext context, ScimResources<T> resources) {
    resources.deleteEntity(requireEntity(context, resources));
    context.respondNoContent();
    context.http().contentType(Json.SCIM_CONTENT_TYPE);
  }

  private static <T> T requireEntity(RequestContext context, ScimResources<T> resources) {
    return Optional.ofNullable(Longs.tryParse(context.pathParam("scim_id")))
        .flatMap(resources::findEntity)
        .orElseThrow(() -> describeMissingResource(context));
  }

  private static HttpError describeMissingResource(RequestContext context) {
    return HttpError.notFound("No resource has the id " + context.pathParam("scim_id"));
  }

  private RouteHandler wrap(Handler handler) {
    return context -> {
      ScimRequest request = new ScimRequest(catalog, context, basePath);
      if (!context.http().method().equals(HandlerType.GET) && !federation.isPrimary()) {
        receiveCatalog();
      }
      try {
        handler.handle(request);
      } catch (ScimException e) {
        ErrorResponse error = e.getScimError();
        throw new HttpError(
            error.getStatus(), nullToEmpty(error.getScimType()), nullToEmpty(error.getDetail()));
      }
    };
  }

  /** A write sends differences. Against an outdated copy, a member's removal would be none. */
  private void receiveCatalog() {
    try {
      federation.synchronize(federation.primary(), CATALOG_ID);
    } catch (RefusedException | OutcomeUnknownException e) {
      throw new RefusedException(
          federation.isConnected(federation.primary()) ? Code.UNAVAILABLE : Code.SITE_DISCONNECTED,
          "%s does not answer, so nothing was changed; to lock a user out of this site meanwhile, run: legate user suspend --local LOGIN"
              .formatted(federation.primary()));
    }
  }
}

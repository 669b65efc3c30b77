package dev.legate.server.http;

import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import java.util.ArrayList;
import java.util.List;

/** The route table. It is the only way to add an endpoint, so none can lack an access rule. */
public final class Routes {
  private final List<Route> routes;
  private final Route.Client client;
  private final CredentialScheme credentialScheme;
  private final ErrorRenderer errorRenderer;

  /** Creates an empty table that registers REST routes. */
  public Routes() {
    this(new ArrayList<>(), Route.Client.API, CredentialScheme.NONE, Routes::renderJsonError);
  }

  private Routes(
      List<Route> routes,
      Route.Client client,
      CredentialScheme credentialScheme,
      ErrorRenderer errorRenderer) {
    this.routes = routes;
    this.client = client;
    this.credentialScheme = credentialScheme;
    this.errorRenderer = errorRenderer;
  }

  /** Returns a view of this table that registers web pages. */
  public Routes forPages(ErrorRenderer errorRenderer) {
    return new Routes(routes, Route.Client.BROWSER, credentialScheme, errorRenderer);
  }

  /** Returns a view of this table that registers routes for Git, which prints plain text errors. */
  public Routes forGit() {
    return forGit(Routes::renderTextError);
  }

  /** Returns a view of this table for clients that wait for a Basic challenge. */
  public Routes forGit(ErrorRenderer errorRenderer) {
    return new Routes(routes, Route.Client.GIT, credentialScheme, errorRenderer);
  }

  /** Returns a view of this table for REST routes that stream their bodies, as Git's do. */
  public Routes forUploads() {
    return forGit(Routes::renderJsonError);
  }

  /** Returns a view of this table for a protocol that has its own format of errors. */
  public Routes withErrorRenderer(ErrorRenderer renderer) {
    return new Routes(routes, client, credentialScheme, renderer);
  }

  /** Returns a view of this table whose routes also accept {@code scheme}. */
  public Routes withCredentialScheme(CredentialScheme scheme) {
    return new Routes(routes, client, scheme, errorRenderer);
  }

  public void get(String path, AccessRule rule, RouteHandler handler) {
    add(HandlerType.GET, path, rule, handler);
  }

  public void post(String path, AccessRule rule, RouteHandler handler) {
    add(HandlerType.POST, path, rule, handler);
  }

  public void put(String path, AccessRule rule, RouteHandler handler) {
    add(HandlerType.PUT, path, rule, handler);
  }

  public void patch(String path, AccessRule rule, RouteHandler handler) {
    add(HandlerType.PATCH, path, rule, handler);
  }

  public void delete(String path, AccessRule rule, RouteHandler handler) {
    add(HandlerType.DELETE, path, rule, handler);
  }

  /** Returns the routes of all views, in the order in which they are matched. */
  public List<Route> listRoutes() {
    return routes.stream().sorted(Route.MATCH_ORDER).toList();
  }

  private void add(HandlerType method, String path, AccessRule rule, RouteHandler handler) {
    routes.add(new Route(method, path, rule, client, credentialScheme, errorRenderer, handler));
  }

  static void renderJsonError(RequestContext request, HttpError error) {
    request.respond(
        error.status(),
        Json.object()
            .put("message", error.getMessage())
            .put("code", error.code())
            .put("status", Integer.toString(error.status())));
  }

  public static void renderTextError(RequestContext request, HttpError error) {
    request
        .http()
        .header(Header.CONTENT_TYPE, "text/plain; charset=utf-8")
        .result(error.getMessage() + "\n");
  }
}

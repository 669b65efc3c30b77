package dev.legate.testing.catalog;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.server.http.Route;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestUser;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;

/** Calls any route of one node with the kind of credential that the route accepts. */
record RouteCaller(String name, RestClient api, WebSession session, String csrfToken) {
  /** Valid input for the handlers that validate before they check the permission. */
  private static final Map<String, Object> JSON_BODY =
      Map.of("body", "text", "title", "text", "labels", List.of("label"));

  private static final Map<String, String> FORM_BODY = Map.of("body", "text", "login", "admin");

  record Reply(int status, String body) {}

  static RouteCaller createAnonymous(TestNode node) {
    return new RouteCaller(
        "anonymous at " + node.name(), node.anonymousApi(), new WebSession(node.url()), "");
  }

  static RouteCaller signIn(String role, TestNode node, TestUser user) {
    WebSession session = WebSession.signIn(node.url(), user.token());
    return new RouteCaller(
        role + " at " + node.name(), node.api(user), session, session.readCsrfToken("/projects"));
  }

  static boolean isWrite(Route route) {
    return !route.method().name().equals("GET");
  }

  /** Returns the response, in which a redirect to the sign-in page has the status 401. */
  Reply callRoute(Route route, String path) {
    if (route.client() != Route.Client.BROWSER) {
      RestResponse response =
          api.send(route.method().name(), path, isWrite(route) ? JSON_BODY : null);
      return new Reply(response.status(), response.body());
    }
    HttpResponse<String> response =
        isWrite(route)
            ? session.post(path, FORM_BODY, "X-CSRF-Token", csrfToken)
            : session.get(path);
    boolean signedOut = response.headers().firstValue("Location").orElse("").startsWith("/login");
    return new Reply(signedOut ? 401 : response.statusCode(), response.body());
  }

  @Override
  public String toString() {
    return name;
  }
}

package dev.legate.server.http;

import java.io.IOException;

/** Serves a request that has passed its route's {@link AccessRule}. */
@FunctionalInterface
public interface RouteHandler {
  void handle(RequestContext request) throws IOException;
}

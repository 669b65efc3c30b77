package dev.legate.server.http;

/** Writes the body of an error response. The status is already set, and may be replaced. */
@FunctionalInterface
public interface ErrorRenderer {
  void render(RequestContext request, HttpError error);
}

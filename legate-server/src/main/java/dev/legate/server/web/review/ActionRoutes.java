package dev.legate.server.web.review;

import dev.legate.server.http.RouteHandler;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Urls;

/** Registers the forms of a review, all of which lead back to its conversation. */
record ActionRoutes(Routes routes, PageRenderer pages) {
  void post(String suffix, RouteHandler action) {
    routes.post(
        ReviewContext.PATH + suffix,
        ReviewContext.RULE,
        request -> {
          action.handle(request);
          pages.redirect(
              request, Urls.toReview(request.access().project(), ReviewContext.getNumber(request)));
        });
  }
}

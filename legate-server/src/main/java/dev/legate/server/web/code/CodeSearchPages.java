package dev.legate.server.web.code;

import dev.legate.server.browse.BrowseService;
import dev.legate.server.browse.TreeSearch;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import java.io.IOException;
import java.util.Map;

/** The file finder and the text search of one revision. */
public record CodeSearchPages(BrowseService browse, PageRenderer pages) {
  private interface Query {
    TreeSearch.Result<?> runSearch(TreeSearch search, String text) throws IOException;
  }

  public void registerRoutes(CodeRoutes routes) {
    routes.get(
        "/file-options/<location>", createHandler("code/fileOptions", TreeSearch::findPaths));
    routes.get("/search/<location>", createHandler("code/search", TreeSearch::findText));
  }

  private CodeRoutes.Handler createHandler(String template, Query query) {
    return (request, view, repository) -> {
      Location location = Location.resolve(request, view, repository, browse);
      TreeSearch.Result<?> result =
          query.runSearch(
              new TreeSearch(repository, location.commit().treeId()),
              Form.fromQuery(request).get("q"));
      pages.render(request, template, Map.of("location", location, "result", result));
    };
  }
}

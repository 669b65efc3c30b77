package dev.legate.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RoutesTest {
  @Test
  void matchesLiteralsBeforeParametersBeforeWildcards() {
    List<String> expectedOrder =
        List.of(
            "/api/v3/user",
            "/{owner}/{repo}/{commit}.diff",
            "/{owner}/{repo}/<branch>/protection",
            "/{owner}/{repo}/<branch>",
            "/<rest>");
    Routes routes = new Routes();

    expectedOrder
        .reversed()
        .forEach(path -> routes.get(path, AccessRule.PUBLIC, RequestContext::respondNoContent));

    assertThat(routes.listRoutes()).map(Route::path).isEqualTo(expectedOrder);
  }
}

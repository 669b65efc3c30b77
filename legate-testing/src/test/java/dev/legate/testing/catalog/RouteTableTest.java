package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Ascii;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.server.auth.Permission;
import dev.legate.server.config.NodeConfig;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.Route;
import dev.legate.server.node.LegateNode;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks every route of a node, which runs in this process so that its table can be listed. */
class RouteTableTest {
  private static final String LEGATE_API = "/api/legate/v1";

  private static TestCluster cluster;
  private static LegateNode node;
  private static List<Route> routes;
  private static TestUser outsider;
  private static TestProject project;

  @BeforeAll
  static void startNode() throws Exception {
    cluster =
        TestCluster.builder()
            .sites("frankfurt")
            .nodesPerSite(1)
            .config("http.drainDelay", "0s")
            .start();
    outsider = cluster.createUser("outsider");
    project = cluster.createProject(cluster.admin());
    TestNode member = cluster.primary().node(0);
    cluster.process(member).kill();
    node =
        LegateNode.start(NodeConfig.load(cluster.local().getDirectory().configFile(member.name())));
    routes = node.routes().listRoutes();
    await().atMost(TestCluster.TIMEOUT).until(member::isReady);
  }

  @AfterAll
  static void stopNode() {
    node.close();
    cluster.close();
  }

  @Test
  void documentsEveryLegateRouteWithItsAccessRule() throws IOException {
    JsonNode document =
        new YAMLMapper()
            .readTree(
                cluster
                    .primary()
                    .node(0)
                    .api(outsider)
                    .send("GET", LEGATE_API + "/openapi.yaml", null)
                    .body());
    List<String> documented = new ArrayList<>();
    document
        .path("paths")
        .forEachEntry((path, item) ->
            item.forEachEntry((method, operation) -> {
              if (operation.isObject()) {
                documented.add(
                    String.join(
                        " ", method, LEGATE_API + path, operation.path("x-access").asText()));
              }
            }));

    assertThat(routes)
        .filteredOn(route -> route.path().startsWith(LEGATE_API))
        .map(RouteTableTest::describeRoute)
        .containsExactlyInAnyOrderElementsOf(documented);
    assertThat(document.findValuesAsText("$ref"))
        .noneMatch(reference -> document.at(reference.substring(1)).isMissingNode());
  }

  @Test
  void requiresCredentialsOnEveryApiRoute() {
    RestClient anonymous = cluster.primary().node(0).anonymousApi();

    assertThat(routes)
        .filteredOn(route -> route.path().startsWith("/api/"))
        .isNotEmpty()
        .filteredOn(route -> callRoute(anonymous, route, project).status() != 401)
        .map(RouteTableTest::describeRoute)
        .isEmpty();
  }

  @Test
  void answersForPrivateProjectAsForMissingOne() {
    RestClient client = cluster.primary().node(0).api(outsider);
    TestProject missing = new TestProject(project.owner(), "missing");

    assertThat(routes)
        .filteredOn(
            route -> route.path().contains("{repo}") && route.client() != Route.Client.BROWSER)
        .isNotEmpty()
        .allSatisfy(route -> {
          RestResponse response = callRoute(client, route, project);
          assertThat(response.status()).as(describeRoute(route)).isEqualTo(404);
          assertThat(response.errorMessage())
              .isEqualTo(callRoute(client, route, missing).errorMessage());
        });
  }

  private static RestResponse callRoute(RestClient client, Route route, TestProject target) {
    String path =
        route
            .path()
            .replace("{owner}/{repo}", target.fullName())
            .replaceAll("\\{\\w+}|<\\w+>", "1");
    return client.send(route.method().name(), path, null);
  }

  private static String describeRoute(Route route) {
    AccessRule rule = route.rule();
    Enum<?> access = rule.permission() == Permission.NONE ? rule.kind() : rule.permission();
    return String.join(
        " ",
        Ascii.toLowerCase(route.method().name()),
        route.path(),
        Ascii.toLowerCase(access.name()));
  }
}

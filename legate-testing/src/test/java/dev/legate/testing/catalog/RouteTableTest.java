package dev.legate.testing.catalog;

import static dev.legate.testing.catalog.PrivateProjectFixture.SECRET;
import static dev.legate.testing.catalog.RouteCaller.isWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Ascii;
import com.google.common.reflect.ClassPath;
import dev.legate.cli.client.RestException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.Route;
import dev.legate.testing.catalog.RouteCaller.Reply;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Calls every route in a real node's table with every kind of insufficient credential: at both
 * sites, and on a node that must proxy the project's requests.
 */
class RouteTableTest {
  private static final String LEGATE_API = "/api/legate/v1";
  private static final int CONCURRENT_CALL_COUNT = 8;
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(1);
  private static final List<String> SSH_READS =
      List.of("git-upload-pack %s", "git-lfs-authenticate %s download");
  private static final List<String> SSH_WRITES =
      List.of("git-receive-pack %s", "git-lfs-authenticate %s upload");

  /** The paths of the only routes other than GET that a reader may use. */
  private static final Pattern READER_WRITES =
      Pattern.compile(
          """
          /git-upload-pack$ | /info/lfs/objects/batch | /preview$
          | \\{number}/(comments|comments/\\{id}/replies|reviews|reviews/\\{\\w+}(/events)?)$
          | \\{number}/(drafts?|threads|viewed)(/|$)
          """,
          Pattern.COMMENTS);

  /** The paths of the only writes outside a project that need no administrator. */
  private static final Pattern SELF_SERVICE_WRITES =
      Pattern.compile(
          """
          /api/v3/(user|authorizations)(/.*)? | /api/legate/v1/(user/.*|repos|rescue-notices)
          | /settings/.* | /-/rescue-notices/dismiss | /new | /logout | /login.* | /api/graphql
          """,
          Pattern.COMMENTS);

  private static TestCluster largeSite;
  private static List<Route> routes;
  private static List<PrivateProjectFixture> fixtures;

  @TempDir Path directory;

  @BeforeAll
  static void readRouteTable(@TempDir Path directory) throws IOException {
    largeSite =
        TestCluster.builder()
            .sites("frankfurt")
            .nodesPerSite(4)
            .config("http.drainDelay", "0s")
            .start();
    routes = RouteTable.readRoutes(largeSite, largeSite.primary().node(3));
    TestCluster shared = TestCluster.shared();
    List<TestNode> siteNodes = List.of(shared.primary().node(0), shared.replica().node(0));
    fixtures =
        List.of(
            new PrivateProjectFixture(shared, _ -> siteNodes, directory.resolve("shared")),
            new PrivateProjectFixture(
                largeSite, RouteTableTest::findProxyingNodes, directory.resolve("large")));
  }

  @AfterAll
  static void stopCluster() {
    largeSite.close();
  }

  static List<PrivateProjectFixture> listFixtures() {
    return fixtures;
  }

  @Test
  void documentsEveryLegateRouteWithItsAccessRule() throws IOException {
    JsonNode document =
        new YAMLMapper()
            .readTree(
                largeSite
                    .primary()
                    .node(0)
                    .api(largeSite.admin())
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
  void hasOnlyListedPublicRoutes() {
    assertThat(routes)
        .filteredOn(route -> route.rule().equals(AccessRule.PUBLIC))
        .map(route -> route.method().name() + " " + route.path())
        .containsExactlyInAnyOrder(
            "GET /healthz",
            "GET /readyz",
            "GET /-/assets/{version}/<name>",
            "GET /tools/hooks/commit-msg",
            "GET /login",
            "POST /login",
            "GET /login/link",
            "POST /login/link");
  }

  @Test
  void opensOnlyListedRpcMethodsToOtherSites() throws IOException, IllegalAccessException {
    List<RpcMethod<?, ?>> methods = new ArrayList<>();
    for (ClassPath.ClassInfo type : ClassPath.from(getClass().getClassLoader()).getAllClasses()) {
      if (type.getName().matches("dev[.]legate[.](cluster|federation|server)[.].*")) {
        for (Field field : type.load().getDeclaredFields()) {
          if (field.getType() == RpcMethod.class && Modifier.isStatic(field.getModifiers())) {
            field.setAccessible(true);
            methods.add((RpcMethod<?, ?>) field.get(null));
          }
        }
      }
    }

    assertThat(methods)
        .filteredOn(RpcMethod::otherSitesAllowed)
        // Each name ends with the protocol version.
        .map(method -> method.name().replaceFirst("V\\d+$", ""))
        .containsExactlyInAnyOrder(
            "Federation/Heartbeat",
            "Federation/Send",
            "Federation/Tunnel",
            "legate.Http/ExchangeForReplica",
            "legate.Ssh/RelayForReplica");
  }

  @Test
  void requiresProjectPermissionExactlyWhereThePathNamesAProject() {
    assertThat(routes)
        .filteredOn(route -> namesProject(route) == (route.rule().permission() == Permission.NONE))
        .map(RouteTableTest::describeRoute)
        .isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void refusesAbsentSuspendedAndExpiredCredentials(PrivateProjectFixture fixture)
      throws IOException {
    TestCluster cluster = fixture.cluster;
    TestUser suspended = fixture.createMember("admin");
    TestUser locallySuspended = fixture.createMember("admin");
    List<OpenSsh> keys =
        List.of(
            registerKey(fixture, suspended),
            registerKey(fixture, locallySuspended),
            registerExpiringKey(fixture),
            OpenSsh.create(directory.resolve("unknown"), "ed25519"));
    List<RouteCaller> callers = new ArrayList<>();
    fixture.nodes.forEach(node -> callers.add(RouteCaller.createAnonymous(node)));
    callers.addAll(fixture.signIn("suspended user", suspended));
    callers.addAll(fixture.signIn("locally suspended user", locallySuspended));
    // On an overloaded machine, the token can expire before its sessions are open.
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreException(IllegalStateException.class)
        .until(() ->
            callers.addAll(
                fixture.signIn(
                    "expired token",
                    fixture.createToken(cluster.admin(), Duration.ofSeconds(2), "site_admin"))));
    fixture.admin.put("/api/v3/users/" + suspended.login() + "/suspended", null);
    String localSuspension = LEGATE_API + "/local-suspensions/" + locallySuspended.login();
    cluster.sites().forEach(site -> site.api(cluster.admin()).put(localSuspension, null));
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> callers.stream().noneMatch(caller -> caller.api().isAvailable("/api/v3/user")));

    for (RouteCaller caller : callers) {
      assertStatus(fixture, caller, route -> !route.rule().equals(AccessRule.PUBLIC), 401);
    }
    for (OpenSsh key : keys) {
      // The server refuses the connection, before the client names a command.
      assertSshRefused(fixture, key, List.of("login"), "Permission denied (publickey)");
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void hidesProjectFromNonMembersAndTokensWithoutItsScope(PrivateProjectFixture fixture)
      throws IOException {
    TestUser outsider = fixture.cluster.createUser("outsider");
    List<RouteCaller> callers = new ArrayList<>(fixture.signIn("non-member", outsider));
    callers.addAll(
        fixture.signIn(
            "owner with scope user", fixture.createToken(fixture.owner, TOKEN_LIFETIME, "user")));
    callers.addAll(
        fixture.signIn(
            "site administrator with scope repo",
            fixture.createToken(fixture.cluster.admin(), TOKEN_LIFETIME, "repo")));
    Predicate<Route> isListing = route -> !namesProject(route) && !isWrite(route);

    for (RouteCaller caller : callers) {
      Map<String, Reply> missing =
          callRoutes(
              fixture,
              caller,
              RouteTableTest::namesProject,
              path -> path.replace(SECRET, "absent"));
      callRoutes(fixture, caller, RouteTableTest::namesProject, path -> path)
          .forEach((route, reply) -> {
            assertThat(reply.status()).as("%s: %s", caller, route).isEqualTo(404);
            assertThat(normalizeBody(reply))
                .as("%s: %s", caller, route)
                .isEqualTo(normalizeBody(missing.get(route)));
          });
      assertStatus(fixture, caller, RouteTableTest::isAdministration, 403);
      assertThat(listDisclosingRoutes(fixture, caller, isListing)).as(caller.name()).isEmpty();
      assertThat(countSearchMatches(fixture, caller)).as(caller.name()).containsOnly(0);
    }
    assertThat(
            listDisclosingRoutes(
                fixture, fixture.signIn("owner", fixture.owner).getFirst(), isListing))
        .contains("get / authenticated", "get /api/v3/search/issues authenticated");
    assertThat(countSearchMatches(fixture, fixture.signIn("owner", fixture.owner).getFirst()))
        .containsOnly(1);
    List<String> commands = Stream.concat(SSH_READS.stream(), SSH_WRITES.stream()).toList();
    assertSshRefused(fixture, registerKey(fixture, outsider), commands, "Repository not found");
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void limitsReadersAndReadOnlyTokensToReadingAndCommenting(PrivateProjectFixture fixture)
      throws IOException {
    TestUser reader = fixture.createMember("read");
    List<RouteCaller> callers = new ArrayList<>(fixture.signIn("reader", reader));
    callers.addAll(
        fixture.signIn(
            "project administrator with scope read:repo",
            fixture.createToken(fixture.createMember("admin"), TOKEN_LIFETIME, "read:repo")));
    Predicate<Route> exceedsReading =
        route ->
            route.rule().permission().includes(Permission.WRITE)
                || (namesProject(route)
                    && isWrite(route)
                    && !READER_WRITES.matcher(route.path()).find());

    for (RouteCaller caller : callers) {
      assertStatus(fixture, caller, exceedsReading.or(RouteTableTest::isAdministration), 403);
      // The rules of these two routes ask only for reading.
      String gitPath = "/" + fixture.project.fullName() + ".git/info/";
      assertThat(caller.api().send("GET", gitPath + "refs?service=git-receive-pack", null).status())
          .isEqualTo(403);
      Map<String, Object> upload =
          Map.of(
              "operation", "upload", "objects", List.of(Map.of("oid", "0".repeat(64), "size", 1)));
      assertThat(caller.api().send("POST", gitPath + "lfs/objects/batch", upload).status())
          .isEqualTo(403);
      // These show that the refusals are not due to the session or its CSRF token.
      assertStatus(
          fixture,
          caller,
          route ->
              route.path().matches(".*\\{repo}/preview")
                  || (route.path().endsWith("{repo}") && !isWrite(route)),
          200);
    }
    assertSshRefused(fixture, registerKey(fixture, reader), SSH_WRITES, "needs write permission");
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void appliesPermissionsToEveryGraphQlField(PrivateProjectFixture fixture) throws IOException {
    TestUser outsider = fixture.cluster.createUser("outsider");
    TestUser reader = fixture.createMember("read");
    TestUser readOnly = fixture.createToken(fixture.owner, TOKEN_LIFETIME, "read:repo");
    TestUser unscoped = fixture.createToken(fixture.owner, TOKEN_LIFETIME, "user");
    var documents = new GraphDocuments(fixture);

    for (TestNode node : fixture.nodes) {
      var check = new GraphAccessCheck(documents, node);
      check.checkOwner(fixture.owner);
      check.checkOutsider(outsider);
      check.checkOutsider(unscoped);
      check.checkTeamsAreHidden(outsider);
      check.checkReader(reader, /* hasReadOnlyToken= */ false);
      check.checkReader(readOnly, /* hasReadOnlyToken= */ true);
    }
  }

  private static List<Integer> countSearchMatches(
      PrivateProjectFixture fixture, RouteCaller caller) {
    return Stream.of(
            "project:" + fixture.project.fullName(),
            "org:" + fixture.project.owner(),
            "author:" + fixture.owner.login(),
            "commenter:" + fixture.owner.login())
        .map(query ->
            caller.api().get("/api/v3/search/issues?q=" + query).path("total_count").asInt(-1))
        .toList();
  }

  /** Returns the nodes whose request for {@code project} appears in the logs of two nodes. */
  private static List<TestNode> findProxyingNodes(TestProject project) {
    // Request log lines are buffered, so each attempt also searches for the earlier requests.
    Map<String, TestNode> nodesByRequestId = new LinkedHashMap<>();
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> {
              largeSite
                  .nodes()
                  .forEach(node -> nodesByRequestId.put(sendRequest(node, project), node));
              return nodesByRequestId.entrySet().stream()
                  .filter(request -> isProxied(request.getValue(), request.getKey()))
                  .map(Map.Entry::getValue)
                  .distinct()
                  .toList();
            },
            nodes -> !nodes.isEmpty());
  }

  /** Returns the request's ID. */
  private static String sendRequest(TestNode node, TestProject project) {
    return node.api(largeSite.admin())
        .send("GET", project.apiPath("/branches"), null)
        .headers()
        .firstValue("X-Request-Id")
        .orElseThrow();
  }

  private static boolean isProxied(TestNode node, String requestId) {
    try {
      for (TestNode other : largeSite.nodes()) {
        if (!other.equals(node)
            && Files.readString(largeSite.process(other).getLogFile()).contains(requestId)) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private OpenSsh registerKey(PrivateProjectFixture fixture, TestUser user) throws IOException {
    OpenSsh key = OpenSsh.create(directory.resolve(user.login()), "ed25519");
    key.register(fixture.nodes.getLast(), user);
    return key;
  }

  /** The key expires with its token, and so before any token that the test creates later. */
  private OpenSsh registerExpiringKey(PrivateProjectFixture fixture) throws IOException {
    OpenSsh key = OpenSsh.create(directory.resolve("expired"), "ed25519");
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreException(RestException.class)
        .untilAsserted(() ->
            key.register(
                fixture.nodes.getLast(),
                fixture.createToken(fixture.cluster.admin(), Duration.ofSeconds(2), "site_admin")));
    return key;
  }

  private static void assertSshRefused(
      PrivateProjectFixture fixture, OpenSsh key, List<String> commands, String expectedError) {
    for (TestNode node : fixture.nodes) {
      for (String command : commands) {
        ProcessResult result =
            key.run(
                "ssh",
                node,
                "-oHostKeyAlias=" + node.site(),
                "git@" + node.url().getHost(),
                command.formatted(fixture.project.fullName()));
        assertThat(result.stderr()).as("%s at %s", command, node.name()).contains(expectedError);
        assertThat(result.stdout()).isEmpty();
      }
    }
  }

  private static void assertStatus(
      PrivateProjectFixture fixture,
      RouteCaller caller,
      Predicate<Route> filter,
      int expectedStatus) {
    assertThat(callRoutes(fixture, caller, filter, path -> path).entrySet())
        .isNotEmpty()
        .filteredOn(entry -> entry.getValue().status() != expectedStatus)
        .map(entry -> entry.getKey() + ": " + entry.getValue().status())
        .as("statuses other than %d for %s", expectedStatus, caller)
        .isEmpty();
  }

  private static List<String> listDisclosingRoutes(
      PrivateProjectFixture fixture, RouteCaller caller, Predicate<Route> filter) {
    return callRoutes(fixture, caller, filter, path -> path).entrySet().stream()
        .filter(entry -> entry.getValue().body().contains(SECRET))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the replies by route description. */
  private static Map<String, Reply> callRoutes(
      PrivateProjectFixture fixture,
      RouteCaller caller,
      Predicate<Route> filter,
      UnaryOperator<String> pathEditor) {
    return routes.stream()
        .filter(filter)
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_CALL_COUNT,
                route ->
                    Map.entry(
                        describeRoute(route),
                        caller.callRoute(route, pathEditor.apply(fixture.formatPath(route))))))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** Removes the requested project name and the request ID. */
  private static String normalizeBody(Reply reply) {
    return reply.body().replaceAll(SECRET + "|absent|\"request_id\":\"[^\"]*\"", "");
  }

  private static boolean namesProject(Route route) {
    return route.path().contains("{repo}");
  }

  private static boolean isAdministration(Route route) {
    return route.rule().equals(AccessRule.SITE_ADMIN)
        || route.path().matches("/metrics|/api/v3/admin/.*|.*\\{org}/hooks.*")
        || (isWrite(route)
            && !namesProject(route)
            && !SELF_SERVICE_WRITES.matcher(route.path()).matches());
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

package dev.legate.testing.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PageSecurityTest {
  private static final String MARKUP = "\"><blink>secret";
  private static final String ENCODED_MARKUP = RestClient.encode(MARKUP);

  private static ProjectFixture fixture;
  private static TestSite site;
  private static WebSession member;
  private static String headId;
  private static String reviewSuffix;

  @BeforeAll
  static void createProjectWithMarkupInEveryField(@TempDir Path directory) {
    fixture = ProjectFixture.create(directory);
    site = fixture.cluster().replica();
    fixture.git().commitFile("page.html", "<script>run()</script>", "Add a page");
    fixture.git().commitFile("script.js", "run()", "Add a script");
    fixture.git().commitFile("image.svg", "<svg onload='run()'/>", "Add an image");
    fixture.git().commitFile("README.md", MARKUP, MARKUP);
    fixture.pushMain();
    headId = fixture.git().commitFile(MARKUP, MARKUP, MARKUP + "\n\n" + MARKUP);
    int number = fixture.pushReview(site, MARKUP);
    reviewSuffix = "/pull/" + number;

    RestClient api = site.api(fixture.author());
    TestProject project = fixture.project();
    api.patch(project.apiPath(""), Map.of("description", MARKUP));
    api.post(project.apiPath("/issues/" + number + "/labels"), Map.of("labels", List.of(MARKUP)));
    api.post(
        project.apiPath("/pulls/" + number + "/comments"),
        Map.of("body", MARKUP, "path", MARKUP, "line", 1, "commit_id", headId));
    api.post(
        project.apiPath("/statuses/" + headId),
        Map.of("state", "success", "context", MARKUP, "description", MARKUP));
    member = WebSession.signIn(site.url(), fixture.author().token());
  }

  @Test
  void escapesUsersTextUnderStrictPolicy() {
    for (String suffix : listContentPages()) {
      checkEscaped(fixture.getPath(suffix));
    }
    List.of("/", "/projects", "/pulls?q=" + ENCODED_MARKUP + "%22")
        .forEach(PageSecurityTest::checkEscaped);
  }

  @ParameterizedTest
  @CsvSource({"page.html, text/plain", "script.js, text/plain", "image.svg, image/svg+xml"})
  void servesRawFileInSandbox(String path, String expectedType) {
    HttpResponse<String> response = member.get(fixture.getPath("/raw/main/" + path));

    assertThat(response.body()).contains("run()");
    assertThat(getHeader(response, "Content-Type")).startsWith(expectedType);
    assertThat(getHeader(response, "Content-Security-Policy"))
        .contains("default-src 'none'", "sandbox");
    assertThat(getHeader(response, "X-Content-Type-Options")).isEqualTo("nosniff");
  }

  @Test
  void refusesFormWithoutTokenOfItsSession() {
    String action = fixture.getPath(reviewSuffix + "/comments");
    String ownToken = member.readCsrfToken("/projects");
    String otherToken =
        WebSession.signIn(site.url(), fixture.reviewer().token()).readCsrfToken("/projects");

    assertThat(member.post(action, Map.of("body", "forged")).statusCode()).isEqualTo(403);
    assertThat(member.post(action, Map.of("body", "forged", "_csrf", otherToken)).statusCode())
        .isEqualTo(403);
    assertThat(member.post(action, Map.of("body", "genuine", "_csrf", ownToken)).statusCode())
        .isEqualTo(303);
    assertThat(member.get(fixture.getPath(reviewSuffix)).body())
        .contains("genuine")
        .doesNotContain("forged");
  }

  @Test
  void refusesSignInFromOtherWebSite() {
    HttpResponse<String> response =
        new WebSession(site.url())
            .post(
                "/login",
                Map.of("token", fixture.author().token()),
                "Sec-Fetch-Site",
                "cross-site");

    assertThat(response.statusCode()).isEqualTo(403);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "https://other.invalid",
        "//other.invalid",
        "/\\other.invalid",
        "/\t/other.invalid"
      })
  void returnsOnlyToLocalPageAfterSignIn(String returnUrl) {
    HttpResponse<String> response =
        new WebSession(site.url())
            .post("/login", Map.of("token", fixture.author().token(), "return_to", returnUrl));

    assertThat(getHeader(response, "Location")).isEqualTo("/");
    assertThat(getHeader(response, "Set-Cookie")).contains("HttpOnly", "SameSite=Lax");
  }

  @Test
  void answersForPrivateProjectAsForAbsentOne() {
    WebSession outsider =
        WebSession.signIn(site.url(), fixture.cluster().createUser("outsider").token());
    String name = fixture.project().name();

    for (String suffix : listContentPages()) {
      HttpResponse<String> hidden = outsider.get(fixture.getPath(suffix));
      HttpResponse<String> absent =
          outsider.get(fixture.getPath(suffix).replace(name, "nonexistent"));
      assertThat(hidden.statusCode()).as(suffix).isEqualTo(404);
      assertThat(hidden.body()).isEqualTo(absent.body().replace("nonexistent", name));
      assertThat(getHeader(new WebSession(site.url()).get(fixture.getPath(suffix)), "Location"))
          .startsWith("/login");
    }
    for (String path :
        List.of("/", "/projects", "/pulls", "/pulls?q=author:" + fixture.author().login())) {
      assertThat(outsider.get(path).body()).as(path).doesNotContain("secret", name);
    }
  }

  @Test
  void withholdsObjectOfOtherProject() {
    assertThat(member.get(fixture.getPath("/commit/" + headId)).statusCode()).isEqualTo(200);
    TestUser user = fixture.cluster().createUser("outsider");
    TestProject ownProject = fixture.cluster().createProject(user);
    WebSession outsider = WebSession.signIn(site.url(), user.token());

    for (String suffix :
        List.of(
            "/commit/%s", "/tree/%s", "/raw/%s/README.md", "/file-diff?head=%s&path=README.md")) {
      assertThat(outsider.get("/" + ownProject.fullName() + suffix.formatted(headId)).statusCode())
          .as(suffix)
          .isEqualTo(404);
    }
  }

  private static List<String> listContentPages() {
    String file = ENCODED_MARKUP + "/" + ENCODED_MARKUP;
    return List.of(
        "",
        "/tree/" + ENCODED_MARKUP,
        "/blob/" + file,
        "/blame/" + file,
        "/commits/" + file,
        "/commit/" + headId,
        "/compare/main..." + ENCODED_MARKUP,
        "/file-diff?head=" + headId + "&path=" + ENCODED_MARKUP,
        "/branches",
        "/pulls",
        "/settings",
        reviewSuffix,
        reviewSuffix + "/files",
        reviewSuffix + "/commits",
        reviewSuffix + "/file-diff?path=" + ENCODED_MARKUP);
  }

  private static void checkEscaped(String path) {
    HttpResponse<String> response = member.get(path);
    assertThat(response.statusCode()).as(path).isEqualTo(200);
    assertThat(response.body()).as(path).contains("&lt;blink").doesNotContain("<blink");
    assertThat(getHeader(response, "Content-Security-Policy"))
        .contains("default-src 'none'", "script-src 'self'", "frame-ancestors 'none'")
        .doesNotContain("unsafe");
  }

  private static String getHeader(HttpResponse<?> response, String name) {
    return response.headers().firstValue(name).orElse("");
  }
}

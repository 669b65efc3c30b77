package dev.legate.testing.web;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.deque.html.axecore.playwright.AxeBuilder;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.ColorScheme;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class AccessibilityTest {
  @RegisterExtension static final Chromium chromium = new Chromium();

  @Test
  void pagesPassWcagChecksAndFitNarrowScreen(@TempDir Path directory) {
    ProjectFixture fixture = ProjectFixture.create(directory);
    TestSite site = fixture.cluster().replica();
    fixture
        .git()
        .commitFile("main.py", "# Limits\ndef get_limit(): return len('a') + 1\n", "Add a limit");
    fixture.pushMain();
    String head =
        fixture
            .git()
            .commitFile(
                "main.py",
                "# New limits\ndef get_maximum(): return len('b') + 2\n",
                "Raise the limit");
    int number = fixture.pushReview(site, "limit");
    site.api(fixture.reviewer())
        .post(
            fixture.project().apiPath("/pulls/" + number + "/comments"),
            Map.of("body", "Why?", "path", "main.py", "line", 2, "commit_id", head));
    String review = "/pull/" + number;
    List<String> paths =
        Stream.concat(
                Stream.of(
                    "/",
                    "/login",
                    "/projects",
                    "/new",
                    "/settings/tokens",
                    "/settings/keys",
                    "/-/sites",
                    "/-/users",
                    "/-/users/admin",
                    "/-/deleted-projects",
                    "/organizations",
                    "/-/audit"),
                Stream.of(
                        "",
                        "/blob/main/main.py",
                        "/search/main?q=e",
                        "/blame/main/main.py",
                        "/commits",
                        "/commit/" + head,
                        "/compare/limit",
                        "/branches",
                        "/tags",
                        "/releases",
                        "/pulls",
                        review,
                        review + "/files",
                        review + "/commits",
                        "/settings",
                        "/settings/members",
                        "/settings/protection",
                        "/settings/hooks",
                        "/settings/leases")
                    .map(fixture::getPath))
            .toList();
    Page page = chromium.openPage(site, fixture.cluster().admin(), "/");

    assertSoftly(softly -> {
      for (String path : paths) {
        softly.assertThat(page.navigate(path).status()).as(path).isEqualTo(200);
        checkPage(softly, page, ColorScheme.LIGHT, 1280);
        checkPage(softly, page, ColorScheme.DARK, 360);
      }
    });
  }

  private static void checkPage(SoftAssertions softly, Page page, ColorScheme scheme, int width) {
    page.emulateMedia(new Page.EmulateMediaOptions().setColorScheme(scheme));
    page.setViewportSize(width, 800);
    Stream<String> violations =
        new AxeBuilder(page)
                .setLegacyMode(true)
                .withTags(List.of("wcag2a", "wcag2aa", "wcag21a", "wcag21aa"))
                .analyze()
                .getViolations()
                .stream()
                .map(rule -> rule.getId() + ": " + rule.getNodes().getFirst().getHtml());
    softly.assertThat(violations).as("%s in %s", page.url(), scheme).isEmpty();
    softly
        .assertThat(page.evaluate("document.documentElement.scrollWidth"))
        .as("width of %s", page.url())
        .isEqualTo(width);
  }
}

package dev.legate.testing.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import com.microsoft.playwright.options.AriaRole;
import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestUser;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** The Chromium on the PATH. A script error or a blocked resource on any page fails the test. */
final class Chromium implements BeforeAllCallback, AfterEachCallback, AfterAllCallback {
  private static final double TIMEOUT_MILLIS = 60_000;

  private final List<String> errors = new ArrayList<>();
  private final List<String> questions = new ArrayList<>();
  private Playwright playwright;
  private Browser browser;
  private boolean liveUpdatesDisabled;

  @Override
  public void beforeAll(ExtensionContext context) {
    playwright =
        Playwright.create(
            new Playwright.CreateOptions().setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")));
    browser =
        playwright
            .chromium()
            .launch(new BrowserType.LaunchOptions().setExecutablePath(findExecutable()));
    PlaywrightAssertions.setDefaultAssertionTimeout(TIMEOUT_MILLIS);
  }

  @Override
  public void afterEach(ExtensionContext context) {
    List<Page> pages =
        browser.contexts().stream().flatMap(profile -> profile.pages().stream()).toList();
    if (context.getExecutionException().isPresent()) {
      for (Page page : pages) {
        String name =
            context.getRequiredTestMethod().getName() + "-" + pages.indexOf(page) + ".png";
        page.screenshot(
            new Page.ScreenshotOptions()
                .setFullPage(true)
                .setPath(Path.of("target", "screenshots", name)));
      }
    }
    browser.contexts().forEach(BrowserContext::close);
    List<String> reported = List.copyOf(errors);
    errors.clear();
    questions.clear();
    liveUpdatesDisabled = false;
    assertThat(reported).isEmpty();
  }

  @Override
  public void afterAll(ExtensionContext context) {
    playwright.close();
  }

  /** Opens {@code path} in a new profile, passing through the sign-in page. */
  Page openPage(Endpoint site, TestUser user, String path) {
    Page page =
        browser
            .newContext(new Browser.NewContextOptions().setBaseURL(site.url().toString()))
            .newPage();
    if (liveUpdatesDisabled) {
      // With Page.route, a check that is in flight makes the closing of the context fail.
      page.addInitScript(
          """
          const send = window.fetch;
          window.fetch = (url, options) =>
            String(url).endsWith("/change-token") ? Promise.reject(new Error()) : send(url, options);
          """);
    }
    page.setDefaultTimeout(TIMEOUT_MILLIS);
    page.onDialog(dialog -> {
      questions.add(dialog.message());
      dialog.accept();
    });
    page.onPageError(errors::add);
    page.onConsoleMessage(message -> {
      if (message.text().contains("Content Security Policy")) {
        errors.add(message.text());
      }
    });
    page.navigate(path);
    fillField(page, "Access token", user.token());
    submitForm(page, "Sign in");
    return page;
  }

  /** Keeps the reviews that this test opens next as they are just before they notice a change. */
  void disableLiveUpdates() {
    liveUpdatesDisabled = true;
  }

  /** Returns the text of the confirmations so far, all of which were accepted. */
  List<String> listQuestions() {
    return List.copyOf(questions);
  }

  static Locator findButton(Locator scope, String name) {
    return scope.getByRole(
        AriaRole.BUTTON, new Locator.GetByRoleOptions().setName(name).setExact(true));
  }

  static Locator findButton(Page page, String name) {
    return findButton(page.locator("body"), name);
  }

  static Locator findField(Page page, String label) {
    return page.getByLabel(label, new Page.GetByLabelOptions().setExact(true))
        .filter(new Locator.FilterOptions().setVisible(true));
  }

  static Locator findLineNumber(Page page, int newLine) {
    return page.locator(".number:has(+ [data-new='%d'])".formatted(newLine));
  }

  /** Makes the page update now, as it does when the user returns to its tab. */
  static void triggerPoll(Page page) {
    page.evaluate("document.dispatchEvent(new Event('visibilitychange'))");
  }

  static void fillField(Page page, String label, String value) {
    findField(page, label).fill(value);
  }

  static void followLink(Page page, String name) {
    awaitPageLoad(
        page,
        () ->
            page.getByRole(AriaRole.LINK, new Page.GetByRoleOptions().setName(name).setExact(true))
                .last()
                .click());
  }

  static void submitForm(Page page, String buttonName) {
    awaitPageLoad(page, () -> findButton(page, buttonName).click());
  }

  /** Runs {@code action} and waits for the page that it loads, which may have the same URL. */
  static void awaitPageLoad(Page page, Runnable action) {
    List<Page> loads = new ArrayList<>();
    page.onLoad(loads::add);
    action.run();
    page.waitForCondition(() -> !loads.isEmpty());
  }

  private static Path findExecutable() {
    return Splitter.on(File.pathSeparatorChar)
        .splitToStream(System.getenv("PATH"))
        .flatMap(directory ->
            Stream.of("chromium", "chromium-browser", "google-chrome")
                .map(name -> Path.of(directory, name)))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("Browser tests need chromium on the PATH"));
  }
}

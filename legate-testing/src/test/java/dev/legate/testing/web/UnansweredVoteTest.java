package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findButton;
import static dev.legate.testing.web.Chromium.findField;
import static dev.legate.testing.web.Chromium.findLineNumber;
import static dev.legate.testing.web.Chromium.submitForm;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A vote that is sent before the replica has noticed a cut. */
class UnansweredVoteTest {
  @RegisterExtension static final Chromium chromium = new Chromium();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsVoteAndPublishesItOnce(boolean arrives, @TempDir Path directory) {
    ProjectFixture fixture = ProjectFixture.create(directory);
    var cluster = fixture.cluster();
    fixture.git().commitFile("a.txt", "a\n", "Add a file");
    fixture.pushMain();
    fixture.git().commitFile("b.txt", "b\n", "Add another file");
    int number = fixture.pushReview(cluster.primary(), "frankfurt/change");
    cluster.awaitConvergence();
    String path = fixture.getPath("/pull/" + number);
    Page page = chromium.openPage(cluster.replica(), fixture.reviewer(), path + "/files");
    findLineNumber(page, 1).click();
    fillField(page, "Write a comment", "A detail.");
    findButton(page, "Save draft").click();
    assertThat(page.locator("#review-menu")).containsText("1 draft");
    page.locator("#review-menu").click();
    findField(page, "Approve").check();
    fillField(page, "Summary", "Looks good.");

    if (arrives) {
      cluster.cutLinkOneWay(cluster.primary(), cluster.replica());
    } else {
      cluster.cutLink();
    }
    submitForm(page, "Publish review");
    assertThat(page.locator("#review-menu")).containsText("pending vote");

    cluster.healLink();
    cluster.awaitConvergence();

    Page ownerPage = chromium.openPage(cluster.primary(), fixture.reviewer(), path);
    page.reload();
    for (Page shown : List.of(page, ownerPage)) {
      assertThat(shown.locator(".comment > .markdown"))
          .hasText(new String[] {"Looks good.", "A detail."});
      assertThat(shown.locator("#reviewers")).containsText("approved revision 1");
      assertThat(shown.locator("#review-menu .badge")).hasCount(0);
    }
  }
}

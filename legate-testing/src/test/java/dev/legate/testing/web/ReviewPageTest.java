package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.awaitPageLoad;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findButton;
import static dev.legate.testing.web.Chromium.findField;
import static dev.legate.testing.web.Chromium.findLineNumber;
import static dev.legate.testing.web.Chromium.followLink;
import static dev.legate.testing.web.Chromium.submitForm;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import com.microsoft.playwright.Page;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestUser;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;
import org.assertj.core.api.Assertions;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ReviewPageTest {
  @RegisterExtension static final Chromium chromium = new Chromium();

  private static final String SOURCE =
      IntStream.rangeClosed(1, 80).mapToObj("int field%d = 0;\n"::formatted).collect(joining());
  private static final String CHANGED_SOURCE = SOURCE.replace("field40 = 0", "field40 = 7");

  private ProjectFixture fixture;
  private StockGit git;

  @BeforeEach
  void createProject(@TempDir Path directory) {
    fixture = ProjectFixture.create(directory);
    git = fixture.git();
    git.commitFile("Fields.java", SOURCE, "Add fields");
    fixture.pushMain();
  }

  @Test
  void publishesDraftSuggestionOnRangeAndAppliesIt() {
    String path = pushChangedSource();
    Page reviewer = openPage(fixture.reviewer(), path + "/files");
    findLineNumber(reviewer, 40).dragTo(findLineNumber(reviewer, 41));
    findButton(reviewer, "Suggest a change").click();
    assertThat(findField(reviewer, "Write a comment"))
        .hasValue("```suggestion\nint field40 = 7;\nint field41 = 0;\n```");
    fillField(reviewer, "Write a comment", "```suggestion\nint merged = 7;\n```");
    reviewer.keyboard().press("Control+Enter");
    assertThat(reviewer.locator("#review-menu")).containsText("1 draft");

    Page author = openPage(fixture.author(), path);
    assertThat(author.locator(".thread")).hasCount(0);
    reviewer.keyboard().press("a");
    submitForm(reviewer, "Publish review");

    author.reload();
    assertThat(author.locator(".suggestion del"))
        .hasText(new String[] {"int field40 = 7;", "int field41 = 0;"});
    submitForm(author, "Apply suggestion");
    assertThat(author.locator(".thread > summary")).containsText("resolved");
    followLink(author, "compare with revision 1");
    assertThat(author.locator(".code.added")).hasText("int merged = 7;");
  }

  @Test
  void appliesOnlyTheShownSuggestionAndKeepsOtherBytes() {
    git.commitFile("Fields.java", "café \033[1m = 1;\n".getBytes(ISO_8859_1), "Use Latin-1");
    int number = fixture.pushReview(fixture.cluster().replica(), "bangalore/latin");
    String path = fixture.getPath("/pull/" + number);
    Page reviewer = openPage(fixture.reviewer(), path + "/files");
    findLineNumber(reviewer, 1).click();
    findButton(reviewer, "Suggest a change").click();
    String original = findField(reviewer, "Write a comment").inputValue();
    RestClient api = fixture.cluster().replica().api(fixture.reviewer());
    long commentId =
        api.post(
                fixture.project().apiPath("/pulls/" + number + "/comments"),
                Map.of("path", "Fields.java", "line", 1, "body", original.replace("= 1", "= 2")))
            .path("id")
            .asLong();
    Page author = openPage(fixture.author(), path);
    api.patch(
        fixture.project().apiPath("/pulls/comments/" + commentId),
        Map.of("body", original.replace("= 1", "= 3")));

    findButton(author, "Apply suggestion").click();
    assertThat(author.locator("[role=alert]")).containsText("was edited after you read it");
    author.reload();
    submitForm(author, "Apply suggestion");

    git.run("pull", "--ff-only", "origin", "bangalore/latin");
    Assertions.assertThat(git.directory().resolve("Fields.java"))
        .hasBinaryContent("café \033[1m = 3;\n".getBytes(ISO_8859_1));
  }

  @Test
  void reviewsWithKeyboardInSplitView() {
    Page page = openPage(fixture.reviewer(), pushChangedSource() + "/files");
    awaitPageLoad(page, () -> page.keyboard().press("m"));
    assertThat(page.locator("tr.changed mark")).hasText(new String[] {"0", "7"});
    assertThat(page.locator("table.split .code.added .hljs-type")).hasText("int");

    page.keyboard().type("ncWhy seven?");
    findButton(page, "Comment now").click();
    assertThat(page.locator("tr.changed + tr td:last-child .thread")).containsText("Line 40");
    findButton(page, "Edit").click();
    fillField(page, "Edit the comment", "Why **seven**?");
    findButton(page, "Save").click();
    assertThat(page.locator(".comment .markdown strong")).hasText("seven");

    page.locator("summary:text-is('Reply')").click();
    fillField(page, "Write a reply", "Never mind.");
    findField(page, "Resolve the thread").check();
    findButton(page, "Reply now").click();
    assertThat(page.locator(".thread > summary")).containsText("resolved · 2 comments");
  }

  @Test
  void commentsOnExpandedContext() {
    Page page = openPage(fixture.reviewer(), pushChangedSource() + "/files");
    findButton(page, "↑ 20 lines").click();
    assertThat(page.locator(".code").first()).hasText("int field17 = 0;");

    findLineNumber(page, 20).click();
    fillField(page, "Write a comment", "Unrelated.");
    findButton(page, "Comment now").click();
    assertThat(page.locator(".thread")).containsText("Unrelated.");
    page.reload();
    assertThat(page.locator("tr:has([data-new='20']) + tr .thread")).containsText("Unrelated.");
  }

  @Test
  void keepsViewedMarkUntilFileChanges() {
    Page page = openPage(fixture.reviewer(), pushChangedSource() + "/files");
    page.keyboard().press("v");
    assertThat(page.locator("#viewed-count")).hasText("1");

    git.commitFile("other.txt", "other\n", "Add another file");
    git.run("push", "origin", "HEAD:change");
    page.reload();
    assertThat(page.locator(".file.collapsed .file-path")).hasText("Fields.java");

    git.commitFile("Fields.java", CHANGED_SOURCE + "int last;\n", "Add a field");
    git.run("push", "origin", "HEAD:change");
    page.reload();
    assertThat(page.locator("#viewed-count")).hasText("0");
  }

  @Test
  void hidesRebaseBetweenRevisions() {
    String path = pushChangedSource();
    git.run("reset", "--hard", "HEAD~1");
    git.commitFile("Fields.java", "// Upstream\n" + SOURCE, "Add a header");
    git.commitFile("upstream.txt", "upstream\n", "Add a file");
    fixture.pushMain();
    git.commitFile(
        "Fields.java", "// Upstream\n" + CHANGED_SOURCE + "int last;\n", "Change fields");
    git.run("push", "--force", "origin", "HEAD:change");

    Page page = openPage(fixture.reviewer(), path + "/files");
    awaitPageLoad(page, () -> findField(page, "Old side").selectOption("1"));

    assertThat(page.locator(".changed .code")).hasText(new String[] {"int last;"});
  }

  @Test
  void showsRenamesBinariesImagesAndLineEndings() throws IOException {
    String newName = "ಕನ್ನಡ 100% a+b;#?.java";
    git.run("mv", "Fields.java", newName);
    Files.writeString(
        git.directory().resolve(newName), SOURCE.replace("field3 = 0;\n", "field3 = 0;\r\n"));
    Files.write(git.directory().resolve("data.bin"), new byte[] {1, 0, 2});
    ImageIO.write(
        new BufferedImage(12, 8, BufferedImage.TYPE_INT_RGB),
        "png",
        git.directory().resolve("logo.png").toFile());
    Page page = openPage(fixture.reviewer(), pushWorkTree() + "/files");

    assertThat(page.locator("[data-path='data.bin']")).containsText("Binary file.");
    assertThat(page.locator(".image-preview img")).hasJSProperty("naturalWidth", 12);
    assertThat(page.locator(".file").last()).containsText("Fields.java → " + newName);
    assertThat(page.locator(".code.added")).hasAttribute("data-note", "CRLF");
    followLink(page, "View the file");
    assertThat(page.locator("h1")).containsText(newName);
    assertThat(page.locator("#L3 .code")).hasText("int field3 = 0;");
  }

  @Test
  void reachesAnyFileOfThreeThousand() throws IOException {
    for (int index = 0; index < 3000; index++) {
      Path file = git.directory().resolve("module%02d/file%04d.txt".formatted(index / 50, index));
      Files.createDirectories(file.getParent());
      Files.writeString(file, ("content " + index + "\n").repeat(30));
    }
    Page page = openPage(fixture.reviewer(), pushWorkTree() + "/files");
    assertThat(page.locator(".diff-toolbar")).containsText("3,000 files");
    assertThat(page.locator(".file")).hasCount(100);

    fillField(page, "Filter files", "file2999");
    awaitPageLoad(page, () -> page.locator(".file-tree a:visible").click());

    assertThat(page.locator(".file").last().locator(".code").first()).hasText("content 2999");
    assertThat(page.locator(".file").last()).isInViewport();
  }

  @Test
  void mergesWhenReadyOnlyAfterApproval() {
    String path = pushChangedSource();
    Page author = openPage(fixture.author(), path);
    submitForm(author, "Merge when ready");
    assertThat(author.locator("#merge")).containsText("Not merged yet");

    approveReview(openPage(fixture.reviewer(), path));

    Awaitility.await()
        .atMost(TestCluster.TIMEOUT)
        .pollInSameThread()
        .until(() ->
            author.reload().ok() && author.locator("#review-state").innerText().contains("Merged"));
  }

  @Test
  void editsReviewWithoutLosingUnsentComment() {
    Page page = openPage(fixture.author(), pushChangedSource());
    fillField(page, "Add a comment", "Not *sent* yet");

    findButton(page, "Edit review").click();
    fillField(page, "Title", "Better title");
    submitForm(page, "Save");
    fillField(page, "Add labels", "backend, urgent");
    awaitPageLoad(page, () -> page.keyboard().press("Enter"));
    submitForm(page, "Remove the label urgent");
    fillField(page, "Add reviewers", "RAV");
    assertThat(page.locator("#users option")).hasAttribute("value", fixture.reviewer().login());
    submitForm(page, "Close review");
    submitForm(page, "Reopen review");
    submitForm(page, "Mark as draft");
    findButton(page, "Preview").click();

    assertThat(page.locator("h1")).containsText("Better title");
    assertThat(page.locator("#review-state")).hasText("Draft");
    assertThat(page.locator("#labels .badge")).hasText("backend");
    assertThat(page.locator(".editor-preview em")).hasText("sent");
  }

  @Test
  void mergesStackInOrder() {
    git.commitFile("first.txt", "1\n", "First step\n\nChange-Id: I" + "1".repeat(40));
    git.commitFile("second.txt", "2\n", "Second step\n\nChange-Id: I" + "2".repeat(40));
    git.run("push", "origin", "HEAD:refs/for/main");
    Page page = openPage(fixture.reviewer(), fixture.getPath("/pulls"));

    followLink(page, "First step");
    approveReview(page);
    followLink(page, "Files");
    page.getByText("Stack of 2").click();
    assertThat(page.locator(".review-stack li:last-child .badge.success"))
        .containsText(fixture.reviewer().login());
    awaitPageLoad(page, () -> page.locator(".review-stack a").first().click());
    assertThat(page.locator("main")).containsText("second.txt");
    followLink(page, "Conversation");
    approveReview(page);
    submitForm(page, "Merge 2 reviews in order");

    page.navigate(fixture.getPath("/pulls?q=is:merged"));
    assertThat(page.locator("main .title-link"))
        .hasText(new String[] {"Second step", "First step"});
  }

  private static void approveReview(Page page) {
    page.locator("#review-menu").click();
    findField(page, "Approve").check();
    submitForm(page, "Publish review");
  }

  private Page openPage(TestUser user, String path) {
    return chromium.openPage(fixture.cluster().replica(), user, path);
  }

  private String pushChangedSource() {
    git.commitFile("Fields.java", CHANGED_SOURCE, "Change a field");
    return pushReview();
  }

  private String pushWorkTree() {
    git.run("add", "--all");
    git.run("commit", "--quiet", "--message", "Change files");
    return pushReview();
  }

  private String pushReview() {
    return fixture.getPath("/pull/" + fixture.pushReview(fixture.cluster().replica(), "change"));
  }
}

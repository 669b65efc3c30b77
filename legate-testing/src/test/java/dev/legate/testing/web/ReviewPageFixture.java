package dev.legate.testing.web;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.microsoft.playwright.Page;
import dev.legate.cli.client.RestClient;
import java.nio.file.Path;
import java.util.Map;

/** A review at the replica that adds {@code lines.txt}, with five lines. */
record ReviewPageFixture(Chromium chromium, ProjectFixture project, int number, String headId) {
  static ReviewPageFixture create(Chromium chromium, Path directory) {
    ProjectFixture project = ProjectFixture.create(directory);
    project.git().commitFile("README.md", "Hello\n", "Add a README");
    project.pushMain();
    String headId = project.git().commitFile("lines.txt", "a\nb\nc\nd\ne\n", "Add lines");
    return new ReviewPageFixture(
        chromium,
        project,
        project.pushReview(project.cluster().replica(), "bangalore/change"),
        headId);
  }

  /** Opens the project's page {@code suffix} as the author, who administers the project. */
  Page openProjectPage(String suffix) {
    return chromium.openPage(
        project.cluster().replica(), project.author(), project.getPath(suffix));
  }

  Page openPage(String suffix) {
    return openProjectPage("/pull/" + number + suffix);
  }

  String getPath(String suffix) {
    return project.getPath("/pull/" + number + suffix);
  }

  RestClient api() {
    return project.cluster().replica().api(project.author());
  }

  RestClient reviewerApi() {
    return project.cluster().replica().api(project.reviewer());
  }

  /** Starts a thread as the reviewer, and returns its ID. */
  @CanIgnoreReturnValue
  long startThread(String path, int line, String body) {
    return reviewerApi()
        .post(getApiPath("/pulls/%d/comments"), Map.of("path", path, "line", line, "body", body))
        .path("id")
        .asLong();
  }

  void addRevision(String path, String content) {
    project.git().commitFile(path, content, "Change " + path);
    project.git().run("push", "origin", "HEAD:bangalore/change");
  }

  /** Returns a path of the project's API. {@code %d} in {@code suffix} is the review's number. */
  String getApiPath(String suffix) {
    return project.project().apiPath(suffix.replace("%d", Integer.toString(number)));
  }
}

package dev.legate.testing.web;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a browser and a new review. */
abstract class ReviewBrowserBase {
  @RegisterExtension static final Chromium chromium = new Chromium();

  ReviewPageFixture review;

  @BeforeEach
  void createReview(@TempDir Path directory) {
    review = ReviewPageFixture.create(chromium, directory);
  }
}

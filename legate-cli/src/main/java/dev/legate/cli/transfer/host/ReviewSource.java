package dev.legate.cli.transfer.host;

import dev.legate.server.transfer.SourceReview;
import java.util.List;
import java.util.SortedMap;
import java.util.function.IntFunction;

/** The reviews of one repository at the old host. */
public interface ReviewSource {
  /** Returns a text for each review's number that changes whenever the review does. */
  SortedMap<Integer, String> getVersions();

  /**
   * Returns a function that reads each of {@code numbers}, or throws {@link BadReviewException}.
   * Any other exception ends the import of the repository.
   */
  IntFunction<SourceReview> openBatch(List<Integer> numbers);
}

package dev.legate.core.policy;

import dev.legate.core.ProjectView;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.ProjectState;
import dev.legate.core.proto.ReviewRate;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The unused review numbers of one replica in one project.
 *
 * @param peakReviewsPerHour known only at the primary, and only once the replica has opened a
 *     review
 */
public record NumberReserve(
    long projectId,
    String site,
    int reservedCount,
    int overflowCount,
    Optional<Double> peakReviewsPerHour) {

  public static List<NumberReserve> listAll(ProjectView view) {
    ProjectState state = view.state();
    Map<String, ReviewRate> rates = StoredActivity.readActivity(view).getReviewRatesBySiteMap();
    return state.getSitesList().stream()
        .filter(site -> !site.getRetired() && !site.getName().equals(state.getPrimary()))
        .map(site ->
            new NumberReserve(
                view.projectId(),
                site.getName(),
                ReviewNumbers.countReserved(site),
                ReviewNumbers.countNumbers(site.getOverflowNumbers()),
                Optional.ofNullable(rates.get(site.getName())).map(ReviewRate::getPeakPerHour)))
        .toList();
  }

  /** Returns how long a cut can last at the peak rate before the site uses overflow numbers. */
  public Optional<Double> estimateHours() {
    return peakReviewsPerHour.map(peak -> reservedCount / peak);
  }
}

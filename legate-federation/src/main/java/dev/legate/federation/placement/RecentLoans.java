package dev.legate.federation.placement;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import dev.legate.core.proto.Change;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Tracks the loans that are so new that their request may not have used them yet. */
final class RecentLoans {
  /** A record with this many recalls or loans can be one of many records of a request. */
  private static final int MIN_BULK_SCOPE_COUNT = 100;

  private record ProjectScope(long projectId, String scope) {}

  private final Set<ProjectScope> loans;

  /** A request needs all of its loans at once, so the first must last until the last arrives. */
  private final Set<Long> bulkProjectIds;

  RecentLoans(Duration loanTimeout, Duration bulkTimeout, Ticker ticker) {
    this.loans = createExpiringSet(loanTimeout, ticker);
    this.bulkProjectIds = createExpiringSet(bulkTimeout, ticker);
  }

  /** Takes the changes of one record. */
  void observeChanges(long projectId, List<Change> changes) {
    int scopeCount = 0;
    for (Change change : changes) {
      boolean isLoan = !change.getLease().getHomeSite().isEmpty();
      if (isLoan) {
        loans.add(new ProjectScope(projectId, change.getLease().getScope()));
      }
      if (isLoan || change.hasLeaseRecalled()) {
        scopeCount++;
      }
    }
    if (scopeCount >= MIN_BULK_SCOPE_COUNT) {
      bulkProjectIds.add(projectId);
    }
  }

  /** {@code scope} must be on loan. */
  boolean isRecent(long projectId, String scope) {
    return bulkProjectIds.contains(projectId) || loans.contains(new ProjectScope(projectId, scope));
  }

  private static <T> Set<T> createExpiringSet(Duration timeout, Ticker ticker) {
    return Collections.newSetFromMap(
        CacheBuilder.newBuilder()
            .ticker(ticker)
            .expireAfterWrite(timeout)
            .<T, Boolean>build()
            .asMap());
  }
}

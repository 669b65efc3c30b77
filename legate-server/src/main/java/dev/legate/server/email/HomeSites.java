package dev.legate.server.email;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;

/** Makes this site the home of each user whose first write it sees. */
final class HomeSites {
  private static final Duration RETRY_INTERVAL = Duration.ofMinutes(1);

  private final Catalog catalog;
  private final Federation federation;
  private final Scheduler scheduler;
  private final Set<Long> attemptedUserIds =
      Collections.newSetFromMap(
          Caffeine.newBuilder().expireAfterWrite(RETRY_INTERVAL).<Long, Boolean>build().asMap());

  HomeSites(Catalog catalog, Federation federation, Scheduler scheduler) {
    this.catalog = catalog;
    this.federation = federation;
    this.scheduler = scheduler;
  }

  /** Does not wait for the primary. An assignment that fails recurs at a later write. */
  void assignIfUnset(ProjectRecord record) {
    long userId = record.getActor().getUserId();
    if (record.getWriterSite().equals(federation.site())
        && federation.isConnected(federation.primary())
        && catalog
            .view()
            .findAccount(userId)
            .filter(user -> user.getHomeSite().isEmpty() && !user.getEmail().isEmpty())
            .isPresent()
        && attemptedUserIds.add(userId)) {
      UpdateAccount.Builder update =
          UpdateAccount.newBuilder().setId(userId).setInitialHomeSite(federation.site());
      scheduler.start(
          "assign a home site",
          () ->
              catalog.execute(
                  Actor.getDefaultInstance(),
                  CatalogCommand.newBuilder().setUpdateAccount(update),
                  /* requestId= */ ""));
    }
  }
}

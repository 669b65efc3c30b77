package dev.legate.server.auth;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.federation.Federation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the answer to a revocation until a second site has it. Until then the revoked access works
 * at every replica, and would return if the primary were lost.
 */
public final class RevocationDelivery {
  private static final Logger logger = LoggerFactory.getLogger(RevocationDelivery.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** The sites that lack the current request's revocation, if no replica has it. */
  private static final ScopedValue<List<String>> LACKING_SITES = ScopedValue.newInstance();

  /** The handler of a write. */
  public interface Handler {
    void handle() throws IOException;
  }

  private RevocationDelivery() {}

  /** Runs {@code handler}, and returns all replicas if it made a revocation that none confirmed. */
  public static List<String> runRequest(Handler handler) throws IOException {
    List<String> lackingSites = new ArrayList<>();
    return ScopedValue.where(LACKING_SITES, lackingSites)
        .call(() -> {
          handler.handle();
          return lackingSites;
        });
  }

  /** Waits until any replica has the catalog's present version, if a user awaits the answer. */
  static void awaitSecondSite(Federation federation) {
    // A replica answers a forwarded command only after it has applied the record itself.
    if (!LACKING_SITES.isBound() || !federation.isPrimary()) {
      return;
    }
    List<String> replicas =
        federation.sites().stream().filter(site -> !site.equals(federation.site())).toList();
    LACKING_SITES.get().clear();
    if (!deliverToAnySite(federation, replicas.stream().filter(federation::isConnected).toList())) {
      LACKING_SITES.get().addAll(replicas);
    }
  }

  private static boolean deliverToAnySite(Federation federation, List<String> sites) {
    CompletableFuture<Boolean> delivered = new CompletableFuture<>();
    AtomicInteger failureCount = new AtomicInteger();
    for (String site : sites) {
      Thread.startVirtualThread(() -> {
        try {
          federation.synchronize(site, CATALOG_ID);
          delivered.complete(true);
        } catch (RefusedException | OutcomeUnknownException e) {
          logger.debug("A revocation is undelivered: site={}", site, e);
          if (failureCount.incrementAndGet() == sites.size()) {
            delivered.complete(false);
          }
        }
      });
    }
    return !sites.isEmpty()
        && delivered.completeOnTimeout(false, TIMEOUT.toMillis(), MILLISECONDS).join();
  }
}

package dev.legate.server.auth;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Maps;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.federation.Federation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the answer to a revocation until every site has it. The revoked access works at a site
 * that lacks it, and returns if that site is promoted.
 */
public final class RevocationDelivery {
  private static final Logger logger = LoggerFactory.getLogger(RevocationDelivery.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** The sites that lack the current request's revocation. */
  private static final ScopedValue<List<String>> LACKING_SITES = ScopedValue.newInstance();

  /** The handler of a write. */
  public interface Handler {
    void handle() throws IOException;
  }

  private RevocationDelivery() {}

  /**
   * Runs {@code handler}, and returns the sites that have not confirmed a revocation that it made.
   */
  public static List<String> runRequest(Handler handler) throws IOException {
    List<String> lackingSites = new ArrayList<>();
    return ScopedValue.where(LACKING_SITES, lackingSites)
        .call(() -> {
          handler.handle();
          return lackingSites;
        });
  }

  /**
   * Waits until every other site has this site's catalog, if a user awaits the answer.
   *
   * @param originSite wrote the revocation, and so has it
   */
  static void awaitOtherSites(Federation federation, String originSite) {
    if (!LACKING_SITES.isBound()) {
      return;
    }
    Map<String, CompletableFuture<Boolean>> deliveries = new LinkedHashMap<>();
    for (String site : federation.sites()) {
      if (!site.equals(federation.site()) && !site.equals(originSite)) {
        deliveries.put(
            site,
            CompletableFuture.supplyAsync(
                    () -> tryDeliver(federation, site), Thread::startVirtualThread)
                .completeOnTimeout(false, TIMEOUT.toMillis(), MILLISECONDS));
      }
    }
    LACKING_SITES.get().clear();
    LACKING_SITES
        .get()
        .addAll(Maps.filterValues(deliveries, delivered -> !delivered.join()).keySet());
  }

  private static boolean tryDeliver(Federation federation, String site) {
    if (!federation.isConnected(site)) {
      return false;
    }
    try {
      federation.synchronize(site, CATALOG_ID);
      return true;
    } catch (RefusedException | OutcomeUnknownException e) {
      logger.debug("A revocation is undelivered: site={}", site, e);
      return false;
    }
  }
}

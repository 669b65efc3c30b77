package dev.legate.server.review;

import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import java.util.List;

/**
 * Delays the answer to a write that blocks a merge until every site that could merge has it. A
 * merge to an unprotected branch does not collect the writes of other sites, and a retarget or a
 * handoff can give it to any of them.
 */
final class BlockerDelivery {
  private final ReviewStore store;
  private final Federation federation;

  BlockerDelivery(ReviewStore store, Federation federation) {
    this.store = store;
    this.federation = federation;
  }

  /**
   * Returns once each site that can write the project has this site's writes to the review, or is
   * disconnected or detached. The write has taken effect here, so no failure is a refusal.
   *
   * @param description names the write in a message to its user
   */
  void awaitWriters(long projectId, int number, String description) {
    List<String> sites =
        store.readResult(projectId, snapshot -> federation.listWriters(snapshot.project())).stream()
            .filter(site -> !site.equals(federation.site()) && isAvailable(site))
            .toList();
    Parallel.runAll(sites, site -> awaitSite(site, projectId, number, description));
  }

  /** A detached site accepts no records, and merges nothing until a rejoin has brought them. */
  private boolean isAvailable(String site) {
    return federation.isConnected(site) && !federation.isDetached(site);
  }

  private void awaitSite(String site, long projectId, int number, String description) {
    try {
      federation.synchronize(site, projectId, Scopes.ofReview(number));
    } catch (RefusedException | OutcomeUnknownException e) {
      // The primary, which relays between replicas, can notice a cut first.
      boolean disconnected =
          !isAvailable(site)
              || (e instanceof RefusedException refused
                  && refused.getCode() == Code.SITE_DISCONNECTED);
      if (!disconnected) {
        throw new OutcomeUnknownException(
            "%s is saved at %s, but %s, which can merge review #%d, has not confirmed it yet"
                .formatted(description, federation.site(), site, number),
            e);
      }
    }
  }
}

package dev.legate.server.review;

import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Scopes;
import dev.legate.core.review.Reviews;
import dev.legate.federation.Federation;

/**
 * Delays the answer to a write that blocks a merge until the site that would merge has it. A merge
 * to an unprotected branch does not collect the writes of other sites.
 */
final class BlockerDelivery {
  private final ReviewStore store;
  private final Federation federation;

  BlockerDelivery(ReviewStore store, Federation federation) {
    this.store = store;
    this.federation = federation;
  }

  /**
   * Returns once the owner of the review's target has this site's writes to the review, or is
   * disconnected. The write has taken effect here, so no failure is a refusal.
   *
   * @param description names the write in a message to its user
   */
  void awaitTargetOwner(long projectId, int number, String description) {
    String owner =
        store.readResult(
            projectId,
            snapshot ->
                snapshot
                    .project()
                    .leases()
                    .getOwner(Reviews.getTargetRef(snapshot.reviews().getReview(number))));
    if (owner.equals(federation.site()) || !federation.isConnected(owner)) {
      return;
    }
    try {
      federation.synchronize(owner, projectId, Scopes.ofReview(number));
    } catch (RefusedException | OutcomeUnknownException e) {
      if (federation.isConnected(owner)) {
        throw new OutcomeUnknownException(
            "%s is saved at %s, but %s, which merges review #%d, has not confirmed it yet"
                .formatted(description, federation.site(), owner, number),
            e);
      }
    }
  }
}

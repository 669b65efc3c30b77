package dev.legate.core.lease;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.RefState;
import dev.legate.core.ref.Protection;
import java.util.Collections;

/**
 * Decides whether a forwarded push takes the branch's lease back with its reply. The lease row is
 * part of the push's own record, so no push waits for a handoff.
 */
public final class Handoff {
  private static final int MINIMUM_WRITE_COUNT = 3;
  private static final double MAJORITY = 0.75;
  private static final int MAX_BACKOFF_EXPONENT = 6;

  /** A lease held this many times longer than required forgets its earlier handoffs. */
  private static final int STABLE_TENURE_FACTOR = 8;

  private Handoff() {}

  /** Runs after the write; {@code previous} is the branch's state before it. */
  public static void moveLeaseIfDue(CommandContext context, RefState previous) {
    HandoffPolicy policy = context.command().getForwarding().getHandoffPolicy();
    String name = previous.getName();
    String writer = context.writerSite();
    if (policy.getMode() == HandoffPolicy.Mode.NEVER || !canMove(context.view(), name, writer)) {
      return;
    }
    Lease lease = context.view().leases().findLongestMatch(name);
    long tenureMillis = getAgeMillis(context, lease.getSinceMillis());
    long requiredTenureMillis =
        policy.getMinimumTenureMillis() << Math.min(lease.getHandoffCount(), MAX_BACKOFF_EXPONENT);
    boolean unused =
        previous.getObjectId().isEmpty()
            || getAgeMillis(context, previous.getUpdatedAtMillis()) >= policy.getIdleMillis();
    boolean due =
        context
            .view()
            .leases()
            .findPin(name)
            .map(pin -> pin.getSite().equals(writer))
            .orElseGet(() ->
                policy.getMode() == HandoffPolicy.Mode.ALWAYS
                    || unused
                    || (tenureMillis >= requiredTenureMillis
                        && hasMajority(context.view().refs().getState(name), writer)));
    if (due) {
      boolean stable = unused || tenureMillis >= requiredTenureMillis * STABLE_TENURE_FACTOR;
      // A replica releases only to the primary, which passes the lease on as it returns a loan.
      String nextSite = context.view().isPrimary() ? writer : context.view().state().getPrimary();
      LeaseRows.setRow(
          context,
          Lease.newBuilder()
              .setScope(name)
              .setSite(nextSite)
              .setHomeSite(nextSite.equals(writer) ? "" : writer)
              .setHandoffCount(stable ? 0 : lease.getHandoffCount() + 1));
    }
  }

  /**
   * Makes a renamed branch belong to the site that it belonged to, whichever of its two names is on
   * loan. A pin or a protection rule decides for itself where {@code newName} belongs.
   */
  public static void keepHomeSite(CommandContext context, String oldName, String newName) {
    LeaseView leases = context.view().leases();
    String homeSite = leases.findLoan(oldName).map(Lease::getHomeSite).orElse("");
    if (!homeSite.equals(leases.findLoan(newName).map(Lease::getHomeSite).orElse(""))
        && !leases.hasStoredPin(newName)
        && Protection.findPatternBlockingGrant(context.view(), newName).isEmpty()) {
      LeaseRows.setBranchRow(context, newName, homeSite, leases.findLongestMatch(newName));
    }
  }

  /** A time far in the future stems from a wrong clock, and must not hold a lease until then. */
  private static long getAgeMillis(CommandContext context, long timeMillis) {
    return Math.abs(context.timeMillis() - timeMillis);
  }

  private static boolean canMove(ProjectView view, String name, String writer) {
    boolean isToPrimary = writer.equals(view.state().getPrimary());
    boolean reachable =
        isToPrimary || view.findSite(writer).filter(site -> !site.getRetired()).isPresent();
    return reachable
        && !writer.equals(view.site())
        && view.refs().find(name).isPresent()
        // A site that returns expects to find its pinned branches at the primary.
        && (isToPrimary
            || view.leases().findPin(name).isPresent()
            || !view.leases().hasStoredPin(name))
        && Protection.findPatternBlockingGrant(view, name).isEmpty();
  }

  private static boolean hasMajority(RefState ref, String site) {
    int writeCount = Collections.frequency(ref.getRecentWriterSitesList(), site);
    return writeCount >= MINIMUM_WRITE_COUNT
        && writeCount >= MAJORITY * ref.getRecentWriterSitesCount();
  }
}

package dev.legate.core.lease;

import static dev.legate.core.InvariantViolationException.checkInvariant;

import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.Key;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;

/** Emits and applies the changes of the lease table. */
public final class LeaseRows {
  private LeaseRows() {}

  /** Sets the row of a scope that this site owns, or the first row of a review. */
  public static void setRow(CommandContext context, String scope, String site) {
    setRow(context, Lease.newBuilder().setScope(scope).setSite(site));
  }

  /**
   * Gives a new branch a permanent row, without which it would move with an enclosing scope. {@code
   * homeSite} is empty unless the name is on loan, and {@code current} is the name's longest match.
   */
  public static void setBranchRow(
      CommandContext context, String name, String homeSite, Lease current) {
    replaceRow(
        context,
        Lease.newBuilder().setScope(name).setSite(context.site()).setHomeSite(homeSite),
        current);
  }

  static void setRow(CommandContext context, Lease.Builder row) {
    replaceRow(context, row, context.view().leases().findLongestMatch(row.getScope()));
  }

  private static void replaceRow(CommandContext context, Lease.Builder row, Lease current) {
    long epoch = current.getEpoch() + 1;
    context.emit(
        Change.newBuilder()
            .setLease(
                row.setEpoch(epoch)
                    .setSinceMillis(context.timeMillis())
                    .setHolder(selectHolder(context.view(), row.getSite()))));
  }

  /** Makes a row of the primary name its site or its role, and changes no owner. */
  public static void replaceHolder(CommandContext context, Lease row, Lease.Holder holder) {
    context.emit(
        Change.newBuilder()
            .setLease(
                row.toBuilder().setEpoch(row.getEpoch() + 1).setHolder(holder).clearClaimed()));
  }

  /** The origin decides this, because a release can cross a promotion. */
  static Lease.Holder selectHolder(ProjectView view, String site) {
    return site.equals(view.state().getPrimary()) ? Lease.Holder.ROLE : Lease.Holder.SITE;
  }

  public static void apply(ChangeContext context, Lease row) {
    ProjectView view = context.view();
    String origin = context.record().getOrigin();
    String primary = view.state().getPrimary();
    // A claim is independent of the enclosing rows, which may move at the same time.
    Lease current =
        row.getClaimed()
            ? view.leases().findRow(row.getScope()).orElse(Lease.getDefaultInstance())
            : view.leases().findLongestMatch(row.getScope());
    // A review's number is unique, so only the site that creates or detaches it sets its first row.
    boolean firstRow =
        (row.getClaimed() || Scopes.isReview(row.getScope())) && current.getScope().isEmpty();

    // Before format 5, the primary could reserve a scope while a replica claimed an enclosing one.
    boolean uncheckedReservation =
        context.record().getFormatVersion() < 5
            && origin.equals(primary)
            && row.getSite().equals(primary)
            && !current.getScope().equals(row.getScope())
            && context.record().getChangesList().stream().anyMatch(Change::hasProtection);
    checkInvariant(
        current.getSite().equals(origin) || firstRow || uncheckedReservation,
        "%s set the lease of %s, which %s owns",
        origin,
        row.getScope(),
        current.getSite());
    checkInvariant(
        row.getEpoch() == current.getEpoch() + 1 || uncheckedReservation,
        "epoch %d of %s does not follow epoch %d",
        row.getEpoch(),
        row.getScope(),
        current.getEpoch());
    checkInvariant(
        origin.equals(primary) || row.getSite().equals(origin) || view.leases().namesRole(row),
        "replica %s granted %s to %s",
        origin,
        row.getScope(),
        row.getSite());
    Key key = Key.of(row.getScope());
    if (row.getDeleted()) {
      checkInvariant(
          current.getTemporary() && current.getScope().equals(row.getScope()),
          "%s deleted the row of %s, which is not temporary",
          origin,
          row.getScope());
      deleteRow(context, row.getScope());
      context.updateCounters(state -> state.setDeletedLeaseCount(state.getDeletedLeaseCount() + 1));
      return;
    }
    context.tables().put(LeaseView.ROWS, key, row);
    if (isIndexedAsLoan(row)) {
      context.tables().put(LeaseView.LOANS, key, row.getScope());
    } else if (isIndexedAsLoan(current)) {
      context.tables().delete(LeaseView.LOANS, key);
    }
  }

  static boolean isIndexedAsLoan(Lease row) {
    return !row.getHomeSite().isEmpty() || row.getTemporary();
  }

  /** Removes the row of a review that follows its source branch's lease again. */
  public static void deleteReviewRow(ChangeContext context, int number) {
    deleteRow(context, Scopes.ofReview(number));
  }

  private static void deleteRow(ChangeContext context, String scope) {
    Key key = Key.of(scope);
    context.tables().delete(LeaseView.ROWS, key);
    context.tables().delete(LeaseView.LOANS, key);
  }

  public static void applyPin(ChangeContext context, LeasePin pin) {
    context.checkFromPrimary("a lease pin");
    if (pin.getSite().isEmpty()) {
      context.tables().delete(LeaseView.PINS, Key.of(pin.getScope()));
    } else {
      context.tables().put(LeaseView.PINS, Key.of(pin.getScope()), pin);
    }
  }
}

package dev.legate.core.stream;

import static dev.legate.core.InvariantViolationException.checkInvariant;

import dev.legate.core.ChangeAppliers;
import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.FormatVersion;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.lease.Leases;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.core.review.LateVotes;
import dev.legate.core.site.Membership;
import dev.legate.core.site.Retirement;
import dev.legate.core.status.MissedStatuses;
import java.util.List;

/**
 * Applies one record from a peer. The cursor advances in the same commit as the record's effects,
 * which turns at-least-once delivery into an exactly-once effect.
 */
public final class RecordReceiver {
  private final ApplyRecord delivery;
  private final ProjectRecord record;
  private final ChangeContext context;
  private final ProjectView view;

  /** The record's changes, except those that were applied ahead of the stream. */
  private final List<Change> changes;

  public RecordReceiver(MutableTables tables, String site, ApplyRecord delivery) {
    this.delivery = delivery;
    this.record = LoggedRecord.decode(delivery.getEncodedRecord());
    this.context = new ChangeContext(tables, site, record, ChangeAppliers::apply);
    this.view = context.view();
    this.changes = EarlyRecords.listRemainingChanges(view, record, delivery.getEncodedRecord());
  }

  public ProjectRecord record() {
    return record;
  }

  public void rescue(CommandContext rescue) {
    Retirement.rescue(
        context.tables(), rescue, record.toBuilder().clearChanges().addAllChanges(changes).build());
  }

  public boolean isDuplicate() {
    view.log().requireRunning();
    if (!VersionVectors.covers(Retirement.getReceived(view), record)) {
      return false;
    }
    checkInvariant(
        !view.log().hasOtherRecordAt(record, delivery.getEncodedRecord()),
        "%s was rolled back: it wrote two different records numbered %d",
        record.getOrigin(),
        record.getSequence());
    return true;
  }

  /** Refuses a record that cannot be applied yet, and faults on one that never can. */
  public void requireApplicable() {
    String origin = record.getOrigin();
    if (record.getFormatVersion() > FormatVersion.CURRENT) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "the record has format version %d; upgrade %s, which reads up to %d"
              .formatted(record.getFormatVersion(), view.site(), FormatVersion.CURRENT));
    }
    checkInvariant(
        record.getProjectId() == view.projectId(),
        "a record of project %d was sent to project %d",
        record.getProjectId(),
        view.projectId());
    if (!delivery.getRecovering()
        && !EarlyRecords.isAuthorizedSender(view, delivery.getSender(), record)) {
      throw new RefusedException(
          Code.STREAM_GAP,
          "%s does not accept records of %s from %s"
              .formatted(view.site(), origin, delivery.getSender()));
    }
    LogState log = view.log().state();
    boolean dependenciesApplied = VersionVectors.coversDependencies(log.getApplied(), record);
    if (record.getSequence() != VersionVectors.getSequence(Retirement.getReceived(view), origin) + 1
        || log.getNextSnapshotChunk() > 0
        // A rescue writes a record of this site, which must wait for the end of a recovery.
        || (isFromRetiredSite()
            ? delivery.getRecovering() || !view.isPrimary()
            : !dependenciesApplied)) {
      throw new RefusedException(
          Code.STREAM_GAP,
          "record %d of %s arrived before records that it depends on"
              .formatted(record.getSequence(), origin));
    }
  }

  public boolean isFromRetiredSite() {
    return view.findSite(record.getOrigin()).filter(SiteState::getRetired).isPresent();
  }

  public LoggedRecord apply(ObjectPayload payload, ArrivalStamp arrival) {
    checkInvariant(
        record
            .getPreviousHash()
            .equals(VersionVectors.getHead(view.log().getApplied(), record.getOrigin()).getHash()),
        "%s was rolled back: its record %d breaks the hash chain",
        record.getOrigin(),
        record.getSequence());
    if (changes.size() < record.getChangesCount()) {
      EarlyRecords.deleteMarker(context.tables(), delivery.getEncodedRecord());
    }
    try {
      changes.forEach(context::apply);
    } catch (RefusedException e) {
      // The origin has acknowledged the record, so a receiver has no right to refuse it.
      throw new IllegalStateException(e.getMessage(), e);
    }
    if (delivery.getRecovering()) {
      MissedStatuses.deferMerges(context, changes);
    }
    return new LogWriter(context.tables(), view.site())
        .append(record, delivery.getEncodedRecord(), payload, delivery.getSender(), arrival);
  }

  /** Returns whether the applied record may ask this site for a record of its own. */
  public boolean needsResponse() {
    return !delivery.getRecovering()
        && view.findSite(view.site()).filter(site -> !site.getRetired()).isPresent()
        && record.getChangesList().stream()
            .anyMatch(change ->
                change.hasLeaseRecalled()
                    || change.hasSite()
                    || MissedStatuses.isMerge(change)
                    || LateVotes.isVote(change));
  }

  /** Answers the record in the commit that applies it, so that no answer is forgotten. */
  public void respond(CommandContext response) {
    respondToChanges(response, changes);
    Membership.confirmClosed(response);
  }

  /** The part of a response that is due when {@code changes} apply, early or in their stream. */
  public static void respondToChanges(CommandContext response, List<Change> changes) {
    LateVotes.notifyVoters(response, changes);
    Leases.answerRecalls(response, changes);
    MissedStatuses.flagMerges(response, changes);
  }
}

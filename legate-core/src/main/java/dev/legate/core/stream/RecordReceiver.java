package dev.legate.core.stream;

import static dev.legate.core.InvariantViolationException.checkInvariant;

import dev.legate.core.ChangeAppliers;
import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.Formats;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.lease.Leases;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.review.vote.LateVotes;
import dev.legate.core.site.Membership;
import dev.legate.core.site.Subscribers;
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

  public boolean isDuplicate() {
    view.log().requireRunning();
    if (!VersionVectors.covers(view.log().getApplied(), record)) {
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
  public void requireApplicable(Command command) {
    String origin = record.getOrigin();
    int acceptedVersion = Formats.getAcceptedVersion(command);
    if (record.getFormatVersion() > acceptedVersion) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "the record has format version %d; upgrade %s, which reads up to %d"
              .formatted(record.getFormatVersion(), view.site(), acceptedVersion));
    }
    checkInvariant(
        record.getProjectId() == view.projectId(),
        "a record of project %d was sent to project %d",
        record.getProjectId(),
        view.projectId());
    if (Senders.bringsForeignProject(view, command, delivery.getSender())
        || (!Senders.mayDeliver(view, Senders.getSender(command, delivery.getSender()), record)
            && !Senders.bringsHandover(view, command, delivery.getSender()))) {
      throw new RefusedException(
          Code.STREAM_GAP,
          "%s does not accept records of %s from %s"
              .formatted(view.site(), origin, delivery.getSender()));
    }
    LogState log = view.log().state();
    if (!VersionVectors.covers(log.getApplied(), origin, record.getSequence() - 1)
        || log.getNextSnapshotChunk() > 0
        || !VersionVectors.coversDependencies(log.getApplied(), record)) {
      throw new RefusedException(
          Code.STREAM_GAP,
          "record %d of %s arrived before records that it depends on"
              .formatted(record.getSequence(), origin));
    }
    if (Senders.sealsAppliedRecords(view, record)) {
      throw new RefusedException(
          Code.STREAM_GAP,
          "record %d of %s seals a stream of which %s has applied more"
              .formatted(record.getSequence(), origin, view.site()));
    }
    if (Senders.isOrphan(view, record)) {
      throw new RefusedException(
          Code.STREAM_GAP,
          "record %d of %s is beyond the seal of its stream"
              .formatted(record.getSequence(), origin));
    }
  }

  public LoggedRecord apply(ObjectPayload payload, ArrivalStamp arrival) {
    checkInvariant(
        record
            .getPreviousHash()
            .equals(
                VersionVectors.getHead(view.log().getApplied(), Streams.getName(record)).getHash()),
        "%s was rolled back: its record %d breaks the hash chain",
        record.getOrigin(),
        record.getSequence());
    // Only the changes of numbers remain of a record that was applied early, and may be all.
    if (changes.stream().allMatch(Change::hasNumbers)) {
      EarlyRecords.deleteMarker(context.tables(), delivery.getEncodedRecord());
    }
    try {
      changes.forEach(context::apply);
    } catch (RefusedException e) {
      // The origin has acknowledged the record, so a receiver has no right to refuse it.
      throw new IllegalStateException(e.getMessage(), e);
    }
    if (view.exists() && !view.isAdmitted()) {
      MissedStatuses.deferMerges(context, changes);
    }
    return new LogWriter(context.tables(), view.site())
        .append(record, delivery.getEncodedRecord(), payload, delivery.getSender(), arrival);
  }

  /** Returns whether the applied record may ask this site for a record of its own. */
  public boolean needsResponse() {
    return view.mayRespond()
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
    if (changes.stream().anyMatch(change -> change.getSite().hasAdmitted())) {
      MissedStatuses.flagDeferredMerges(response.tables(), response);
    }
    Membership.confirmClosed(response);
    Subscribers.answerClosingRecords(response);
  }

  /** The part of a response that is due when {@code changes} apply, early or in their stream. */
  public static void respondToChanges(CommandContext response, List<Change> changes) {
    LateVotes.notifyVoters(response, changes);
    Leases.answerRecalls(response, changes);
    MissedStatuses.flagMerges(response, changes);
  }
}

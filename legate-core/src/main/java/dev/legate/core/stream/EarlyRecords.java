package dev.legate.core.stream;

import static dev.legate.core.stream.EarlyAcknowledgements.APPLIED_EARLY;

import com.google.protobuf.ByteString;
import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.Formats;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.proto.ApplyEarly;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.VersionVector;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Applies a peer's records ahead of their stream, so that a waiting user does not wait for the rest
 * of the project's backlog. {@link Dependencies} decides which records may go.
 *
 * <p>The receiver embeds them in a record of its own. So its later records still depend only on its
 * version vector, and relaying, snapshots and recovery need to know nothing of this.
 */
public final class EarlyRecords {
  private EarlyRecords() {}

  public static void handle(CommandContext context, ApplyEarly command) {
    ProjectView view = context.view();
    view.log().requireRunning();
    String sender = context.writerSite();
    context.requireSite(sender);
    if (!VersionVectors.covers(view.log().getApplied(), command.getAfter())
        || !command.getEncodedPrerequisitesList().stream()
            .allMatch(encoded -> isApplied(view, encoded))) {
      throw new RefusedException(
          Code.STREAM_GAP,
          "%s lacks records that %s took for applied".formatted(view.site(), sender));
    }
    for (ByteString encoded : command.getEncodedRecordsList()) {
      ProjectRecord record = LoggedRecord.decode(encoded);
      if (view.isFenced()
          || !Senders.mayDeliver(view, Senders.getSender(context.command(), sender), record)
          || (Senders.isOrphan(view, record) && !isApplied(view, encoded))
          || view.log().hasOtherRecordAt(record, encoded)
          || record.getProjectId() != view.projectId()
          || record.getFormatVersion() > Formats.getAcceptedVersion(context.command())) {
        throw new RefusedException(
            Code.STREAM_GAP,
            "record %d of %s must arrive in its stream"
                .formatted(record.getSequence(), record.getOrigin()));
      }
      if (!isApplied(view, encoded)) {
        context.emit(Change.newBuilder().setEarlyRecord(encoded));
      }
    }
  }

  public static void apply(ChangeContext context, ByteString encoded) {
    if (isApplied(context.view(), encoded)) {
      return;
    }
    ProjectRecord record = LoggedRecord.decode(encoded);
    ChangeContext embedded = context.withRecord(record);
    record.getChangesList().stream()
        .filter(change -> !change.hasNumbers())
        .forEach(embedded::apply);
    context.tables().put(APPLIED_EARLY, createKey(encoded), record.getSequence());
  }

  /** Returns the records that were applied early and that their stream has yet to reach. */
  public static Set<ProjectRecord> listPending(ProjectView view) {
    int count = view.tables().list(APPLIED_EARLY, Key.EMPTY).size();
    VersionVector applied = view.log().getApplied();
    Set<ProjectRecord> pending = new LinkedHashSet<>();
    view.log()
        .scanBackward(
            Long.MAX_VALUE,
            logged -> {
              Records.flatten(logged.record())
                  .filter(record -> !VersionVectors.covers(applied, record))
                  .forEach(pending::add);
              return pending.size() < count;
            });
    return pending;
  }

  /**
   * Returns {@code record}, and the records in it that their stream has not delivered. A sealed
   * stream never does.
   */
  public static List<ProjectRecord> listWithUndelivered(ProjectView view, ProjectRecord record) {
    List<ProjectRecord> records = new ArrayList<>(List.of(record));
    for (Change change : record.getChangesList()) {
      if (change.hasEarlyRecord()
          && view.tables().find(APPLIED_EARLY, createKey(change.getEarlyRecord())).isPresent()) {
        records.addAll(listWithUndelivered(view, LoggedRecord.decode(change.getEarlyRecord())));
      }
    }
    return records;
  }

  /** Returns the changes that remain to be applied when a record's stream reaches it. */
  static List<Change> listRemainingChanges(
      ProjectView view, ProjectRecord record, ByteString encoded) {
    return view.tables().find(APPLIED_EARLY, createKey(encoded)).isPresent()
        ? record.getChangesList().stream().filter(Change::hasNumbers).toList()
        : record.getChangesList();
  }

  static void deleteMarker(MutableTables tables, ByteString encoded) {
    tables.delete(APPLIED_EARLY, createKey(encoded));
  }

  /** Returns whether the record with this hexadecimal hash was applied ahead of its stream. */
  public static boolean wasAppliedEarly(ProjectView view, String hash) {
    return view.tables().find(APPLIED_EARLY, Key.of(hash)).isPresent();
  }

  private static boolean isApplied(ProjectView view, ByteString encoded) {
    return VersionVectors.covers(view.log().getApplied(), LoggedRecord.decode(encoded))
        || view.tables().find(APPLIED_EARLY, createKey(encoded)).isPresent();
  }

  private static Key createKey(ByteString encoded) {
    return Key.of(HexFormat.of().formatHex(LoggedRecord.computeHash(encoded).toByteArray()));
  }
}

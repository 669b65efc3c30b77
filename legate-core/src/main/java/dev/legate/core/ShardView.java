package dev.legate.core;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.RequestExpiry;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.proto.TrimLog;
import java.util.List;
import java.util.stream.Stream;

/** Indexes of a shard's projects that need attention, so that nothing scans all projects. */
public final class ShardView {
  /** The pseudo project that holds shard-wide tables. */
  public static final long SHARD_TABLES_ID = Long.MAX_VALUE;

  /** Keyed by (peer, project ID). */
  public static final Table<Long> PENDING_PROJECTS = Table.ofLongs(0x90);

  public static final Table<Long> STOPPED_PROJECTS = Table.ofLongs(0x91);

  /** Keyed by (time of the oldest retained payload, project ID). */
  public static final Table<Long> OLDEST_PAYLOADS = Table.ofLongs(0x92);

  /** Keyed by (time of the oldest retained record, project ID). */
  public static final Table<Long> OLDEST_RECORDS = Table.ofLongs(0x93);

  /** Keyed by (expiry time, project ID, key in the request table). */
  public static final Table<RequestExpiry> REQUEST_EXPIRIES =
      Table.ofMessages(0x95, RequestExpiry.parser());

  /** Keyed by (project ID, retired site, sequence number, rescue ref). */
  public static final Table<RescueNotice> QUEUED_RESCUE_NOTICES =
      Table.ofMessages(0x9a, RescueNotice.parser());

  private final Tables tables;

  public ShardView(KeyValueReader reader) {
    this.tables = new Tables(reader, SHARD_TABLES_ID);
  }

  /** Returns the IDs of projects with records that {@code peer} has not acknowledged. */
  public List<Long> listPendingProjects(String peer) {
    return tables.list(PENDING_PROJECTS, Key.of(peer));
  }

  /** Returns the IDs of projects with records that any peer has not acknowledged. */
  public List<Long> listPendingProjects() {
    return tables.list(PENDING_PROJECTS, Key.EMPTY).stream().distinct().toList();
  }

  /** Returns the first rescue notices that have yet to be copied to the catalog. */
  public List<RescueNotice> listQueuedRescueNotices(int limit) {
    return tables.listRange(
        QUEUED_RESCUE_NOTICES, Key.EMPTY, Key.EMPTY, ScanOrder.ASCENDING, limit);
  }

  /** Returns the first rows of the request tables that expire by {@code nowMillis}. */
  public List<RequestExpiry> listExpiredRequests(long nowMillis, int limit) {
    return tables.listRange(
        REQUEST_EXPIRIES, Key.EMPTY, Key.of(nowMillis), ScanOrder.ASCENDING, limit);
  }

  /** Returns the IDs of projects with a stream fault. */
  public List<Long> listStoppedProjects() {
    return tables.list(STOPPED_PROJECTS, Key.EMPTY);
  }

  /**
   * Returns the IDs of projects whose log holds something older than the cutoffs in {@code trim}.
   */
  public List<Long> listTrimmableProjects(TrimLog trim) {
    return Stream.of(
            listOlderThan(OLDEST_PAYLOADS, trim.getPayloadsBeforeMillis()),
            listOlderThan(OLDEST_RECORDS, trim.getRecordsBeforeMillis()),
            listWithInvalidTime(OLDEST_PAYLOADS, trim),
            listWithInvalidTime(OLDEST_RECORDS, trim))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private List<Long> listOlderThan(Table<Long> index, long timeMillis) {
    return timeMillis <= 0
        ? List.of()
        : tables.listRange(
            index, Key.EMPTY, Key.of(timeMillis - 1), ScanOrder.ASCENDING, Integer.MAX_VALUE);
  }

  private List<Long> listWithInvalidTime(Table<Long> index, TrimLog trim) {
    return trim.hasMaxValidMillis()
        ? tables.listRange(
            index,
            Key.of(trim.getMaxValidMillis() + 1),
            Key.EMPTY,
            ScanOrder.ASCENDING,
            Integer.MAX_VALUE)
        : List.of();
  }
}

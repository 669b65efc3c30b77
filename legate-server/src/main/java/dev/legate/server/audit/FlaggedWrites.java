package dev.legate.server.audit;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.legate.core.LocalEntries;
import dev.legate.core.LocalView;
import dev.legate.core.Messages;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.LocalMutation;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteMethod;
import dev.legate.server.audit.proto.FlaggedWrite;
import dev.legate.server.audit.proto.FlaggedWritePage;
import dev.legate.server.audit.proto.FlaggedWriteQuery;
import dev.legate.server.auth.Catalog;
import dev.legate.server.http.Json;
import java.io.UncheckedIOException;
import java.time.Clock;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The primary's index of the writes after a revocation, stored with its copy of the catalog. */
final class FlaggedWrites {
  private static final SiteMethod<FlaggedWriteQuery, FlaggedWritePage> LIST =
      new SiteMethod<>("audit.listFlagged", FlaggedWriteQuery.parser(), FlaggedWritePage.parser());
  private static final String WRITE_PREFIX = "audit/flagged/";
  private static final String COUNT_KEY = "audit/flagged-count";
  private static final String TRIMMED_COUNT_KEY = "audit/flagged-trimmed";
  private static final String CHECKED_PREFIX = "audit/checked/";
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_TRIMMED_PER_STEP = 1000;

  private final Catalog catalog;
  private final Federation federation;
  private final Duration retention;
  private final Clock clock;
  private final InstantSource retentionClock;

  FlaggedWrites(
      Catalog catalog,
      Federation federation,
      Duration retention,
      Clock clock,
      InstantSource retentionClock) {
    this.catalog = catalog;
    this.federation = federation;
    this.retention = retention;
    this.clock = clock;
    this.retentionClock = retentionClock;
    federation.register(LIST, (_, _, query) -> readPage(catalog.syncLocal(), query));
  }

  /** Asks the primary, because only it knows every revocation when a record arrives. */
  AuditLog.Page listEntries(Actor caller, AuditLog.Query query) {
    FlaggedWritePage page =
        federation.call(
            federation.primary(),
            CATALOG_ID,
            LIST,
            FlaggedWriteQuery.newBuilder()
                .setBefore(query.start().before())
                .setActor(query.actor())
                .setLimit(query.limit())
                .build());
    catalog.requireUnrevoked(caller);
    return new AuditLog.Page(
        page.getWritesList().stream().map(this::toEntry).toList(),
        Optional.of(new AuditLog.Start(page.getNextBefore(), 0)).filter(next -> next.before() > 1));
  }

  /** Returns the position in the project's log through which the index is complete. */
  long getCheckedPosition(long projectId) {
    return LocalEntries.readCounter(catalog.local(), CHECKED_PREFIX + projectId);
  }

  /** Adds {@code writes}, or refuses if the checked position is no longer {@code oldPosition}. */
  void appendWrites(long projectId, long oldPosition, long newPosition, List<FlaggedWrite> writes) {
    long oldCount = LocalEntries.readCounter(catalog.syncLocal(), COUNT_KEY);
    long count = oldCount;
    List<LocalMutation> mutations = new ArrayList<>();
    for (FlaggedWrite write : writes) {
      ByteString value =
          write.toBuilder()
              .setPosition(++count)
              .setDetectedAtMillis(clock.millis())
              .build()
              .toByteString();
      mutations.add(LocalEntries.putValue(WRITE_PREFIX + count, value).build());
    }
    if (count > oldCount) {
      mutations.add(LocalEntries.replaceCounter(COUNT_KEY, oldCount, count));
    }
    mutations.add(
        LocalEntries.replaceCounter(CHECKED_PREFIX + projectId, oldPosition, newPosition));
    catalog.writeLocal(mutations);
  }

  /** Removes a bounded number of the writes that were detected before the retention period. */
  void trimExpiredWrites() {
    List<LocalMutation> mutations =
        planTrim(catalog.local(), retentionClock.millis() - retention.toMillis());
    if (!mutations.isEmpty()) {
      catalog.writeLocal(mutations);
    }
  }

  static List<LocalMutation> planTrim(LocalView local, long oldestMillis) {
    long oldCount = LocalEntries.readCounter(local, TRIMMED_COUNT_KEY);
    List<LocalMutation> mutations =
        LongStream.rangeClosed(oldCount + 1, oldCount + MAX_TRIMMED_PER_STEP)
            .takeWhile(position ->
                findWrite(local, position)
                    .filter(write -> write.getDetectedAtMillis() < oldestMillis)
                    .isPresent())
            .mapToObj(position -> LocalEntries.deleteKey(WRITE_PREFIX + position))
            .collect(Collectors.toCollection(ArrayList::new));
    if (!mutations.isEmpty()) {
      mutations.add(
          LocalEntries.replaceCounter(TRIMMED_COUNT_KEY, oldCount, oldCount + mutations.size()));
    }
    return mutations;
  }

  private static Optional<FlaggedWrite> findWrite(LocalView local, long position) {
    return local
        .find(WRITE_PREFIX + position)
        .map(value -> Messages.parse(FlaggedWrite.parser(), value));
  }

  static FlaggedWritePage readPage(LocalView local, FlaggedWriteQuery query) {
    FlaggedWritePage.Builder page = FlaggedWritePage.newBuilder();
    long position =
        Math.clamp(query.getBefore(), 1, LocalEntries.readCounter(local, COUNT_KEY) + 1);
    int byteCount = 0;
    while (position > 1 && page.getWritesCount() < query.getLimit() && byteCount < MAX_PAGE_BYTES) {
      position--;
      FlaggedWrite write = findWrite(local, position).orElse(null);
      if (write == null) {
        return page.setNextBefore(1).build();
      }
      if (query.getActor().isEmpty() || query.getActor().equalsIgnoreCase(write.getActor())) {
        page.addWrites(write);
        byteCount += write.getSerializedSize();
      }
    }
    return page.setNextBefore(position).build();
  }

  private ObjectNode toEntry(FlaggedWrite write) {
    try {
      return Json.MAPPER
          .readValue(write.getEntry(), ObjectNode.class)
          .put("position", write.getPosition())
          .put(
              "project",
              catalog
                  .findInSite(view -> view.findProject(write.getProjectId()))
                  .map(CatalogNames::formatFullName)
                  .orElse(null));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}

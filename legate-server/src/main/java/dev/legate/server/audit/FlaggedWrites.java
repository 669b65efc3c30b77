package dev.legate.server.audit;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.legate.core.LocalEntries;
import dev.legate.core.LocalView;
import dev.legate.core.Messages;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.LocalMutation;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteMethod;
import dev.legate.server.audit.proto.FlaggedWrite;
import dev.legate.server.audit.proto.FlaggedWritePage;
import dev.legate.server.audit.proto.FlaggedWriteQuery;
import dev.legate.server.auth.Catalog;
import dev.legate.server.http.Json;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The primary's index of the writes after a revocation, stored with its copy of the catalog. */
final class FlaggedWrites {
  private static final SiteMethod<FlaggedWriteQuery, FlaggedWritePage> LIST =
      new SiteMethod<>("audit.listFlagged", FlaggedWriteQuery.parser(), FlaggedWritePage.parser());
  private static final String WRITE_PREFIX = "audit/flagged/";
  private static final String COUNT_KEY = "audit/flagged-count";
  private static final String CHECKED_PREFIX = "audit/checked/";
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final Catalog catalog;
  private final Federation federation;

  FlaggedWrites(Catalog catalog, Federation federation) {
    this.catalog = catalog;
    this.federation = federation;
    federation.register(LIST, (_, _, query) -> readPage(query));
  }

  /** Asks the primary, because only it knows every revocation when a record arrives. */
  AuditLog.Page listEntries(AuditLog.Query query) {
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
      ByteString value = write.toBuilder().setPosition(++count).build().toByteString();
      mutations.add(LocalEntries.putValue(WRITE_PREFIX + count, value).build());
    }
    if (count > oldCount) {
      mutations.add(LocalEntries.replaceCounter(COUNT_KEY, oldCount, count));
    }
    mutations.add(
        LocalEntries.replaceCounter(CHECKED_PREFIX + projectId, oldPosition, newPosition));
    catalog.writeLocal(mutations);
  }

  private FlaggedWritePage readPage(FlaggedWriteQuery query) {
    LocalView local = catalog.syncLocal();
    FlaggedWritePage.Builder page = FlaggedWritePage.newBuilder();
    long position =
        Math.clamp(query.getBefore(), 1, LocalEntries.readCounter(local, COUNT_KEY) + 1);
    int byteCount = 0;
    while (position > 1 && page.getWritesCount() < query.getLimit() && byteCount < MAX_PAGE_BYTES) {
      position--;
      FlaggedWrite write =
          Messages.parse(FlaggedWrite.parser(), local.find(WRITE_PREFIX + position).orElseThrow());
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

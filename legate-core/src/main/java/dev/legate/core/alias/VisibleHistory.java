package dev.legate.core.alias;

import com.google.common.collect.Streams;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.ref.RefView;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The history of a name as its users pushed it. The updates of a provisional branch take the place
 * of the rename that claimed the name, and versions count the entries.
 */
public record VisibleHistory(AliasView aliases, String name) {
  public long countUpdates() {
    return isStoredAsShown()
        ? aliases.view().refs().getState(name).getVersion()
        : streamUpdates().count();
  }

  public List<RefHistoryEntry> listUpdates(long offset, int limit) {
    return isStoredAsShown()
        ? aliases.view().refs().listHistory(name, offset + 1, limit)
        : Streams.zip(
                streamUpdates(),
                Stream.iterate(1L, version -> version + 1),
                VisibleHistory::withVersion)
            .skip(offset)
            .limit(limit)
            .toList();
  }

  private boolean isStoredAsShown() {
    return !aliases.view().refs().getState(name).getEverClaimed()
        && aliases.findAlias(name).isEmpty();
  }

  private Stream<RefHistoryEntry> streamUpdates() {
    RefView refs = aliases.view().refs();
    Stream<RefHistoryEntry> named =
        refs.streamHistory(name, 1)
            .flatMap(update ->
                update.getClaim() && update.getOldId().isEmpty()
                    ? streamBranch(refs, update.getRenamedFrom(), update.getProvisionalVersion())
                    : Stream.of(update));
    Optional<BranchAlias> alias = aliases.findAlias(name);
    if (alias.isEmpty()) {
      return named;
    }
    // Only a branch that can still get the name continues the name's history.
    Optional<RefState> other = refs.findOverlappingRef(name);
    return Stream.concat(
        alias.get().getState() == BranchAlias.State.PROVISIONAL && other.isEmpty()
            ? named
            : Stream.empty(),
        streamBranch(refs, alias.get().getStoredRef(), alias.get().getFirstVersion()));
  }

  /** Streams from a creation through the next deletion, unless that is a claim. */
  private static Stream<RefHistoryEntry> streamBranch(
      RefView refs, String storedRef, long firstVersion) {
    return refs.streamHistory(storedRef, firstVersion)
        .takeWhile(update ->
            update.getVersion() == firstVersion
                || !(update.getClaim() || update.getOldId().isEmpty()));
  }

  private static RefHistoryEntry withVersion(RefHistoryEntry update, long version) {
    return update.toBuilder().setVersion(version).build();
  }
}

package dev.legate.server.git;

import java.util.function.Supplier;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.legate.cluster.ProjectHandle;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RefState;
import dev.legate.core.ref.RefNames;
import dev.legate.storage.pack.ReaderMemory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevTag;
import org.eclipse.jgit.revwalk.RevWalk;

/** Keeps the listings of recently used projects, and brings them up to date from their logs. */
final class RefListingCache {
  /** Heap for a listing, as a multiple of its encoded size. */
  private static final int OVERHEAD_FACTOR = 4;

  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int HEAP_BYTES_PER_REF = 128;

  private record Entry(RefListing listing, long refGeneration, long logPosition) {}

  private final Cache<Long, Entry> entries;

  RefListingCache(long maxBytes) {
    entries =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .<Long, Entry>weigher((_, entry) ->
                Ints.saturatedCast(
                    ENTRY_OVERHEAD_BYTES + OVERHEAD_FACTOR * entry.listing().countEncodedBytes()))
            .build();
  }

  /** Returns the refs of {@code project}, or those of a later commit on this node. */
  RefListing get(ProjectHandle project) throws IOException {
    return get(project.view(), () -> project.objects().newReader());
  }

  RefListing get(ProjectView view, Supplier<ObjectReader> readers) throws IOException {
    long refGeneration = view.state().getRefGeneration();
    if (refGeneration == 0) {
      // A site that is still receiving the project's snapshot has refs before it has their objects.
      return RefListing.of(List.of());
    }
    Entry cached = entries.getIfPresent(view.projectId());
    if (cached != null && cached.refGeneration() >= refGeneration) {
      return cached.listing();
    }
    long logPosition = view.log().state().getPosition();
    try (ObjectReader reader = readers.get()) {
      Optional<List<RefChange>> changes =
          cached == null ? Optional.empty() : findChanges(view, cached, refGeneration, logPosition);
      RefListing listing =
          cached != null && changes.isPresent()
              ? update(cached.listing(), changes.get(), reader)
              : load(view, reader);
      entries
          .asMap()
          .merge(
              view.projectId(),
              new Entry(listing, refGeneration, logPosition),
              (first, second) -> first.refGeneration() > second.refGeneration() ? first : second);
      return listing;
    }
  }

  /**
   * Returns all ref changes since {@code cached}, unless the log lacks some or loading is cheaper.
   */
  private static Optional<List<RefChange>> findChanges(
      ProjectView view, Entry cached, long refGeneration, long logPosition) {
    if (logPosition - cached.logPosition() > 8L * cached.listing().countChunks()) {
      return Optional.empty();
    }
    List<RefChange> changes = new ArrayList<>();
    for (long position = cached.logPosition() + 1; position <= logPosition; position++) {
      view.log()
          .find(position)
          .ifPresent(logged ->
              logged.record().getChangesList().stream()
                  .filter(Change::hasRef)
                  .map(Change::getRef)
                  .forEach(changes::add));
    }
    return changes.size() == refGeneration - cached.refGeneration()
        ? Optional.of(changes)
        : Optional.empty();
  }

  private static RefListing update(RefListing listing, List<RefChange> changes, ObjectReader reader)
      throws IOException {
    Map<ByteString, Optional<ListedRef>> refsByName = new HashMap<>();
    // Only the last value of a ref is sure to have its object; an earlier one may have been pruned.
    for (RefChange change : changes.reversed()) {
      if (!refsByName.containsKey(change.getNameBytes())) {
        refsByName.put(
            change.getNameBytes(),
            change.getNewId().isEmpty()
                ? Optional.empty()
                : Optional.of(peel(change.getName(), change.getNewId(), reader)));
      }
    }
    return listing.withChanges(refsByName);
  }

  private static RefListing load(ProjectView view, ObjectReader reader) throws IOException {
    List<ListedRef> refs = new ArrayList<>();
    for (Iterator<RefState> states = view.refs().stream("").iterator(); states.hasNext(); ) {
      RefState state = states.next();
      ReaderMemory.getWorkingSet(reader)
          .reserveResult(HEAP_BYTES_PER_REF + 2L * state.getName().length());
      refs.add(peel(state.getName(), state.getObjectId(), reader));
    }
    return RefListing.of(refs);
  }

  private static ListedRef peel(String name, String objectId, ObjectReader reader)
      throws IOException {
    ObjectId id = ObjectId.fromString(objectId);
    ObjectId peeledId = null;
    if (!RefNames.isBranch(name)) {
      try (RevWalk walk = new RevWalk(reader)) {
        peeledId = walk.parseAny(id) instanceof RevTag tag ? walk.peel(tag).copy() : null;
      }
    }
    return new ListedRef(ByteString.copyFromUtf8(name), id, peeledId);
  }
}

package dev.legate.server.git;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import dev.legate.cluster.ProjectHandle;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.RefState;
import dev.legate.core.ref.RefNames;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.Records;
import dev.legate.storage.pack.ReaderMemory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevTag;
import org.eclipse.jgit.revwalk.RevWalk;
import org.jspecify.annotations.Nullable;

/** Keeps the listings of recently used projects, and brings them up to date from their logs. */
final class RefListingCache {
  /** Heap for a listing, as a multiple of its encoded size. */
  private static final int OVERHEAD_FACTOR = 4;

  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int HEAP_BYTES_PER_REF = 128;

  private static final Comparator<Entry> COMMIT_ORDER =
      Comparator.comparingLong(Entry::pruneEpoch).thenComparingLong(Entry::refGeneration);

  /** A snapshot changes refs without log entries, and starts a new {@code pruneEpoch}. */
  private record Entry(RefListing listing, long pruneEpoch, long refGeneration, long logPosition) {}

  private final Cache<Long, Entry> entries;

  /** By project ID. The requests that find one listing outdated share its update. */
  private final Striped<Lock> updateLocks = Striped.lazyWeakLock(Integer.MAX_VALUE >> 1);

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
    // A tag on a purged object stays listed, so that a push can delete it. Fetches withhold it.
    return get(project.view(), () -> project.objects().newUnrestrictedReader());
  }

  /** Like {@link #get}, but empty if the listing is newer than {@code project}. */
  Optional<RefListing> findExact(ProjectHandle project) throws IOException {
    RefListing listing = get(project);
    Entry cached = findEntry(project.view());
    return Optional.of(listing)
        .filter(_ ->
            cached == null || cached.refGeneration() <= project.view().state().getRefGeneration());
  }

  /** Returns a lock that keeps other requests from advancing the project's listing. */
  Lock getUpdateLock(long projectId) {
    return updateLocks.get(projectId);
  }

  RefListing get(ProjectView view, Supplier<ObjectReader> readers) throws IOException {
    long refGeneration = view.state().getRefGeneration();
    if (refGeneration == 0) {
      view.log().requireComplete();
      return RefListing.of(List.of());
    }
    Entry cached = findEntry(view);
    if (cached != null && cached.refGeneration() >= refGeneration) {
      return cached.listing();
    }
    Lock lock = updateLocks.get(view.projectId());
    lock.lock();
    try {
      return updateEntry(view, readers);
    } finally {
      lock.unlock();
    }
  }

  private @Nullable Entry findEntry(ProjectView view) {
    Entry cached = entries.getIfPresent(view.projectId());
    return cached != null && cached.pruneEpoch() == view.log().state().getPruneEpoch()
        ? cached
        : null;
  }

  private RefListing updateEntry(ProjectView view, Supplier<ObjectReader> readers)
      throws IOException {
    long refGeneration = view.state().getRefGeneration();
    LogState log = view.log().state();
    Entry cached = findEntry(view);
    if (cached != null && cached.refGeneration() >= refGeneration) {
      return cached.listing();
    }
    try (ObjectReader reader = readers.get()) {
      Optional<Set<String>> names =
          cached == null ? Optional.empty() : findChangedNames(view, cached, log.getPosition());
      Set<String> damagedNames = new HashSet<>();
      RefListing listing =
          cached != null && names.isPresent()
              ? update(cached.listing(), names.get(), view, reader, damagedNames)
              : load(view, reader, damagedNames);
      if (!damagedNames.isEmpty()) {
        // A repair changes their peeled IDs without a change of refs.
        return listing;
      }
      entries
          .asMap()
          .merge(
              view.projectId(),
              new Entry(listing, log.getPruneEpoch(), refGeneration, log.getPosition()),
              BinaryOperator.maxBy(COMMIT_ORDER));
      return listing;
    }
  }

  /**
   * Returns a superset of the refs that changed since {@code cached}, unless the log lacks entries
   * or loading is cheaper. The log's values are of no use, because an early record is logged twice.
   */
  private static Optional<Set<String>> findChangedNames(
      ProjectView view, Entry cached, long logPosition) {
    if (logPosition - cached.logPosition() > 8L * cached.listing().countChunks()) {
      return Optional.empty();
    }
    Set<String> names = new HashSet<>();
    for (long position = cached.logPosition() + 1; position <= logPosition; position++) {
      Optional<LoggedRecord> logged = view.log().find(position);
      if (logged.isEmpty()) {
        return Optional.empty();
      }
      Records.flatten(logged.get().record())
          .flatMap(record -> record.getChangesList().stream())
          .filter(Change::hasRef)
          .map(change -> change.getRef().getName())
          .filter(name -> !name.startsWith(RefNames.IMPORTED_PREFIX))
          .forEach(names::add);
    }
    return Optional.of(names);
  }

  private static RefListing update(
      RefListing listing,
      Set<String> names,
      ProjectView view,
      ObjectReader reader,
      Set<String> damagedNames)
      throws IOException {
    Map<ByteString, Optional<ListedRef>> refsByName = new HashMap<>();
    for (String name : names) {
      String objectId = view.refs().getObjectId(name);
      refsByName.put(
          ByteString.copyFromUtf8(name),
          objectId.isEmpty()
              ? Optional.empty()
              : Optional.of(peel(name, objectId, reader, damagedNames)));
    }
    return listing.withChanges(refsByName);
  }

  private static RefListing load(ProjectView view, ObjectReader reader, Set<String> damagedNames)
      throws IOException {
    List<ListedRef> refs = new ArrayList<>();
    for (Iterator<RefState> states = view.refs().streamWithoutImported().iterator();
        states.hasNext(); ) {
      RefState state = states.next();
      ReaderMemory.getWorkingSet(reader)
          .reserveResult(HEAP_BYTES_PER_REF + 2L * state.getName().length());
      refs.add(peel(state.getName(), state.getObjectId(), reader, damagedNames));
    }
    return RefListing.of(refs);
  }

  private static ListedRef peel(
      String name, String objectId, ObjectReader reader, Set<String> damagedNames)
      throws IOException {
    ObjectId id = ObjectId.fromString(objectId);
    ObjectId peeledId = null;
    if (!RefNames.isBranch(name)) {
      try (RevWalk walk = new RevWalk(reader)) {
        peeledId = walk.parseAny(id) instanceof RevTag tag ? walk.peel(tag).copy() : null;
      } catch (MissingObjectException _) {
        // The ref stays listed, so that a push can delete or replace it.
        damagedNames.add(name);
      }
    }
    return new ListedRef(ByteString.copyFromUtf8(name), id, peeledId);
  }
}

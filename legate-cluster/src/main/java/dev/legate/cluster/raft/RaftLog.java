package dev.legate.cluster.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import dev.legate.cluster.proto.CommandBatch;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.RaftEntry;
import dev.legate.core.Messages;
import dev.legate.storage.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What a member knows about its log without reading the disk: the terms, memberships and exclusions
 * of all entries, and the content of the latest ones.
 */
final class RaftLog {
  /** A read returns entries until they reach this size. */
  static final int TARGET_READ_BYTES = 1 << 20;

  private static final int MIN_CACHED_BYTES = 64 << 10;
  private static final int MAX_CACHED_BYTES = 4 << 20;

  /** The first byte of an entry whose only field is the exclusion. */
  private static final int EXCLUSION_TAG =
      (CommandBatch.EXCLUSION_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  /** A property of entries that rarely changes from one to the next. */
  private static final class History<T> {
    private final NavigableMap<Long, T> valuesByFirstIndex = new TreeMap<>();
    private T latest;
    private long latestIndex = Long.MIN_VALUE;

    History(T initial) {
      latest = initial;
      valuesByFirstIndex.put(latestIndex, initial);
    }

    void add(long index, T value) {
      valuesByFirstIndex.put(index, value);
      latest = value;
      latestIndex = index;
    }

    Map.Entry<Long, T> getRun(long index) {
      return requireNonNull(valuesByFirstIndex.floorEntry(index));
    }

    void removeFrom(long index) {
      valuesByFirstIndex.tailMap(index).clear();
      Map.Entry<Long, T> last = getRun(index);
      add(last.getKey(), last.getValue());
    }
  }

  private final History<Long> terms;
  private final History<Membership> memberships;
  private final History<Exclusion> exclusions;

  /** Ends with the last entry, and has at least those that are not durable. */
  private final List<RaftEntry> cached = new ArrayList<>();

  private long cachedBytes;
  private long baseIndex;
  private long lastIndex;
  private long durableIndex;
  private long commitIndex;
  private long appliedIndex;
  private boolean hasNewEntries;

  /** Creates an empty log after {@code applied}, where the other arguments were in effect. */
  RaftLog(LogPosition applied, Membership membership, Exclusion exclusion) {
    terms = new History<>(applied.term());
    memberships = new History<>(membership);
    exclusions = new History<>(exclusion);
    baseIndex = applied.index();
    lastIndex = baseIndex;
    durableIndex = baseIndex;
    commitIndex = baseIndex;
    appliedIndex = baseIndex;
  }

  static LogPosition getPosition(RaftEntry entry) {
    return new LogPosition(entry.getTerm(), entry.getIndex());
  }

  static CommittedEntry toCommittedEntry(RaftEntry entry) {
    return CommittedEntry.newBuilder()
        .setTerm(entry.getTerm())
        .setIndex(entry.getIndex())
        .setContent(
            entry.hasMembership()
                ? CommandBatch.newBuilder()
                    .setMembership(Membership.decode(entry.getMembership()).toGroupMembers())
                    .build()
                    .toByteString()
                : entry.getPayload().getContent())
        .build();
  }

  static ByteString encodeExclusion(Exclusion exclusion) {
    return CommandBatch.newBuilder().setExclusion(exclusion).build().toByteString();
  }

  /** Takes the entries on the disk in order. They must include or follow the applied one. */
  void restoreEntry(RaftEntry entry) {
    if (entry.getIndex() <= baseIndex) {
      // The term before the first stored entry is unknown, unless there is no such entry.
      baseIndex = entry.getIndex() == 0 ? LogPosition.NONE.index() : entry.getIndex();
      terms.add(Long.MIN_VALUE, LogPosition.NONE.term());
    }
    recordEntry(entry);
    durableIndex = lastIndex;
  }

  /** Adds {@code entry}, in the place of any entries from its index on. */
  void putEntry(RaftEntry entry) {
    long index = entry.getIndex();
    checkState(
        index > commitIndex && index <= lastIndex + 1,
        "Cannot put an entry: index=%s, commitIndex=%s, lastIndex=%s",
        index,
        commitIndex,
        lastIndex);
    if (index <= lastIndex) {
      dropCached((int) Math.max(0, index - getFirstCachedIndex()), cached.size());
      List.of(terms, memberships, exclusions).forEach(history -> history.removeFrom(index));
      durableIndex = Math.min(durableIndex, index - 1);
    }
    recordEntry(entry);
    cached.add(entry);
    cachedBytes += entry.getSerializedSize();
    hasNewEntries = true;
  }

  /** Returns whether an entry was put after the last call of {@link #takeUnsyncedEntries}. */
  boolean hasNewEntries() {
    return hasNewEntries;
  }

  List<RaftEntry> takeUnsyncedEntries() {
    hasNewEntries = false;
    return List.copyOf(
        cached.subList((int) (durableIndex + 1 - getFirstCachedIndex()), cached.size()));
  }

  /** Some of {@code entries} may have been replaced while they were written. */
  void markDurable(List<RaftEntry> entries) {
    for (RaftEntry entry : entries) {
      if (contains(entry.getTerm(), entry.getIndex())) {
        durableIndex = entry.getIndex();
      }
    }
  }

  void markCommitted(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  void markApplied(long index) {
    appliedIndex = index;
  }

  /** Keeps more in memory while the applier or a follower needs what follows {@code sentIndex}. */
  void trimCache(long sentIndex) {
    if (cachedBytes < 2 * MIN_CACHED_BYTES) {
      return;
    }
    long usedIndex = Math.min(sentIndex, appliedIndex);
    long remainingBytes = cachedBytes;
    int count = 0;
    for (long index = getFirstCachedIndex();
        index <= durableIndex
            && remainingBytes > (index <= usedIndex ? MIN_CACHED_BYTES : MAX_CACHED_BYTES);
        index++) {
      remainingBytes -= cached.get(count++).getSerializedSize();
    }
    dropCached(0, count);
  }

  /** Returns the first entries of the inclusive range, or none if they are only on the disk. */
  List<RaftEntry> readCached(long firstIndex, long maxIndex) {
    List<RaftEntry> entries = new ArrayList<>();
    long offset = getFirstCachedIndex();
    int size = 0;
    for (long index = firstIndex;
        index >= offset && index <= maxIndex && size < TARGET_READ_BYTES;
        index++) {
      entries.add(cached.get((int) (index - offset)));
      size += entries.getLast().getSerializedSize();
    }
    return entries;
  }

  /** Records that the content of the entries up to {@code index} is gone. */
  void markPurged(long index) {
    baseIndex = Math.max(baseIndex, index);
  }

  boolean contains(long term, long index) {
    return index >= baseIndex && index <= lastIndex && getTerm(index) == term;
  }

  long getTerm(long index) {
    return index >= terms.latestIndex ? terms.latest : terms.getRun(index).getValue();
  }

  /** Returns where a leader should continue after its entry at {@code index} did not match. */
  long suggestNextIndex(long index) {
    return index > lastIndex
        ? lastIndex + 1
        : Math.max(commitIndex + 1, terms.getRun(index).getKey());
  }

  /** Returns the entry before the first one that can be read. Its term is known. */
  long getBaseIndex() {
    return baseIndex;
  }

  long getFirstCachedIndex() {
    return lastIndex + 1 - cached.size();
  }

  long getLastIndex() {
    return lastIndex;
  }

  LogPosition getLastEntry() {
    return new LogPosition(terms.latest, lastIndex);
  }

  long getDurableIndex() {
    return durableIndex;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the last membership, committed or not. */
  Membership getMembership() {
    return memberships.latest;
  }

  boolean isMembershipCommitted() {
    return memberships.latestIndex <= commitIndex;
  }

  /** Returns the last exclusion, committed or not. */
  Exclusion getExclusion() {
    return exclusions.latest;
  }

  private void recordEntry(RaftEntry entry) {
    lastIndex = entry.getIndex();
    if (entry.getTerm() != terms.latest) {
      terms.add(lastIndex, entry.getTerm());
    }
    ByteString content = entry.getPayload().getContent();
    if (entry.hasMembership()) {
      memberships.add(lastIndex, Membership.decode(entry.getMembership()));
    } else if (!content.isEmpty() && content.byteAt(0) == EXCLUSION_TAG) {
      exclusions.add(lastIndex, Messages.parse(CommandBatch.parser(), content).getExclusion());
    }
  }

  private void dropCached(int startOffset, int endOffset) {
    List<RaftEntry> dropped = cached.subList(startOffset, endOffset);
    dropped.forEach(entry -> cachedBytes -= entry.getSerializedSize());
    dropped.clear();
  }
}

package dev.legate.storage.pack;

import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.googlecode.javaewah.EWAHCompressedBitmap;
import dev.legate.storage.ingest.Referents;
import dev.legate.storage.io.RecordTable;
import dev.legate.storage.io.Spool;
import dev.legate.storage.proto.BitmapDirectory;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.jspecify.annotations.Nullable;

/**
 * Writes {@link MultiPackBitmaps} for all present packs. It copies the earlier bitmaps that are
 * still valid, and walks only the history that they lack.
 */
public final class BitmapWriter {
  /** Fetches mostly name recent commits, so the distance between bitmaps grows with their age. */
  private static final int MIN_COMMIT_DISTANCE = 100;

  private static final int MAX_COMMIT_DISTANCE = 10_000;
  private static final int AGE_PER_COMMIT_DISTANCE = 10;
  private static final int MAX_TIP_COUNT = 50;
  private static final int MAX_COPIED_COUNT = 500;

  private final TieredObjectReader reader;
  private final Spool file;
  private final OutputStream output;
  private final PackSequence packs;
  private final @Nullable MultiPackBitmaps earlier;
  private final Map<ObjectId, BitmapDirectory.Entry> entries = new LinkedHashMap<>();

  private record Commit(ObjectId id, long epochSeconds, List<ObjectId> parents) {}

  private BitmapWriter(TieredObjectReader reader, Spool file, OutputStream output)
      throws IOException {
    this.reader = reader;
    this.file = file;
    this.output = output;
    List<PackHandle> allPacks = reader.openPacks();
    earlier = reader.findBitmaps(allPacks) instanceof MultiPackBitmaps bitmaps ? bitmaps : null;
    packs =
        (earlier == null ? new PackSequence(List.of()) : earlier.getPacks())
            .appendMissing(allPacks.stream().filter(pack -> pack.getObjectCount() > 0).toList());
  }

  /** Writes a durable file, through the stream that {@code throttle} returns. */
  public static PackInfo publish(
      ObjectSource source, Collection<ObjectId> tips, UnaryOperator<OutputStream> throttle)
      throws IOException {
    try (TieredObjectReader reader = source.newReader();
        Spool file = source.disk().newFileSpool();
        RecordTable noEntries = source.disk().newRecordTable(PackFiles.ENTRY_BYTES)) {
      byte[] header = PackFormat.encodePackHeader(0);
      file.write(Bytes.concat(header, Constants.newMessageDigest().digest(header)));
      var writer = new BitmapWriter(reader, file, throttle.apply(file));
      return PackFiles.publish(
              source,
              PackInfo.Kind.BITMAPS,
              file,
              0,
              new PackIndexWriter(source, noEntries)::appendIndexes,
              _ -> writer.writeSection(tips))
          .toBuilder()
          .addAllIndexedPacks(writer.listPackHashes())
          .build();
    }
  }

  private void writeSection(Collection<ObjectId> tips) throws IOException {
    var search = new Reachability(reader, packs, new WrittenBitmaps());
    if (earlier != null) {
      Bitmaps.addPositions(earlier.readBlobs(), search.getWalkedBlobs());
      copyBitmaps(earlier);
    }
    ObjectSet objects = search.newSet();
    for (Commit commit : selectCommits(tips, objects)) {
      objects.clear();
      search.addReachable(List.of(commit.id()), Set.of(), null, objects);
      if (objects.unpackedIds.isEmpty()) {
        entries.put(
            commit.id(),
            writeBitmap(objects.positions).setCommitId(RawIds.encode(commit.id())).build());
      }
    }
    byte[] directory =
        BitmapDirectory.newBuilder()
            .addAllPacks(listPackHashes())
            .addAllCommits(entries.values())
            .setBlobs(writeBitmap(search.getWalkedBlobs()))
            .build()
            .toByteArray();
    output.write(Bytes.concat(directory, Ints.toByteArray(directory.length)));
  }

  /** Past the limit, this drops every second one of the oldest bitmaps. */
  private void copyBitmaps(MultiPackBitmaps bitmaps) throws IOException {
    List<ObjectId> commits = bitmaps.listCommits();
    var positions = new BitSet();
    for (int index = 0; index < commits.size(); index++) {
      ObjectId id = commits.get(index);
      if (index % 2 == 1 || index / 2 >= commits.size() - MAX_COPIED_COUNT) {
        positions.clear();
        Bitmaps.addPositions(bitmaps.readBitmap(id), positions);
        entries.put(id, writeBitmap(positions).setCommitId(RawIds.encode(id)).build());
      }
    }
  }

  /** Returns commits that no bitmap covers, oldest first, so that each can use the earlier ones. */
  private List<Commit> selectCommits(Collection<ObjectId> tips, ObjectSet visited)
      throws IOException {
    for (BitmapDirectory.Entry entry : entries.values()) {
      Bitmaps.addPositions(MultiPackBitmaps.readEntry(file, entry), visited.positions);
    }
    Queue<Commit> newestFirst =
        new PriorityQueue<>(Comparator.comparingLong(Commit::epochSeconds).reversed());
    for (ObjectId tip : tips) {
      addUnvisitedCommit(tip, visited, newestFirst);
    }
    Set<Commit> tipCommits = new HashSet<>(newestFirst);
    List<Commit> selected = new ArrayList<>();
    int tipCount = 0;
    for (int age = 0, nextAge = 0; !newestFirst.isEmpty(); age++) {
      Commit commit = newestFirst.remove();
      if (age >= nextAge || (tipCommits.contains(commit) && tipCount++ < MAX_TIP_COUNT)) {
        selected.add(commit);
        nextAge =
            age
                + Math.clamp(
                    age / AGE_PER_COMMIT_DISTANCE, MIN_COMMIT_DISTANCE, MAX_COMMIT_DISTANCE);
      }
      for (ObjectId parent : commit.parents()) {
        addUnvisitedCommit(parent, visited, newestFirst);
      }
    }
    return selected.reversed();
  }

  private void addUnvisitedCommit(ObjectId id, ObjectSet visited, Queue<Commit> queue)
      throws IOException {
    ObjectId target = id;
    while (!visited.contains(target) && reader.findType(target) == OBJ_TAG) {
      target = Referents.list(reader.openTransient(target)).getFirst();
    }
    if (visited.add(target) && reader.findType(target) == OBJ_COMMIT) {
      ObjectLoader commit = reader.openTransient(target);
      List<ObjectId> referents = Referents.list(commit);
      queue.add(
          new Commit(
              target,
              PackFormat.parseCommitTime(commit.getCachedBytes()),
              referents.subList(1, referents.size())));
    }
  }

  private List<String> listPackHashes() {
    return packs.packs().stream().map(pack -> pack.info.getSha256()).toList();
  }

  private BitmapDirectory.Entry.Builder writeBitmap(BitSet positions) throws IOException {
    var bitmap = new EWAHCompressedBitmap();
    for (long word : positions.toLongArray()) {
      bitmap.addWord(word);
    }
    ByteArrayDataOutput serialized = ByteStreams.newDataOutput(bitmap.serializedSizeInBytes());
    bitmap.serialize(serialized);
    byte[] bytes = serialized.toByteArray();
    long offset = file.size();
    output.write(bytes);
    return BitmapDirectory.Entry.newBuilder()
        .setOffset(offset)
        .setSize(bytes.length)
        .setCrc(Hashing.crc32c().hashBytes(bytes).asInt())
        .setPositionCount(positions.length());
  }

  private final class WrittenBitmaps implements Bitmaps {
    @Override
    public PackSequence getPacks() {
      return packs;
    }

    @Override
    public boolean hasBitmap(AnyObjectId commit) {
      return entries.containsKey(commit);
    }

    @Override
    public EWAHCompressedBitmap readBitmap(AnyObjectId commit) throws IOException {
      return MultiPackBitmaps.readEntry(file, requireNonNull(entries.get(commit)));
    }

    /** The search of this writer has walked or been given every blob. */
    @Override
    public EWAHCompressedBitmap readBlobs() {
      return new EWAHCompressedBitmap();
    }
  }
}

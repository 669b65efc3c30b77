package dev.legate.server.git;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PacketLineOut;

/**
 * The immutable, sorted refs of a project, without review and imported refs, encoded as packet
 * lines in chunks. A push re-encodes one chunk, so an advertisement costs a memory copy even in a
 * busy project.
 */
final class RefListing {
  static final int CHUNK_SIZE = 128;

  private static final Comparator<ByteString> NAME_ORDER =
      ByteString.unsignedLexicographicalComparator();

  /** Non-empty chunks by their first name. */
  private final NavigableMap<ByteString, Chunk> chunks;

  private RefListing(NavigableMap<ByteString, Chunk> chunks) {
    this.chunks = chunks;
  }

  static RefListing of(List<ListedRef> sortedRefs) throws IOException {
    NavigableMap<ByteString, Chunk> chunks = new TreeMap<>(NAME_ORDER);
    addChunks(chunks, sortedRefs);
    return new RefListing(chunks);
  }

  /** Returns this listing with {@code changes}, in which an empty value deletes the ref. */
  RefListing withChanges(Map<ByteString, Optional<ListedRef>> changes) throws IOException {
    NavigableMap<ByteString, Chunk> newChunks = new TreeMap<>(chunks);
    Map<ByteString, List<ListedRef>> changedChunks = new HashMap<>();
    // In sorted order, many new refs of one chunk are appended instead of inserted.
    ImmutableSortedMap.copyOf(changes, NAME_ORDER)
        .forEach((name, ref) -> {
          List<ListedRef> refs =
              changedChunks.computeIfAbsent(findChunkKey(name), key -> removeChunk(newChunks, key));
          int index = searchName(refs, name);
          if (index >= 0) {
            refs.remove(index);
          }
          ref.ifPresent(present -> refs.add(index >= 0 ? index : -index - 1, present));
        });
    for (List<ListedRef> refs : changedChunks.values()) {
      addChunks(newChunks, refs);
    }
    return new RefListing(newChunks);
  }

  RefListing withoutRefs(Collection<String> names) throws IOException {
    Map<ByteString, Optional<ListedRef>> deletions = new HashMap<>();
    names.forEach(name -> deletions.put(ByteString.copyFromUtf8(name), Optional.empty()));
    return names.isEmpty() ? this : withChanges(deletions);
  }

  Optional<ListedRef> find(String name) {
    ByteString key = ByteString.copyFromUtf8(name);
    return Optional.ofNullable(chunks.floorEntry(key))
        .map(entry -> entry.getValue().refs)
        .flatMap(refs -> {
          int index = searchName(refs, key);
          return index < 0 ? Optional.empty() : Optional.of(refs.get(index));
        });
  }

  List<ListedRef> list(String prefix) {
    ByteString key = ByteString.copyFromUtf8(prefix);
    return listChunks(key).stream()
        .flatMap(chunk -> chunk.refs.stream())
        .filter(ref -> ref.name().startsWith(key))
        .toList();
  }

  int countChunks() {
    return chunks.size();
  }

  /** Returns a hash of the set of annotated tags. */
  long computeTagDigest() {
    return chunks.values().stream().mapToLong(chunk -> chunk.tagDigest).sum();
  }

  long countEncodedBytes() {
    return chunks.values().stream().mapToLong(chunk -> chunk.lines.length).sum();
  }

  /** The client need not send what the refs or {@code knownIds} reach. */
  void writePushAdvertisement(String capabilities, List<ObjectId> knownIds, OutputStream output)
      throws IOException {
    PacketLineOut packets = PacketLines.newWriter(output);
    if (chunks.isEmpty()) {
      packets.writeString(ObjectId.zeroId().name() + " capabilities^{}\0" + capabilities + "\n");
    } else {
      Chunk first = chunks.firstEntry().getValue();
      packets.writeString(first.refs.getFirst().formatIdAndName() + "\0" + capabilities + "\n");
      first.writeLines(1, first.refs.size(), output);
      for (Chunk chunk : chunks.tailMap(chunks.firstKey(), /* inclusive= */ false).values()) {
        output.write(chunk.lines);
      }
      for (ObjectId id : knownIds) {
        packets.writeString(id.name() + " .have\n");
      }
    }
    packets.end();
  }

  /** Writes the lines of protocol version 2's {@code ls-refs} for the refs with {@code prefix}. */
  void writeMatching(String prefix, boolean peel, OutputStream output) throws IOException {
    ByteString key = ByteString.copyFromUtf8(prefix);
    for (Chunk chunk : listChunks(key)) {
      chunk.writeMatching(key, peel, output);
    }
  }

  /** Returns the chunks that may have names with {@code prefix}. */
  private Collection<Chunk> listChunks(ByteString prefix) {
    List<Chunk> matches = new ArrayList<>();
    for (Map.Entry<ByteString, Chunk> entry :
        chunks.tailMap(findChunkKey(prefix), /* inclusive= */ true).entrySet()) {
      if (!matches.isEmpty() && !entry.getKey().startsWith(prefix)) {
        break;
      }
      matches.add(entry.getValue());
    }
    return matches;
  }

  private ByteString findChunkKey(ByteString name) {
    return chunks.isEmpty()
        ? ByteString.EMPTY
        : Objects.requireNonNullElse(chunks.floorKey(name), chunks.firstKey());
  }

  /** Returns the result of {@link Collections#binarySearch}. */
  private static int searchName(List<ListedRef> sortedRefs, ByteString name) {
    return Collections.binarySearch(Lists.transform(sortedRefs, ListedRef::name), name, NAME_ORDER);
  }

  private static List<ListedRef> removeChunk(Map<ByteString, Chunk> chunks, ByteString key) {
    Chunk chunk = chunks.remove(key);
    return chunk == null ? new ArrayList<>() : new ArrayList<>(chunk.refs);
  }

  private static void addChunks(Map<ByteString, Chunk> chunks, List<ListedRef> sortedRefs)
      throws IOException {
    if (sortedRefs.isEmpty()) {
      return;
    }
    // Equal parts, so that an overflowing chunk splits in half instead of shedding single refs.
    int partSize = Math.ceilDiv(sortedRefs.size(), Math.ceilDiv(sortedRefs.size(), CHUNK_SIZE));
    for (List<ListedRef> part : Lists.partition(sortedRefs, partSize)) {
      chunks.put(part.getFirst().name(), new Chunk(List.copyOf(part)));
    }
  }

  private static final class Chunk {
    private final List<ListedRef> refs;
    private final byte[] lines;
    private final int[] lineOffsets;
    private final boolean hasAnnotatedTag;
    private final long tagDigest;

    Chunk(List<ListedRef> refs) {
      this.refs = refs;
      lineOffsets = new int[refs.size() + 1];
      for (int i = 0; i < refs.size(); i++) {
        lineOffsets[i + 1] = lineOffsets[i] + refs.get(i).countLineBytes();
      }
      lines = new byte[lineOffsets[refs.size()]];
      ByteBuffer buffer = ByteBuffer.wrap(lines);
      refs.forEach(ref -> ref.writeLine(buffer));
      hasAnnotatedTag = refs.stream().anyMatch(ref -> ref.peeledId() != null);
      tagDigest =
          refs.stream()
              .filter(ref -> ref.peeledId() != null)
              .mapToLong(ref -> HexFormat.fromHexDigitsToLong(ref.id().name(), 0, 16))
              .sum();
    }

    void writeLines(int startIndex, int endIndex, OutputStream output) throws IOException {
      output.write(lines, lineOffsets[startIndex], lineOffsets[endIndex] - lineOffsets[startIndex]);
    }

    void writeMatching(ByteString prefix, boolean peel, OutputStream output) throws IOException {
      if (!(peel && hasAnnotatedTag)
          && refs.getFirst().name().startsWith(prefix)
          && refs.getLast().name().startsWith(prefix)) {
        output.write(lines);
        return;
      }
      int index = searchName(refs, prefix);
      for (int i = index < 0 ? -index - 1 : index;
          i < refs.size() && refs.get(i).name().startsWith(prefix);
          i++) {
        ListedRef ref = refs.get(i);
        if (peel && ref.peeledId() != null) {
          PacketLines.newWriter(output)
              .writeString(ref.formatIdAndName() + " peeled:" + ref.peeledId().name() + "\n");
        } else {
          writeLines(i, i + 1, output);
        }
      }
    }
  }
}

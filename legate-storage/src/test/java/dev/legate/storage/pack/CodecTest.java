package dev.legate.storage.pack;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.RandomAccessBytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.eclipse.jgit.internal.storage.file.BasePackIndexWriter;
import org.eclipse.jgit.internal.storage.pack.BinaryDelta;
import org.eclipse.jgit.internal.storage.pack.DeltaIndex;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PackedObjectInfo;

/** Checks the pack codecs against JGit's independent implementations. */
class CodecTest {
  @Property(seed = "1", tries = 300)
  void appliesDeltasThatJgitEncodes(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 200_000) int size,
      @ForAll byte[] insertion)
      throws IOException {
    var random = new Random(seed);
    byte[] base = new byte[size];
    random.nextBytes(base);
    byte[] expected =
        Bytes.concat(Arrays.copyOfRange(base, random.nextInt(size), size), insertion, base);
    var delta = new ByteArrayOutputStream();
    new DeltaIndex(base).encode(delta, expected);

    assertThat(applyDelta(base, delta.toByteArray())).isEqualTo(expected);
  }

  @Property(seed = "1", tries = 20_000)
  void arbitraryDeltaIsRejectedOrMatchesJgit(
      @ForAll @IntRange(min = 1, max = 4) int resultSize,
      @ForAll @Size(max = 5) byte[] instructions)
      throws IOException {
    byte[] base = "0123456789".repeat(10).getBytes(UTF_8);
    byte[] delta = Bytes.concat(new byte[] {100, (byte) resultSize}, instructions);
    try {
      assertThat(applyDelta(base, delta))
          .hasSize(resultSize)
          .isEqualTo(BinaryDelta.apply(base, delta));
    } catch (CorruptDataException e) {
      assertThat(e).hasMessageContaining("delta");
    }
  }

  @Property(seed = "1")
  void entryHeaderRoundTrips(
      @ForAll @IntRange(min = 1, max = 4) int type,
      @ForAll @LongRange(max = (1L << 60) - 1) long size)
      throws IOException {
    var output = new ByteArrayOutputStream();
    EntryHeader.writeWhole(type, size, output);

    assertThat(EntryHeader.parse(new ByteArrayInputStream(output.toByteArray())::read))
        .isEqualTo(new EntryHeader(type, size, 0, null));
  }

  @Property(seed = "1", tries = 200)
  void readsIndexesThatJgitWrites(@ForAll Set<@LongRange(min = 12, max = 1L << 40) Long> offsets)
      throws IOException {
    List<PackedObjectInfo> objects = new ArrayList<>();
    for (long offset : new TreeSet<>(offsets)) {
      var object =
          new PackedObjectInfo(
              ObjectId.fromRaw(Constants.newMessageDigest().digest(Longs.toByteArray(offset))));
      object.setOffset(offset);
      object.setCRC(Long.hashCode(~offset));
      objects.add(object);
    }
    var encoded = new ByteArrayOutputStream();
    BasePackIndexWriter.createVersion(encoded, 2)
        .write(objects.stream().sorted().toList(), new byte[20]);

    var index = new SegmentPackIndex(MemorySegment.ofArray(encoded.toByteArray()));
    var reverseIndex =
        new SegmentReverseIndex(index, MemorySegment.ofArray(SegmentReverseIndex.encode(index)));

    assertThat(index.findOffset(ObjectId.zeroId())).isEqualTo(-1);
    for (int rank = 0; rank < objects.size(); rank++) {
      PackedObjectInfo object = objects.get(rank);
      assertThat(index.findOffset(object)).isEqualTo(object.getOffset());
      assertThat((int) index.findCRC32(object)).isEqualTo(object.getCRC());
      assertThat(reverseIndex.findPosition(object.getOffset())).isEqualTo(rank);
      assertThat(reverseIndex.findObjectByPosition(rank).name()).isEqualTo(object.name());
    }
  }

  private static byte[] applyDelta(byte[] base, byte[] delta) throws IOException {
    return new DeltaStream(RandomAccessBytes.wrap(base), new ByteArrayInputStream(delta))
        .readAllBytes();
  }
}

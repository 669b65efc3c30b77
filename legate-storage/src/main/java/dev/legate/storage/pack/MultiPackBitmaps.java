package dev.legate.storage.pack;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.googlecode.javaewah.EWAHCompressedBitmap;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.RandomAccessBytes;
import dev.legate.storage.proto.BitmapDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;

/**
 * The bitmaps of a project that is too large for a full repack. They are in the bitmap section of a
 * pack without objects, so that they are scrubbed, copied and deleted like any pack. The section
 * holds the serialized bitmaps, a {@link BitmapDirectory} and the directory's size.
 *
 * <p>Repacks replace the last, smallest packs of the sequence. A bitmap stays valid as long as all
 * packs up to its last position remain.
 */
final class MultiPackBitmaps implements Bitmaps {
  private final PackHandle file;
  private final BitmapDirectory directory;
  private final PackSequence packs;
  private final Map<ObjectId, BitmapDirectory.Entry> entries = new LinkedHashMap<>();

  MultiPackBitmaps(PackHandle file, List<PackHandle> currentPacks) throws IOException {
    this.file = file;
    directory = file.indexes.loadBitmapDirectory(file.getData());
    Map<String, PackHandle> packsByHash = new HashMap<>();
    currentPacks.forEach(pack -> packsByHash.put(pack.info.getSha256(), pack));
    packs =
        new PackSequence(
            directory.getPacksList().stream()
                .takeWhile(packsByHash::containsKey)
                .map(hash -> requireNonNull(packsByHash.get(hash)))
                .toList());
    int positionCount = packs.countPositions();
    for (BitmapDirectory.Entry entry : directory.getCommitsList()) {
      if (entry.getPositionCount() <= positionCount) {
        entries.put(RawIds.decode(entry.getCommitId()), entry);
      }
    }
  }

  static BitmapDirectory readDirectory(RandomAccessBytes file, long sectionEnd) throws IOException {
    int size = Ints.fromByteArray(file.readBytes(sectionEnd - Integer.BYTES, Integer.BYTES));
    return BitmapDirectory.parseFrom(file.readBytes(sectionEnd - Integer.BYTES - size, size));
  }

  static EWAHCompressedBitmap readEntry(RandomAccessBytes file, BitmapDirectory.Entry entry)
      throws IOException {
    byte[] bytes = file.readBytes(entry.getOffset(), entry.getSize());
    if (Hashing.crc32c().hashBytes(bytes).asInt() != entry.getCrc()) {
      throw new CorruptDataException(
          "checksum mismatch in the bitmap at offset=%d", entry.getOffset());
    }
    return new EWAHCompressedBitmap(ByteBuffer.wrap(bytes));
  }

  /** Returns the commits with a valid bitmap, in the order in which they got it. */
  List<ObjectId> listCommits() {
    return List.copyOf(entries.keySet());
  }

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
    return readEntry(file.getData(), requireNonNull(entries.get(commit)));
  }

  @Override
  public EWAHCompressedBitmap readBlobs() throws IOException {
    return readEntry(file.getData(), directory.getBlobs())
        .and(Bitmaps.createRange(packs.countPositions()));
  }
}

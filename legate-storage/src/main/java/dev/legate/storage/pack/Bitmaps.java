package dev.legate.storage.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.googlecode.javaewah.ChunkIterator;
import com.googlecode.javaewah.EWAHCompressedBitmap;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.internal.storage.file.PackBitmapIndex;
import org.eclipse.jgit.lib.AnyObjectId;

/** For some commits, the positions in a {@link PackSequence} of all objects that each reaches. */
interface Bitmaps {
  /** Returns the packs that the positions refer to. */
  PackSequence getPacks();

  boolean hasBitmap(AnyObjectId commit);

  EWAHCompressedBitmap readBitmap(AnyObjectId commit) throws IOException;

  /** Returns positions of blobs only, among them all that any bitmap has. */
  EWAHCompressedBitmap readBlobs() throws IOException;

  /** Returns the newest bitmaps among a project's {@code packs}. */
  static Optional<Bitmaps> find(List<PackHandle> packs) throws IOException {
    for (PackHandle pack : packs) {
      if (pack.info.getKind() == PackInfo.Kind.BITMAPS) {
        return Optional.of(new MultiPackBitmaps(pack, packs));
      }
    }
    for (PackHandle pack : packs) {
      if (pack.indexes.footer.bitmapSize() > 0) {
        return Optional.of(new OfPack(pack, pack.loadBitmaps()));
      }
    }
    return Optional.empty();
  }

  /** Returns a bitmap of all positions below {@code end}. */
  static EWAHCompressedBitmap createRange(int end) {
    var range = new EWAHCompressedBitmap();
    range.setSizeInBits(end, true);
    return range;
  }

  static void addPositions(EWAHCompressedBitmap bitmap, BitSet target) {
    int position = 0;
    for (ChunkIterator runs = bitmap.chunkIterator(); runs.hasNext(); runs.move()) {
      if (runs.nextBit()) {
        target.set(position, position + runs.nextLength());
      }
      position += runs.nextLength();
    }
  }

  /** The bitmaps that a full repack stores in its pack, in Git's format. */
  record OfPack(PackHandle pack, PackBitmapIndex index) implements Bitmaps {
    @Override
    public PackSequence getPacks() {
      return new PackSequence(List.of(pack));
    }

    @Override
    public boolean hasBitmap(AnyObjectId commit) {
      return index.getBitmap(commit) != null;
    }

    @Override
    public EWAHCompressedBitmap readBitmap(AnyObjectId commit) {
      return index.getBitmap(commit);
    }

    @Override
    public EWAHCompressedBitmap readBlobs() {
      return index.ofObjectType(createRange(index.getObjectCount()), OBJ_BLOB);
    }
  }
}

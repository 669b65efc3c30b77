package dev.legate.storage.pack;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.io.Spool;
import dev.legate.storage.proto.PackInfo;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.eclipse.jgit.internal.storage.file.BasePackIndexWriter;
import org.eclipse.jgit.transport.PackedObjectInfo;

/** Turns a complete Git pack in a spool into a durable stored pack; see {@link PackFooter}. */
public final class PackFiles {
  static final int INDEX_VERSION = 2;

  private PackFiles() {}

  /** Indexes and publishes a pack whose entries, in any order, are {@code objects}. */
  public static PackInfo publish(
      ObjectSource source, Spool pack, List<? extends PackedObjectInfo> objects)
      throws IOException {
    List<PackedObjectInfo> sorted = new ArrayList<>(objects);
    Collections.sort(sorted);
    var index = new ByteArrayOutputStream();
    byte[] trailer =
        pack.readBytes(pack.size() - PackFormat.TRAILER_BYTES, PackFormat.TRAILER_BYTES);
    BasePackIndexWriter.createVersion(index, INDEX_VERSION).write(sorted, trailer);
    return publish(source, PackInfo.Kind.RECEIVED, pack, index.toByteArray(), new byte[0]);
  }

  static PackInfo publish(
      ObjectSource source, PackInfo.Kind kind, Spool file, byte[] indexBytes, byte[] bitmaps)
      throws IOException {
    long packSize = file.size();
    var index = new SegmentPackIndex(MemorySegment.ofArray(indexBytes));
    byte[] reverseIndex = SegmentReverseIndex.encode(index);
    file.write(indexBytes);
    file.write(reverseIndex);
    long bitmapStart = file.size();
    file.write(bitmaps);
    var footer =
        new PackFooter(
            packSize,
            kind.getNumber(),
            indexBytes.length,
            reverseIndex.length,
            bitmaps.length,
            PackFooter.computeCrc(
                file, PackFormat.HEADER_BYTES, packSize - PackFormat.TRAILER_BYTES),
            PackFooter.computeCrc(file, packSize, bitmapStart),
            PackFooter.computeCrc(file, bitmapStart, file.size()));
    file.write(footer.encode());

    var hashing = new HashingOutputStream(Hashing.sha256(), OutputStream.nullOutputStream());
    file.openRange(0, file.size()).transferTo(hashing);
    String sha256 = hashing.hash().toString();
    file.publish(source.getPackPath(sha256));
    return PackInfo.newBuilder()
        .setKind(kind)
        .setSha256(sha256)
        .setSize(file.size())
        .setObjectCount(index.getObjectCount())
        .build();
  }

  public static StoredFile toStoredFile(PackInfo pack) {
    return StoredFile.newBuilder()
        .setKind(StoredFile.Kind.PACK)
        .setSha256(pack.getSha256())
        .setSize(pack.getSize())
        .setObjectCount(pack.getObjectCount())
        .build();
  }

  public static PackInfo fromStoredFile(StoredFile file) {
    return PackInfo.newBuilder()
        .setKind(PackInfo.Kind.RECEIVED)
        .setSha256(file.getSha256())
        .setSize(file.getSize())
        .setObjectCount(file.getObjectCount())
        .build();
  }
}

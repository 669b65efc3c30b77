package dev.legate.storage.pack;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.io.RecordTable;
import dev.legate.storage.io.Spool;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.io.OutputStream;

/** Turns a complete Git pack in a spool into a durable stored pack; see {@link PackFooter}. */
public final class PackFiles {
  static final int INDEX_VERSION = 2;

  /** The record of a pack's entry has the object's ID, then these fields, and may have more. */
  public static final int OFFSET_FIELD = OBJECT_ID_LENGTH;

  public static final int CRC_FIELD = OFFSET_FIELD + Long.BYTES;
  static final int ENTRY_BYTES = CRC_FIELD + Integer.BYTES;

  /** Appends one part of a stored pack. */
  interface Section {
    Section EMPTY = _ -> {};

    void appendTo(Spool file) throws IOException;
  }

  private PackFiles() {}

  /** Indexes and publishes a pack, given the records of its {@code entries} in any order. */
  public static PackInfo publish(
      ObjectSource source, PackInfo.Kind kind, Spool pack, RecordTable entries) throws IOException {
    return publish(
        source,
        kind,
        pack,
        entries.size(),
        new PackIndexWriter(source, entries)::appendIndexes,
        Section.EMPTY);
  }

  /** {@code indexes} are the index and the reverse index. */
  static PackInfo publish(
      ObjectSource source,
      PackInfo.Kind kind,
      Spool file,
      int objectCount,
      Section indexes,
      Section bitmaps)
      throws IOException {
    long packSize = file.size();
    indexes.appendTo(file);
    long bitmapStart = file.size();
    bitmaps.appendTo(file);
    int reverseIndexSize = objectCount * Integer.BYTES;
    var footer =
        new PackFooter(
            packSize,
            kind.getNumber(),
            Math.toIntExact(bitmapStart - packSize) - reverseIndexSize,
            reverseIndexSize,
            Math.toIntExact(file.size() - bitmapStart),
            PackFooter.computeCrc(
                file, PackFormat.HEADER_BYTES, packSize - PackFormat.TRAILER_BYTES),
            PackFooter.computeCrc(file, packSize, bitmapStart),
            PackFooter.computeCrc(file, bitmapStart, file.size()));
    file.write(footer.encode());

    var hashing = new HashingOutputStream(Hashing.sha256(), OutputStream.nullOutputStream());
    file.openRange(0, file.size()).transferTo(hashing);
    String sha256 = hashing.hash().toString();
    file.publish(source.getPackPath(sha256));
    source.caches().invalidatePack(source.getPackPath(sha256));
    return PackInfo.newBuilder()
        .setKind(kind)
        .setSha256(sha256)
        .setSize(file.size())
        .setObjectCount(objectCount)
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

package dev.legate.storage.pack;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import com.google.common.collect.ObjectArrays;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.io.RecordTable;
import dev.legate.storage.io.Spool;
import dev.legate.storage.io.VerifyingInputStream;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.HexFormat;
import org.eclipse.jgit.lib.Constants;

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

  /** {@code fileDigest} has the bytes before the pack's trailer, which are read only once. */
  private record EntryChecksums(int crc, MessageDigest fileDigest) {}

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

  /** Like {@link #publish}, but leaves the stored pack in its spool. */
  static PackInfo complete(ObjectSource source, PackInfo.Kind kind, Spool pack, RecordTable entries)
      throws IOException {
    return complete(
        kind,
        pack,
        entries.size(),
        new PackIndexWriter(source, entries)::appendIndexes,
        Section.EMPTY);
  }

  /** Like {@link #publish}, for a pack that lacks its trailer. */
  public static PackInfo publishWithTrailer(
      ObjectSource source, PackInfo.Kind kind, Spool pack, RecordTable entries) throws IOException {
    MessageDigest trailer = Constants.newMessageDigest();
    EntryChecksums checksums = hashEntries(pack, pack.size(), trailer);
    pack.write(trailer.digest());
    Section indexes = new PackIndexWriter(source, entries)::appendIndexes;
    return storeFile(
        source, pack, complete(kind, pack, checksums, entries.size(), indexes, Section.EMPTY));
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
    return storeFile(source, file, complete(kind, file, objectCount, indexes, bitmaps));
  }

  private static PackInfo storeFile(ObjectSource source, Spool file, PackInfo info)
      throws IOException {
    file.publish(source.getPackPath(info.getSha256()));
    source.caches().invalidatePack(source.getPackPath(info.getSha256()));
    return info;
  }

  private static EntryChecksums hashEntries(
      Spool pack, long entriesEnd, MessageDigest... otherDigests) throws IOException {
    MessageDigest fileDigest = VerifyingInputStream.newSha256();
    MessageDigest[] digests = ObjectArrays.concat(fileDigest, otherDigests);
    PackFooter.computeCrc(pack, 0, PackFormat.HEADER_BYTES, digests);
    return new EntryChecksums(
        PackFooter.computeCrc(pack, PackFormat.HEADER_BYTES, entriesEnd, digests), fileDigest);
  }

  private static PackInfo complete(
      PackInfo.Kind kind, Spool file, int objectCount, Section indexes, Section bitmaps)
      throws IOException {
    EntryChecksums checksums = hashEntries(file, file.size() - PackFormat.TRAILER_BYTES);
    return complete(kind, file, checksums, objectCount, indexes, bitmaps);
  }

  private static PackInfo complete(
      PackInfo.Kind kind,
      Spool file,
      EntryChecksums checksums,
      int objectCount,
      Section indexes,
      Section bitmaps)
      throws IOException {
    long packSize = file.size();
    MessageDigest digest = checksums.fileDigest();
    digest.update(file.readBytes(packSize - PackFormat.TRAILER_BYTES, PackFormat.TRAILER_BYTES));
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
            checksums.crc(),
            PackFooter.computeCrc(file, packSize, bitmapStart, digest),
            PackFooter.computeCrc(file, bitmapStart, file.size(), digest));
    file.write(footer.encode());
    return PackInfo.newBuilder()
        .setKind(kind)
        .setSha256(HexFormat.of().formatHex(digest.digest(footer.encode())))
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

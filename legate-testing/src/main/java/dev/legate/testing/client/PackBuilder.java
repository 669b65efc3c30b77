package dev.legate.testing.client;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.Deflater;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/** Builds a version 2 pack without deltas in memory. */
public final class PackBuilder {
  private static final int HEADER_BYTES = 12;

  /** Larger objects are stored: generated content is random, and compressing it only costs CPU. */
  private static final int MAX_COMPRESSED_OBJECT_BYTES = 64 * 1024;

  private final ByteArrayOutputStream entries = new ByteArrayOutputStream();
  private final Set<ObjectId> objectIds = new HashSet<>();

  private int maxCompressedBytes = MAX_COMPRESSED_OBJECT_BYTES;

  /** Returns a builder that compresses objects of every size. */
  public static PackBuilder createCompressing() {
    var builder = new PackBuilder();
    builder.maxCompressedBytes = Integer.MAX_VALUE;
    return builder;
  }

  /** Adds an object of {@code type}, one of JGit's {@code OBJ_} constants, and returns its ID. */
  public ObjectId addObject(int type, byte[] content) {
    MessageDigest digest = Constants.newMessageDigest();
    digest.update(Constants.encodeASCII(Constants.typeString(type) + " " + content.length + "\0"));
    ObjectId id = ObjectId.fromRaw(digest.digest(content));
    if (objectIds.add(id)) {
      writeEntryHeader(type, content.length);
      writeDeflated(content);
    }
    return id;
  }

  public byte[] build() {
    ByteBuffer pack =
        ByteBuffer.allocate(HEADER_BYTES + entries.size() + Constants.OBJECT_ID_LENGTH);
    pack.put(Constants.PACK_SIGNATURE).putInt(2).putInt(objectIds.size());
    pack.put(entries.toByteArray());
    MessageDigest digest = Constants.newMessageDigest();
    digest.update(pack.array(), 0, pack.position());
    return pack.put(digest.digest()).array();
  }

  private void writeEntryHeader(int type, int length) {
    int nextByte = (type << 4) | (length & 0x0f);
    for (int remaining = length >>> 4; remaining > 0; remaining >>>= 7) {
      entries.write(nextByte | 0x80);
      nextByte = remaining & 0x7f;
    }
    entries.write(nextByte);
  }

  private void writeDeflated(byte[] content) {
    boolean isLarge = content.length > maxCompressedBytes;
    try (Deflater deflater =
        new Deflater(isLarge ? Deflater.NO_COMPRESSION : Deflater.BEST_SPEED)) {
      deflater.setInput(content);
      deflater.finish();
      byte[] buffer = new byte[8192];
      while (!deflater.finished()) {
        entries.write(buffer, 0, deflater.deflate(buffer));
      }
    }
  }
}
